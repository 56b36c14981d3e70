package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.DetailsCollection;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.details.GarbageBudget;
import io.cinnabar.engine.details.GarbageRecount;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.DamagedFileException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Garbage collection for a disk that has no room for another checkpoint. It takes its marks from the stored images, so
 * it needs no snapshot and no engine.
 */
public final class Compaction {
    private static final Logger LOGGER = LoggerFactory.getLogger(Compaction.class);

    /** The epoch of every file at a start. The stored checkpoint may refer to details that have since been erased. */
    public static final int OLDEST_PURGE_EPOCH = 0;

    private Compaction() {}

    /**
     * Frees about {@code byteCount} bytes, or as many as it can, with blocking I/O. Nothing else may use {@code store},
     * whose executor must run tasks at once.
     */
    public static void freeBytes(CheckpointStore store, StateMachine stateMachine, long byteCount) {
        long targetBytes = store.getDiskBytes() - byteCount;
        for (long diskBytes = Long.MAX_VALUE;
                store.getDiskBytes() < diskBytes && store.getDiskBytes() > targetBytes; ) {
            diskBytes = store.getDiskBytes();
            try (FileDetailsStore details = openDetails(store);
                    DetailsCollection collection =
                            plan(store, details, stateMachine, GarbageBudget.withoutUrgency(targetBytes - diskBytes))) {
                while (collection != null && !collection.isFinished() && store.getDiskBytes() > targetBytes) {
                    collection.runStep();
                }
            }
        }
    }

    /** Returns a marked collection, or null. Reads all stored images twice. See {@link DetailsCollection#plan}. */
    static @Nullable DetailsCollection plan(
            CheckpointStore store, FileDetailsStore details, StateMachine stateMachine, GarbageBudget budget) {
        try (Checkpoint checkpoint = store.acquire()) {
            long position = checkpoint.getPoint().position();
            // The estimates include what was released after the checkpoint, which it still needs.
            GarbageRecount recount = new GarbageRecount(details, position);
            recount.addPartition(consumer -> CheckpointLoader.listDetails(checkpoint, stateMachine, consumer));
            DetailsCollection collection = DetailsCollection.plan(
                    store,
                    details,
                    new DetailsCollection.MarkedState(
                            checkpoint.getPoint(), checkpoint.getImageBytes(), OLDEST_PURGE_EPOCH),
                    recount::getGarbageBytes,
                    budget,
                    DetailsCollection.Order.BY_FILE);
            if (collection != null) {
                CheckpointLoader.listDetails(checkpoint, stateMachine, collection);
            }
            return collection;
        } catch (DamagedFileException e) {
            LOGGER.warn("cannot compact a damaged checkpoint: {}", e.getMessage());
            return null;
        }
    }

    private static FileDetailsStore openDetails(CheckpointStore store) {
        try (Checkpoint checkpoint = store.acquire()) {
            FileDetailsStore details = new FileDetailsStore(
                    store,
                    checkpoint,
                    Runnable::run,
                    damage -> LOGGER.warn("cannot compact damaged details: {}", damage.getMessage()));
            details.setRetainedPosition(checkpoint.getPoint().position());
            return details;
        }
    }
}
