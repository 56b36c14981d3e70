package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.StateMachinePool;
import io.cinnabar.engine.details.DetailsCollection;
import io.cinnabar.engine.details.DetailsCollection.MarkedState;
import io.cinnabar.engine.details.DetailsCollection.Order;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.details.GarbageBudget;
import io.cinnabar.engine.details.GarbageRecount;
import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.engine.image.VersionClosedException;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.DataFile;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.StorageException;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores one snapshot at a time, in paced background steps, and between and beside them collects the garbage in the
 * details files. Each image version is closed as soon as it is written. Confined to the core thread.
 */
public final class Checkpointer {
    /** The garbage is recounted at an engine's first checkpoint, and once this many times the state has been appended. */
    private static final int RECOUNT_STATE_FACTOR = 2;

    /**
     * A step that takes longer than a chunk does at the configured rate has met a saturated disk. The checkpoint then
     * pauses for this many times the excess, so that the log gets the disk. See journal/checkpoint-interval.md.
     */
    private static final int BACKOFF_FACTOR = 8;

    /** The collection that the next checkpoint plans begins this many checkpoint intervals from now. */
    private static final int LOOKAHEAD_INTERVAL_COUNT = 2;

    /** The scans that run beside the writing while headroom is in use. One takes seconds for a large state. */
    private static final int MAX_SCAN_COUNT = 3;

    private static final double NANOS_PER_SECOND = 1e9;

    private final CheckpointStore store;
    private final CheckpointSettings settings;
    private final StateMachinePool stateMachines;
    private final Executor core;
    private final Executor background;
    private final Listener listener;
    private final DetailsCollector collector;
    private final RecentWriteMeter recentWrites = new RecentWriteMeter();

    private long nowNanos;
    private boolean isYielding;
    private boolean isSuspended;
    private @Nullable Run run;
    private GarbageBudget garbageBudget = GarbageBudget.UNLIMITED;
    private boolean isDiskSpaceLow;

    /** The {@link FileDetailsStore#getAppendedBytes} from which a recount is due. */
    private long recountBytes;

    /**
     * Whether a collection has begun since the last recount. It counts the details as live that were released between its
     * snapshot and its planning, and without new details no recount would ever correct that.
     */
    private boolean hasCollectedSinceRecount;

    /** The {@link FileDetailsStore#getAppendedBytes} when the last checkpoint began. */
    private long lastAppendedBytes;

    /** Called on core. A checkpoint that is cancelled, or that the store refuses as outdated, reports nothing. */
    public interface Listener {
        /** Reports that the checkpoint is durable. */
        void onCompleted(LogPoint point, long digest);

        /**
         * Reports that the previous checkpoint remains.
         *
         * @param cause a {@link StorageException}, as for a full disk, or a {@link DamagedStateException} if an image in
         *     memory does not match its hash, in which case the replica must repair its state
         */
        void onFailed(LogPoint point, RuntimeException cause);
    }

    public Checkpointer(
            CheckpointStore store,
            CheckpointSettings settings,
            Supplier<StateMachine> stateMachineFactory,
            Executor core,
            Executor background,
            Listener listener) {
        this.store = store;
        this.settings = settings;
        stateMachines = new StateMachinePool(stateMachineFactory);
        this.core = core;
        this.background = background;
        this.listener = listener;
        collector = new DetailsCollector(store, settings, stateMachineFactory, core, background);
    }

    public boolean isRunning() {
        return run != null;
    }

    /** Returns whether details are being moved. */
    public boolean isCollecting() {
        return !collector.isIdle();
    }

    /**
     * Takes ownership of {@code snapshot}, which need not be ready yet. No checkpoint may be running, and the stored one
     * must be an earlier state of the same log, with the same bytes.
     *
     * @param details the store of the snapshot's engine, which lacks none
     */
    public void start(Snapshot snapshot, FileDetailsStore details) {
        if (run != null) {
            throw new IllegalStateException("a checkpoint at point=%s is running".formatted(run.snapshot.getPoint()));
        }
        Run newRun = new Run(snapshot, details);
        run = newRun;
        snapshot.whenReady(() -> newRun.submit(newRun::prepare));
    }

