package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.segment.DamagedSegmentException;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.engine.snapshot.SnapshotReleasedException;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.RewritePlan;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores one snapshot at a time, in paced background steps. Each segment is released as soon as it is written, and the
 * pacing yields when the snapshot's copies or the duration exceed their limits. Confined to the core thread.
 */
public final class Checkpointer {
    private static final double MAX_ABANDONED_SHARE = 0.75;

    private final CheckpointStore store;
    private final CheckpointSettings settings;
    private final Executor core;
    private final Executor background;
    private final Listener listener;
    private long nowNanos;
    private boolean isYielding;
    private boolean hasAbandonedLastRun;
    private @Nullable Run run;

    /** Called on core. A checkpoint that is cancelled, or that the store refuses as outdated, reports nothing. */
    public interface Listener {
        /** Reports that the checkpoint is durable. The digest is computed from the bytes of the heads. */
        void onCompleted(LogPoint point, long digest);

        /**
         * Reports that the previous checkpoint remains.
         *
         * @param cause a {@link StorageException}, as for a full disk, or a {@link DamagedSegmentException} if details
         *     in memory do not match their hash, in which case the replica must repair its state
         */
        void onFailed(LogPoint point, RuntimeException cause);
    }

    public Checkpointer(
            CheckpointStore store, CheckpointSettings settings, Executor core, Executor background, Listener listener) {
        this.store = store;
        this.settings = settings;
        this.core = core;
        this.background = background;
        this.listener = listener;
    }

    public boolean isRunning() {
        return run != null;
    }

    /** Takes ownership of {@code snapshot}, which need not be ready yet. No checkpoint may be running. */
    public void start(Snapshot snapshot) {
        if (run != null) {
            throw new IllegalStateException("a checkpoint at point=%s is running".formatted(run.snapshot.getPoint()));
        }
        Run newRun = new Run(snapshot);
        run = newRun;
        snapshot.whenReady(() -> newRun.submit(newRun::prepare));
    }

    public void tick(long newNowNanos) {
        nowNanos = newNowNanos;
        if (run != null) {
            run.tick();
        }
    }

    /**
     * Gives way to another snapshot that needs the disk, the cores and the memory for copies. A running checkpoint is
     * abandoned, unless it is nearly done, expedited, or the last one was abandoned too. Any other suspends writing
     * during the first half of {@code maxDuration}.
     */
    public void setYielding(boolean isYielding) {
        if (isYielding && !this.isYielding && !hasAbandonedLastRun && run != null && run.isWorthAbandoning()) {
            hasAbandonedLastRun = true;
            run.end();
        }
        this.isYielding = isYielding;
    }

    /** Ends the pacing of the running checkpoint, if any, as when the next one is already due. */
    public void expedite() {
        if (run != null) {
            run.isExpedited = true;
        }
    }

    /** Abandons the running checkpoint, if any. One that is already replacing the manifest may still be stored. */
    public void cancel() {
        if (run != null) {
            run.end();
        }
    }

    /** One checkpoint. Its fields are confined to core; the methods passed to {@link #submit} run in the background. */
    private final class Run {
        private final Snapshot snapshot;
        private final TokenBucket bucket = new TokenBucket();
        private final ArrayDeque<SnapshotCursor> idleCursors = new ArrayDeque<>();
        private SnapshotCursor.@Nullable Job job;
        private int runningStepCount;
        private long preparedNanos;
        private long maxRetainedBytes;
        private long digest;
        private boolean isExpedited;
        private boolean isCommitting;

        Run(Snapshot snapshot) {
            this.snapshot = snapshot;
        }

        void tick() {
            if (snapshot.isClosed() && !isCommitting) {
                end();
            } else if (job != null) {
                bucket.refill(nowNanos, settings.writeBytesPerSecond());
                startSteps(job);
            }
        }

        boolean isWorthAbandoning() {
            return !isExpedited && (job == null || job.nextKeyIndex().get() < MAX_ABANDONED_SHARE * job.keys().length);
        }

        void end() {
            if (run == this) {
                run = null;
            }
            snapshot.close();
            if (job != null) {
                job.writer().abort();
            }
        }

