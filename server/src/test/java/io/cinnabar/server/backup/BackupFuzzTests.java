package io.cinnabar.server.backup;

import static io.cinnabar.server.fuzz.Fuzzer.fuzzParser;
import static io.cinnabar.server.fuzz.Samples.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.segment.DetailsDescriptor;
import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.server.fuzz.Samples;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DamagedFileException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFuzzTests {
    private static final BackupProgress NO_PROGRESS = (doneBytes, totalBytes) -> {};

    @Test
    void onlyTheOriginalBytesAreAValidBackup(@TempDir Path directory) {
        byte[] backup = encodeBackup();
        Path file = directory.resolve("backup");
        fuzzParser(
                backup,
                bytes -> {
                    BackupReader.verify(Files.write(file, bytes), NO_PROGRESS);
                    assertThat(bytes).isEqualTo(backup);
                },
                DamagedFileException.class);
    }

    private static byte[] encodeBackup() {
        long key = Samples.DEFINITION.id().getSegmentKey();
        try (SynchronousEngine engine = Samples.createInventory();
                Snapshot snapshot = engine.openSnapshot()) {
            byte[] head = encodeValue(writer -> snapshot.copyHead(key, writer));
            BackupHeader header = new BackupHeader(
                    new UUID(1, 2),
                    false,
                    LogPoint.ORIGIN,
                    engine.computeDigest(),
                    1,
                    engine.getMemoryUsage().getStateBytes());
            ByteWriter backup =
                    new ByteWriter().writeBytes(header.encode()).writeLong(key).writeSizedBytes(head);
            for (DetailsDescriptor details : SegmentHead.parseDescriptors(head, 0, head.length)) {
                snapshot.copyDetails(key, details.part(), 0, details.length(), backup);
            }
            return backup.finish();
        }
    }
}