    public void tick(long newNowNanos) {
        nowNanos = newNowNanos;
        if (run != null) {
            run.tick();
        }
        collector.tick(nowNanos, isHeadroomInUse(), isDiskSpaceLow);
    }

    /**
     * Limits the garbage in the details files.
     *
     * @param isShort whether collection is unpaced, and checkpoints neither yield nor back off
     */
    public void setDiskSpace(GarbageBudget budget, boolean isShort) {
        garbageBudget = budget;
        isDiskSpaceLow = isShort;
    }

    /**
     * Gives way to another snapshot, which is open for a peer that needs the disk and the cores. A checkpoint that is not
     * expedited pauses during the first half of {@code maxDuration}.
     */
    public void setYielding(boolean isYielding) {
        this.isYielding = isYielding;
    }

    /** Keeps every checkpoint from starting another step, however urgent it is. */
    public void setSuspended(boolean isNowSuspended) {
        isSuspended = isNowSuspended;
    }

    /** Returns whether a step is running, which may store the checkpoint. */
    public boolean isStepRunning() {
        return run != null && run.isStepRunning;
    }

    /**
     * Makes the running checkpoint, if any, end as soon as possible: it is not paced, and unless the disk is short, it
     * leaves garbage and long chains to the next one.
     */
    public void expedite() {
        if (run != null) {
            run.isExpedited = true;
            if (!isDiskSpaceLow) {
                run.isMinimal = true;
            }
        }
    }

    /** Ends the running checkpoint's pacing and yielding. Unlike {@link #expedite}, it leaves no work to the next. */
    public void stopPacing() {
        if (run != null) {
            run.isExpedited = true;
        }
    }

    /** Abandons the running checkpoint, which may still be stored if it is already replacing the manifest. */
    public void cancelCheckpoint() {
        if (run != null) {
            run.end();
        }
    }

    /** Ends the running checkpoint's yielding, but not its pacing, because a later checkpoint waits for it. */
    public void stopYielding() {
        if (run != null) {
            run.mayYield = false;
        }
    }

    /** Abandons all work. A checkpoint that is already replacing the manifest may still be stored. */
    public void cancel() {
        cancelCheckpoint();
        collector.cancel();
        recentWrites.reset();
        recountBytes = 0;
    }

    /** Returns whether a slow checkpoint would cost the space that the log and new details fill meanwhile. */
    private boolean isHeadroomInUse() {
        return isDiskSpaceLow || garbageBudget.spareBytes() < 0;
    }

    /** What the steps of one checkpoint share. */
    private record Job(
            CheckpointWriter writer,
            ImageWriter images,
            DetailsScan scan,
            long bytesPerSecond,
            long maxDurationNanos) {}

    /** One checkpoint. Its fields are confined to core; the methods passed to {@link #submit} run in the background. */
    private final class Run {
        private final Snapshot snapshot;
        private final FileDetailsStore details;
        private final int purgeEpoch = store.getPurgeEpoch();
        private final boolean mayScan = collector.canQueueCollection();
        private final Set<DataFile> busyFiles = collector.getBusyFiles();
        private final GarbageBudget initialBudget;
        private final boolean isRecountDue;
        private final TokenBucket bucket = new TokenBucket();

        /** The written partitions that wait for the scan. */
        private final Queue<Integer> unscannedPartitions = new ConcurrentLinkedQueue<>();

        private @Nullable Job job;
        private long preparedNanos;
        private boolean isStepRunning;
        private int runningScanCount;
        private boolean areImagesWritten;
        private boolean isExpedited;
        private boolean mayYield = true;

        /** Is never cleared, and also read by the steps. The scan is complete only if it is still false after them. */
        private volatile boolean isMinimal;

