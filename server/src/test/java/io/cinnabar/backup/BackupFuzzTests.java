package io.cinnabar.backup;

import static io.cinnabar.server.fuzz.Fuzzer.fuzzParser;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.checkpoint.ImageWriter;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.server.fuzz.Samples;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.Extent;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFuzzTests {
    private static final BackupProgress NO_PROGRESS = (doneBytes, totalBytes) -> {};

    @Test
    void onlyTheOriginalBytesAreAValidBackup(@TempDir Path directory) throws IOException {
        byte[] backup = writeBackup(directory.resolve("original"));
        Path file = directory.resolve("backup");
        fuzzParser(
                backup,
                bytes -> {
                    BackupReader.verify(Files.write(file, bytes), NO_PROGRESS);
                    assertThat(bytes).isEqualTo(backup);
                },
                DamagedFileException.class);
    }

    private static byte[] writeBackup(Path file) throws IOException {
        try (SynchronousEngine engine = Samples.createInventory();
                Snapshot snapshot = engine.openSnapshot();
                CheckpointStore store =
                        CheckpointStore.open(new MemoryFileSystem(1), StoreSettings.TINY, Runnable::run);
                FileDetailsStore details =
                        new FileDetailsStore(store, Checkpoint.createEmpty(), Runnable::run, _ -> {});
                Partition scratch = new Partition(0)) {
            NavigableMap<Long, Integer> lengthsById = new TreeMap<>();
            for (int number = 0; number < Partition.COUNT; number++) {
                snapshot.listDetails(number, InventoryStateMachine.create(), scratch, lengthsById::put);
            }
            assertThat(lengthsById).isNotEmpty();
            lengthsById.forEach((id, length) -> {
                byte[] bytes = new byte[length];
                engine.getDetails().read(id, bytes, 0, length).join();
                details.append(id, bytes, 0, length, Extent.computeChecksum(bytes, 0, length));
            });
            ImageWriter.writeCheckpoint(store, snapshot.getPoint(), snapshot, details);
            try (Checkpoint checkpoint = store.acquire();
                    BackupSource source = new BackupSource(store, checkpoint)) {
                BackupWriter.write(source, new UUID(1, 2), false, file, NO_PROGRESS);
            }
            return Files.readAllBytes(file);
        }
    }
}
