package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.DetailsCollection;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.details.GarbageBudget;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.DataFile;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link DetailsCollection} at a time, in background steps. It frees bytes faster than commands store them,
 * whatever their rate, and no faster than that unless the disk is short. Confined to the core thread.
 */
final class DetailsCollector {
    /** A collection frees this many bytes for each byte of new details. */
    private static final double SPEEDUP = 1.5;

    /** Without new details, a collection that is no purge reads at least at this fraction of a checkpoint's rate. */
    private static final int IDLE_RATE_DIVISOR = 8;

    /** It also reads the size of the live details in this time, so that a large state is compact soon after a peak. */
    private static final int IDLE_PASS_SECONDS = 150;

    private final CheckpointStore store;
    private final CheckpointSettings settings;
    private final Supplier<StateMachine> stateMachineFactory;
    private final Executor core;
    private final Executor background;
    private final TokenBucket bucket = new TokenBucket();
    private @Nullable Job job;

    /** Follows {@link #job} at once. Waiting for another checkpoint instead would let garbage fill a small disk. */
    private @Nullable Job nextJob;

    private boolean isTaskRunning;

    private static final class Job {
        private final FileDetailsStore details;

        /** Null while a compaction is planned. */
        private @Nullable DetailsCollection collection;

        /** The {@link FileDetailsStore#getAppendedBytes} that the freed bytes have made up for. */
        private long coveredBytes;

        Job(FileDetailsStore details) {
            this.details = details;
        }

        void setCollection(DetailsCollection newCollection) {
            collection = newCollection;
            coveredBytes = details.getAppendedBytes();
        }
    }

    DetailsCollector(
            CheckpointStore store,
            CheckpointSettings settings,
            Supplier<StateMachine> stateMachineFactory,
            Executor core,
            Executor background) {
        this.store = store;
        this.settings = settings;
        this.stateMachineFactory = stateMachineFactory;
        this.core = core;
        this.background = background;
    }

    /** Returns whether no run will be replaced until the next start. */
    boolean isIdle() {
        return job == null && !isTaskRunning;
    }

    /** Returns whether a collection of other files than {@link #getBusyFiles} may be planned now. */
    boolean canQueueCollection() {
        return isIdle() || (nextJob == null && job != null && job.collection != null);
    }

    Set<DataFile> getBusyFiles() {
        return job == null || job.collection == null ? Set.of() : job.collection.getFiles();
    }

    /** Takes a collection whose marks are those of the stored checkpoint, and runs it after the present one. */
    void start(DetailsCollection collection, FileDetailsStore details) {
        Job newJob = new Job(details);
        newJob.setCollection(collection);
        if (job == null) {
            job = newJob;
        } else {
            nextJob = newJob;
        }
    }

    /** Starts a {@link Compaction}, unless a collection is running. */
    void startCompaction(FileDetailsStore details, GarbageBudget budget) {
        if (!isIdle()) {
            return;
        }
        Job newJob = new Job(details);
        job = newJob;
        isTaskRunning = true;
        background.execute(() -> {
            DetailsCollection collection = Compaction.plan(store, details, stateMachineFactory.get(), budget);
            core.execute(() -> {
                isTaskRunning = false;
                if (collection == null) {
                    cancel();
                } else {
                    newJob.setCollection(collection);
                }
            });
        });
    }

    void tick(long nowNanos, boolean isUrgent) {
        Job current = job;
        DetailsCollection collection = current == null ? null : current.collection;
        if (current == null || collection == null) {
            return;
        }
        long bytesPerSecond = settings.writeBytesPerSecond();
        long idleBytesPerSecond = Math.clamp(
                current.details.getLiveBytes() / IDLE_PASS_SECONDS,
                Math.ceilDiv(bytesPerSecond, IDLE_RATE_DIVISOR),
                bytesPerSecond);
        bucket.refill(nowNanos, collection.isPurging() ? bytesPerSecond : idleBytesPerSecond);
        long appendedBytes = current.details.getAppendedBytes();
        if (!collection.canMove()) {
            // Making up for the wait at once would saturate the disk.
            current.coveredBytes = appendedBytes;
        } else if (!isTaskRunning) {
            boolean isPaced = !isUrgent && current.coveredBytes >= appendedBytes;
            if (!isPaced || bucket.hasCredit()) {
                startStep(current, collection, isPaced);
            }
        }
    }

    void cancel() {
        nextJob = null;
        startNextJob();
    }

    private void startNextJob() {
        if (job != null && job.collection != null) {
            job.collection.close();
        }
        job = nextJob;
        nextJob = null;
    }

    private void startStep(Job current, DetailsCollection collection, boolean isPaced) {
        isTaskRunning = true;
        background.execute(() -> {
            DetailsCollection.Step step = collection.runStep();
            core.execute(() -> {
                isTaskRunning = false;
                bucket.charge(isPaced ? step.readBytes() : 0);
                current.coveredBytes += (long) (Math.max(0, step.readBytes() - step.writtenBytes()) / SPEEDUP);
                if (collection.isFinished() && job == current) {
                    startNextJob();
                }
            });
        });
    }
}
