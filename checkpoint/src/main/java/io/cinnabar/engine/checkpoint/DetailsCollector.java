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

    /** One task reads, copies and syncs in turn, which frees less than the peak stores once it copies most of what it reads. */
    private static final int MAX_TASK_COUNT = 3;

    private final CheckpointStore store;
    private final CheckpointSettings settings;
    private final Supplier<StateMachine> stateMachineFactory;
    private final Executor core;
    private final Executor background;
    private final TokenBucket bucket = new TokenBucket();
    private @Nullable Job job;

    /** Follows {@link #job} at once. Waiting for another checkpoint instead would let garbage fill a small disk. */
    private @Nullable Job nextJob;

    private int runningTaskCount;
    private boolean isHeadroomInUse;
    private boolean isDiskSpaceLow;

    private static final class Job {
        private final FileDetailsStore details;

        /** Null while a compaction is planned. */
        private @Nullable DetailsCollection collection;

        /** The {@link FileDetailsStore#getAppendedBytes} that the freed bytes have made up for. */
        private long coveredBytes;

        private int runningStepCount;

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
        return job == null && runningTaskCount == 0;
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
        runningTaskCount++;
        background.execute(() -> {
            DetailsCollection collection = Compaction.plan(store, details, stateMachineFactory.get(), budget);
            core.execute(() -> {
                runningTaskCount--;
                if (collection == null) {
                    cancel();
                } else {
                    newJob.setCollection(collection);
                }
            });
        });
    }

    void tick(long nowNanos, boolean newIsHeadroomInUse, boolean newIsDiskSpaceLow) {
        isHeadroomInUse = newIsHeadroomInUse;
        isDiskSpaceLow = newIsDiskSpaceLow;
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
        startDueStep(current, collection);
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

    private void startDueStep(Job current, DetailsCollection collection) {
        long appendedBytes = current.details.getAppendedBytes();
        if (!collection.canMove()) {
            // Making up for the wait at once would saturate the disk.
            current.coveredBytes = appendedBytes;
            return;
        }
        boolean isBehind = current.coveredBytes < appendedBytes;
        boolean isPaced = !isDiskSpaceLow && !isBehind;
        if (collection.canStartStep(runningTaskCount)
                && runningTaskCount < getMaxTaskCount(isBehind)
                && (!isPaced || bucket.hasCredit())) {
            startStep(current, collection, isPaced);
        }
    }

    private int getMaxTaskCount(boolean isBehind) {
        if (!isBehind || !isHeadroomInUse) {
            return 1;
        }
        return isDiskSpaceLow ? MAX_TASK_COUNT : MAX_TASK_COUNT - 1;
    }

    private void startStep(Job current, DetailsCollection collection, boolean isPaced) {
        runningTaskCount++;
        current.runningStepCount++;
        background.execute(() -> {
            DetailsCollection.Step step = collection.runStep();
            core.execute(() -> {
                runningTaskCount--;
                current.runningStepCount--;
                bucket.charge(isPaced ? step.readBytes() : 0);
                current.coveredBytes += (long) (Math.max(0, step.readBytes() - step.writtenBytes()) / SPEEDUP);
                if (job == current && collection.isFinished() && current.runningStepCount == 0) {
                    startNextJob();
                } else if (job == current) {
                    startDueStep(current, collection);
                }
            });
        });
    }
}