        Run(Snapshot snapshot, FileDetailsStore details) {
            this.snapshot = snapshot;
            this.details = details;
            long intervalBytes = details.getAppendedBytes() - lastAppendedBytes;
            lastAppendedBytes = details.getAppendedBytes();
            // Without new details, no later ones would ever make the newest adopted log files due.
            GarbageBudget budget = intervalBytes == 0 ? garbageBudget.withKeptLogBytes(0) : garbageBudget;
            initialBudget = budget.withUsefulBytes(recentWrites.sampleGarbageLimit(
                            nowNanos, details.getAppendedBytes(), details.getLiveBytes()))
                    .withExpectedBytes(
                            Math.clamp(LOOKAHEAD_INTERVAL_COUNT * intervalBytes, 0, budget.headroomBytes() / 2));
            isRecountDue = collector.isIdle()
                    && (details.getAppendedBytes() >= recountBytes || (intervalBytes == 0 && hasCollectedSinceRecount));
        }

        void tick() {
            if (snapshot.isClosed() && !isStepRunning) {
                end();
            } else if (job != null) {
                bucket.refill(nowNanos, isDiskSpaceLow ? settings.writeBytesPerSecond() : job.bytesPerSecond);
                startStep(job);
            }
        }

        void end() {
            if (run == this) {
                run = null;
            }
            snapshot.close();
            if (job != null) {
                job.writer.close();
            }
        }

        /** Runs {@code task} in the background, and then the continuation that it returns on core. */
        void submit(Supplier<Runnable> task) {
            background.execute(() -> {
                Runnable continuation;
                try {
                    continuation = task.get();
                } catch (StorageException | DamagedStateException e) {
                    continuation = () -> fail(e);
                } catch (VersionClosedException e) {
                    continuation = this::end;
                }
                core.execute(continuation);
            });
        }

        Runnable prepare() {
            LogPoint point = snapshot.getPoint();
            // A base with details would retain the files that a collection empties meanwhile.
            try (Checkpoint stored = store.acquire();
                    Checkpoint base = stored.retainImages()) {
                if (base.getPoint().index() > point.index()) {
                    return this::end;
                }
                DetailsScan scan = planScan(base);
                CheckpointWriter writer =
                        store.createBackgroundWriter(base, point, snapshot.getFormatVersion(), purgeEpoch);
                ImageWriter images = new ImageWriter(
                        snapshot, base, writer, store.getSettings().chunkBytes(), number -> {
                            if (scan.isEmpty()) {
                                snapshot.getVersion(number).close();
                            } else {
                                unscannedPartitions.add(number);
                            }
                        });
                long bytesPerSecond = settings.computeWriteRate(base.getPoint(), point);
                long maxDurationNanos = settings.computeMaxDurationNanos(base.getPoint(), point);
                return () -> onPrepared(new Job(writer, images, scan, bytesPerSecond, maxDurationNanos));
            }
        }

        private DetailsScan planScan(Checkpoint base) {
            long position = snapshot.getPoint().position();
            MarkedState state = new MarkedState(snapshot.getPoint(), base.getImageBytes(), purgeEpoch);
            return new DetailsScan(
                    snapshot,
                    stateMachines,
                    mayScan
                            ? DetailsCollection.plan(
                                    store,
                                    details,
                                    state,
                                    DetailsRun::getGarbageBytes,
                                    initialBudget,
                                    Order.BY_ID,
                                    busyFiles)
                            : null,
                    isRecountDue ? new GarbageRecount(details, position) : null);
        }

        private void onPrepared(Job newJob) {
            job = newJob;
            preparedNanos = nowNanos;
            if (run == this) {
                startStep(newJob);
            } else {
                end();
            }
        }

