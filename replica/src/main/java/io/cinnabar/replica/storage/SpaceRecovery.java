package io.cinnabar.replica.storage;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.checkpoint.Compaction;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.log.Log;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Frees space before a replica starts on a full disk, where its first write would have to wait. */
final class SpaceRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpaceRecovery.class);

    private static final int INTERVALS_PER_RETENTION = 8;

    private SpaceRecovery() {}

    /** Blocks. The directory must be locked and of the current version, and its checkpoint and log not open. */
    static void freeSpaceIfFull(FileSystem fileSystem, ReplicaSettings settings, Supplier<StateMachine> stateMachines) {
        long initialBytes = fileSystem.getFreeBytes();
        long minFreeBytes = settings.maintenance().minFreeBytes();
        if (initialBytes >= minFreeBytes) {
            return;
        }
        // Opening deletes the data files that no manifest lists.
        try (CheckpointStore store = CheckpointStore.open(fileSystem, settings.store(), Runnable::run)) {
            DiskBudget budget;
            try (Checkpoint checkpoint = store.acquire()) {
                Log.freeSpace(
                        fileSystem,
                        settings.log(),
                        checkpoint.getPoint(),
                        settings.store().fileBytes());
                // The rate of the log is not known yet, so the largest plausible interval takes its place.
                long intervalBytes = settings.log().retentionBytes() / INTERVALS_PER_RETENTION;
                budget = new DiskBudget(
                        fileSystem.getFreeBytes(),
                        0,
                        checkpoint.getImageBytes(),
                        /* bufferedBytes= */ 0,
                        minFreeBytes,
                        intervalBytes,
                        /* rateBytes= */ 0);
            }
            if (store.getPoint().index() > 0) {
                Compaction.freeBytes(store, stateMachines.get(), budget.getShortageBytes());
            }
        }
        LOGGER.warn("the disk had freeBytes={}, and now has {}", initialBytes, fileSystem.getFreeBytes());
    }
}
