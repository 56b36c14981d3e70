package io.cinnabar.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.SkipPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.storage.log.OpenedLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupSourceTests {
    @Test
    void damagedImageFailsTheReplayInsteadOfLeavingAPartialState() {
        MemoryFileSystem fileSystem = new MemoryFileSystem(1);
        Log.format(fileSystem);
        try (CheckpointStore store = CheckpointStore.open(fileSystem, StoreSettings.TINY, Runnable::run);
                Log log = Log.open(fileSystem, LogSettings.DEFAULT, LogPoint.ORIGIN)
                        .log()) {
            writeCheckpoint(store);
            fileSystem.listFiles().stream()
                    .filter(CheckpointStore::isDataFile)
                    .forEach(name -> fileSystem.flipBit(name, 0));
            List<LogEntry> tail = List.of(new LogEntry(2, 1, 0, EntryType.SWEEP, SweepEntry.encode(0)));
            OpenedLog opened = new OpenedLog(log, 1, 1, 1, 0, tail, SkipPoint.NONE, null);

            try (Checkpoint checkpoint = store.acquire();
                    BackupSource source = new BackupSource(store, checkpoint)) {
                assertThatThrownBy(() -> source.replayLog(opened))
                        .isInstanceOf(DamagedFileException.class)
                        .hasMessageContaining(".lines");
            }
        }
    }

    private static void writeCheckpoint(CheckpointStore store) {
        try (Checkpoint base = Checkpoint.createEmpty()) {
            CheckpointWriter writer = store.createWriter(base, new LogPoint(1, 1, 0, 0), FormatVersion.CURRENT);
            for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
                writer.begin(partitionNumber, /* isDelta= */ false);
                writer.addChunk(partitionNumber, new byte[64], 0, partitionNumber == 0 ? 64 : 0);
                writer.finish(partitionNumber, partitionNumber == 0 ? 64 : 0, 0);
            }
            writer.commit(0);
        }
    }
}