        private void startStep(Job currentJob) {
            startScans(currentJob);
            if (isSuspended || isStepRunning || (runningScanCount > 0 && (areImagesWritten || !isHeadroomInUse()))) {
                return;
            }
            if (areImagesWritten) {
                isStepRunning = true;
                submit(() -> commit(currentJob));
                return;
            }
            long writingNanos = nowNanos - preparedNanos - settings.startDelay().toNanos();
            double elapsedShare = (double) writingNanos / settings.maxDuration().toNanos();
            double dueProgress = isHeadroomInUse() ? elapsedShare : (double) writingNanos / currentJob.maxDurationNanos;
            boolean isUrgent = isExpedited || currentJob.images.getProgress() < dueProgress;
            boolean isPaused = isYielding && mayYield && !isExpedited && !isHeadroomInUse() && elapsedShare < 0.5;
            if (isPaused || (!isUrgent && (writingNanos < 0 || !bucket.hasCredit()))) {
                return;
            }
            isStepRunning = true;
            long startNanos = nowNanos;
            submit(() -> {
                int byteCount = currentJob.images.runStep(/* prefersDeltas= */ isMinimal);
                boolean isLast = currentJob.images.isFinished();
                if (isLast && currentJob.scan.isEmpty()) {
                    return commit(currentJob);
                }
                return () -> {
                    if (run == this) {
                        bucket.charge(isUrgent ? 0 : byteCount + computeBackoffBytes(nowNanos - startNanos));
                        isStepRunning = false;
                        areImagesWritten = isLast;
                        startStep(currentJob);
                    }
                };
            });
        }

        /** Scans in tasks of their own, so that the time of a step measures the disk and not the scan. */
        private void startScans(Job currentJob) {
            while (runningScanCount < Math.min(isHeadroomInUse() ? MAX_SCAN_COUNT : 1, unscannedPartitions.size())) {
                runningScanCount++;
                submit(() -> {
                    scanWrittenPartitions(currentJob.scan);
                    return () -> {
                        runningScanCount--;
                        if (run == this) {
                            startStep(currentJob);
                        }
                    };
                });
            }
        }

        private void scanWrittenPartitions(DetailsScan scan) {
            for (Integer number; (number = unscannedPartitions.poll()) != null; ) {
                if (!isMinimal) {
                    scan.scanPartition(number);
                }
                snapshot.getVersion(number).close();
            }
        }

        private long computeBackoffBytes(long stepNanos) {
            double stepBytes = stepNanos / NANOS_PER_SECOND * settings.writeBytesPerSecond();
            long excessBytes = (long) stepBytes - store.getSettings().chunkBytes();
            return isHeadroomInUse() ? 0 : BACKOFF_FACTOR * Math.max(0, excessBytes);
        }

        private Runnable commit(Job currentJob) {
            if (!isMinimal) {
                currentJob.scan.finish();
            }
            details.addTo(currentJob.writer);
            // Once the snapshot is closed, the details that it refers to may have been dropped.
            if (snapshot.isClosed() || !currentJob.writer.commit(snapshot.getDigest())) {
                return this::end;
            }
            return () -> {
                if (run == this) {
                    end();
                    if (!isMinimal) {
                        finishScan(currentJob.scan);
                    }
                    listener.onCompleted(snapshot.getPoint(), snapshot.getDigest());
                }
            };
        }

        private void finishScan(DetailsScan scan) {
            if (scan.recount() != null) {
                hasCollectedSinceRecount = false;
                try (Checkpoint stored = store.acquire()) {
                    long stateBytes = stored.getImageBytes() + details.getLiveBytes();
                    recountBytes = details.getAppendedBytes() + RECOUNT_STATE_FACTOR * stateBytes;
                }
            }
            DetailsCollection collection = scan.collection();
            if (collection != null) {
                hasCollectedSinceRecount = true;
                collector.start(collection, details);
            }
        }

        private void fail(RuntimeException cause) {
            if (run == this) {
                end();
                if (cause instanceof DiskFullException) {
                    collector.startCompaction(
                            details, garbageBudget.subtractBytes(Math.max(0, garbageBudget.spareBytes())));
                }
                listener.onFailed(snapshot.getPoint(), cause);
            }
        }
    }
}