        /** Runs {@code task} in the background, and then the continuation that it returns on core. */
        void submit(Supplier<Runnable> task) {
            background.execute(() -> {
                Runnable continuation;
                try {
                    continuation = task.get();
                } catch (StorageException | DamagedSegmentException e) {
                    continuation = () -> fail(e);
                } catch (SnapshotReleasedException e) {
                    continuation = this::end;
                }
                core.execute(continuation);
            });
        }

        Runnable prepare() {
            long[] keys = snapshot.getKeys();
            try (Checkpoint base = store.acquire()) {
                SnapshotCursor.Job newJob = new SnapshotCursor.Job(
                        snapshot, keys, new AtomicInteger(), new RewritePlan(base), store.createBackgroundWriter(base));
                long stateBytes = base.getStateBytes();
                return () -> onPrepared(newJob, stateBytes);
            }
        }

        private void onPrepared(SnapshotCursor.Job newJob, long storedStateBytes) {
            job = newJob;
            if (run != this) {
                end();
                return;
            }
            preparedNanos = nowNanos;
            maxRetainedBytes = storedStateBytes * settings.maxRetainedPercent() / 100;
            for (int i = 0; i < settings.urgentWriteTaskCount(); i++) {
                idleCursors.add(new SnapshotCursor(newJob, settings.stepBytes()));
            }
            startSteps(newJob);
        }

        private void startSteps(SnapshotCursor.Job currentJob) {
            if (isYielding
                    && !isExpedited
                    && getWritingNanos() < settings.maxDuration().toNanos() / 2) {
                return;
            }
            while (!idleCursors.isEmpty()) {
                boolean isPaced = runningStepCount == 0 && getWritingNanos() >= 0 && bucket.hasCredit();
                if (!isPaced && runningStepCount >= getUnpacedTaskCount(currentJob)) {
                    return;
                }
                SnapshotCursor cursor = idleCursors.remove();
                runningStepCount++;
                submit(() -> {
                    long processedBytes = cursor.runStep();
                    return () -> onStepDone(currentJob, cursor, isPaced ? processedBytes : 0);
                });
            }
        }

        /** Each concurrent write delays the log's syncs, so only a checkpoint that is late has several. */
        private int getUnpacedTaskCount(SnapshotCursor.Job currentJob) {
            double elapsedShare =
                    (double) getWritingNanos() / settings.maxDuration().toNanos();
            if (isExpedited || elapsedShare >= 1) {
                return settings.urgentWriteTaskCount();
            }
            // Without a stored checkpoint, the bytes written so far are the only lower bound of the state's size.
            long writtenLimit = currentJob.writer().getWrittenBytes() * settings.maxRetainedPercent() / 100;
            boolean isMemoryHigh = snapshot.getRetainedBytes() > Math.max(maxRetainedBytes, writtenLimit)
                    && nowNanos - preparedNanos >= settings.copyBurstDuration().toNanos();
            boolean isLate = currentJob.nextKeyIndex().get() < elapsedShare * currentJob.keys().length - 1;
            return isMemoryHigh || isLate ? 1 : 0;
        }

        private long getWritingNanos() {
            return nowNanos - preparedNanos - settings.startDelay().toNanos();
        }

        private void onStepDone(SnapshotCursor.Job currentJob, SnapshotCursor cursor, long chargedBytes) {
            if (run != this) {
                return;
            }
            runningStepCount--;
            bucket.charge(chargedBytes);
            if (cursor.isFinished()) {
                digest += cursor.getDigest();
            } else {
                idleCursors.addFirst(cursor);
            }
            if (runningStepCount == 0 && idleCursors.isEmpty()) {
                commit(currentJob.writer(), snapshot.getPoint(), digest);
            } else {
                startSteps(currentJob);
            }
        }

        private void commit(CheckpointWriter writer, LogPoint point, long finalDigest) {
            isCommitting = true;
            snapshot.close();
            submit(() -> writer.commit(point, finalDigest) ? this::complete : this::end);
        }

        private void complete() {
            if (run == this) {
                end();
                hasAbandonedLastRun = false;
                listener.onCompleted(snapshot.getPoint(), digest);
            }
        }

        private void fail(RuntimeException cause) {
            if (run == this) {
                end();
                listener.onFailed(snapshot.getPoint(), cause);
            }
        }
    }
}
