package io.cinnabar.cli.server;

import io.cinnabar.backup.BackupHeader;
import io.cinnabar.migration.ConvertingBackupReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.UUID;

/** What the commands print about a backup. */
record BackupSummary(
        UUID clusterId, String logTime, long position, String digest, long stateBytes, boolean unauthenticated) {
    BackupSummary(BackupHeader header) {
        this(
                header.clusterId(),
                Instant.ofEpochMilli(header.completeLogTime()).toString(),
                header.point().position(),
                HexFormat.of().toHexDigits(header.digest()),
                header.stateBytes(),
                header.isUnauthenticated());
    }

    /** Checks every byte of {@code file}, with a progress bar. */
    static BackupSummary verifyFile(Path file) throws IOException {
        try (ByteProgressBar progress = new ByteProgressBar("Verify")) {
            return new BackupSummary(ConvertingBackupReader.verify(file, progress));
        }
    }

    void print(PrintWriter out) {
        out.printf(
                "Verified backup of cluster %s at %s: position %,d, digest %s, %,d bytes of state%n",
                clusterId, logTime, position, digest, stateBytes);
        out.printf("It may lack any sale or other change from %s on.%n", logTime);
        out.flush();
    }
}
