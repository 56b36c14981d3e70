package io.cinnabar.migration;

import io.cinnabar.backup.BackupHeader;
import io.cinnabar.backup.Salvage;
import io.cinnabar.backup.StoppedDirectories;
import io.cinnabar.replica.storage.UnconvertedData;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.UnlinkedFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** Runs a {@link Salvage} on directories of any release. It changes none of them. */
public final class ConvertingSalvage {
    private ConvertingSalvage() {}

    @FunctionalInterface
    public interface Writer {
        BackupHeader writeBackup(Salvage salvage) throws IOException;
    }

    /**
     * Converts the state of release 0.1, if needed, in unlinked files beside {@code backupFile}.
     *
     * @param nowMillis see {@link ClusterMigration}
     */
    public static BackupHeader runSalvage(List<FileSystem> directories, Path backupFile, long nowMillis, Writer writer)
            throws IOException {
        try (StoppedDirectories contents = new StoppedDirectories(directories)) {
            if (!needsConversion(directories, contents)) {
                try (Salvage salvage = new Salvage(contents)) {
                    return writer.writeBackup(salvage);
                }
            }
            Path parentDirectory =
                    Objects.requireNonNull(backupFile.toAbsolutePath().getParent());
            try (UnlinkedFileSystem temporaryFiles = new UnlinkedFileSystem(new DiskFileSystem(parentDirectory));
                    Salvage salvage = new Salvage(
                            contents, addConvertedCheckpoint(directories, contents, nowMillis, temporaryFiles))) {
                return writer.writeBackup(salvage);
            }
        }
    }

    private static boolean needsConversion(List<FileSystem> directories, StoppedDirectories contents) {
        return contents.getCheckpoints().stream()
                        .allMatch(checkpoint -> checkpoint.getPoint().index() == 0)
                && directories.stream()
                        .anyMatch(files ->
                                UnconvertedData.hasOldCheckpoint(files) || UnconvertedData.hasOnlyOldLog(files));
    }

    /** Returns the time of its last committed entry. */
    private static long addConvertedCheckpoint(
            List<FileSystem> directories, StoppedDirectories contents, long nowMillis, FileSystem target) {
        try (MergedConversion conversion =
                new MergedConversion(directories, contents.getLogs(), CapacityGuard.MAX_TABLE_BYTES)) {
            conversion.requireEndedRetries(nowMillis);
            if (conversion.getPoint().index() > 0) {
                conversion.storeCheckpoint(target);
                contents.addCheckpoint(target);
            }
            return conversion.getCommittedLogTime();
        }
    }
}
