package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.DetailsCollection;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.engine.image.VersionClosedException;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.file.StorageException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores one snapshot at a time, in paced background steps, and between and beside them collects the garbage in the
 * details files. Each image version is closed as soon as it is written. Confined to the core thread.
 */
public final class Checkpointer {
    private final CheckpointStore store;
    private final CheckpointSettings settings;
    private final Supplier<StateMachine> stateMachineFactory;
    private final Executor core;
    private final Executor background;
    private final Listener listener;
    private final TokenBucket collectionBucket = new TokenBucket();

    private long nowNanos;
    private boolean isYielding;
    private @Nullable Run run;
    private @Nullable DetailsCollection collection;
    private boolean isCollectionStepRunning;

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
        this.stateMachineFactory = stateMachineFactory;
        this.core = core;
        this.background = background;
        this.listener = listener;
    }

    public boolean isRunning() {
        return run != null;
    }

    /** Returns whether details are being moved. The checkpoint after that frees their old files. */
    public boolean isCollecting() {
        return collection != null;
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
        collectionBucket.refill(nowNanos, settings.writeBytesPerSecond());
        startCollectionStep();
    }

    /**
     * Gives way to another snapshot, which is open for a peer that needs the disk and the cores. Garbage collection
     * pauses, and so does a checkpoint that is not expedited, during the first half of {@code maxDuration}.
     */
    public void setYielding(boolean isYielding) {
        this.isYielding = isYielding;
    }

    /** Ends the pacing of the running checkpoint, if any. */
    public void expedite() {
        if (run != null) {
            run.isExpedited = true;
        }
    }

    /** Abandons all work. A checkpoint that is already replacing the manifest may still be stored. */
    public void cancel() {
        if (run != null) {
            run.end();
        }
        endCollection();
    }

    private void startCollectionStep() {
        DetailsCollection current = collection;
        if (current == null
                || isCollectionStepRunning
                || isYielding
                || !collectionBucket.hasCredit()
                || !current.canMove()) {
            return;
        }
        isCollectionStepRunning = true;
        background.execute(() -> {
            long byteCount = current.runStep();
            core.execute(() -> {
                isCollectionStepRunning = false;
                collectionBucket.charge(byteCount);
                if (collection == current && current.isFinished()) {
                    endCollection();
                }
            });
        });
    }

    private void endCollection() {
        if (collection != null) {
            collection.close();
            collection = null;
        }
    }

    /** What the steps of one checkpoint share. {@code marking} receives the details that the images refer to. */
    private record Job(
            CheckpointWriter writer,
            ImageWriter images,
            @Nullable DetailsCollection marking) {}

    /** One checkpoint. Its fields are confined to core; the methods passed to {@link #submit} run in the background. */
    private final class Run {
        private final Snapshot snapshot;
        private final FileDetailsStore details;
        private final int purgeEpoch = store.getPurgeEpoch();
        private final boolean mayMark = collection == null && !isCollectionStepRunning;
        private final TokenBucket bucket = new TokenBucket();
        private @Nullable Job job;
        private long preparedNanos;
        private boolean isStepRunning;
        private boolean isExpedited;

        Run(Snapshot snapshot, FileDetailsStore details) {
            this.snapshot = snapshot;
            this.details = details;
        }

        void tick() {
            if (snapshot.isClosed() && !isStepRunning) {
                end();
            } else if (job != null) {
                bucket.refill(nowNanos, settings.writeBytesPerSecond());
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
            try (Checkpoint base = store.acquire()) {
                if (base.getPoint().index() > point.index()) {
                    return this::end;
                }
                DetailsCollection marking = mayMark
                        ? DetailsCollection.plan(store, details, point.position(), base.getImageBytes(), purgeEpoch)
                        : null;
                CheckpointWriter writer =
                        store.createBackgroundWriter(base, point, snapshot.getFormatVersion(), purgeEpoch);
                StateMachine stateMachine = marking == null ? null : stateMachineFactory.get();
                ImageWriter images = new ImageWriter(
                        snapshot, base, writer, store.getSettings().chunkBytes(), number -> {
                            if (marking != null && stateMachine != null) {
                                try (Partition scratch = new Partition(number)) {
                                    snapshot.listDetails(number, stateMachine, scratch, marking);
                                }
                            }
                            snapshot.getVersion(number).close();
                        });
                return () -> onPrepared(new Job(writer, images, marking));
            }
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
            if (isStepRunning) {
                return;
            }
            long writingNanos = nowNanos - preparedNanos - settings.startDelay().toNanos();
            double elapsedShare = (double) writingNanos / settings.maxDuration().toNanos();
            boolean isUrgent = isExpedited || currentJob.images.getProgress() < elapsedShare;
            boolean isPaused = isYielding && !isExpedited && elapsedShare < 0.5;
            if (isPaused || (!isUrgent && (writingNanos < 0 || !bucket.hasCredit()))) {
                return;
            }
            isStepRunning = true;
            submit(() -> {
                int byteCount = currentJob.images.runStep();
                if (currentJob.images.isFinished()) {
                    return commit(currentJob);
                }
                return () -> {
                    if (run == this) {
                        isStepRunning = false;
                        bucket.charge(isUrgent ? 0 : byteCount);
                        startStep(currentJob);
                    }
                };
            });
        }

        private Runnable commit(Job currentJob) {
            details.addTo(currentJob.writer);
            // Once the snapshot is closed, the details that it refers to may have been dropped.
            if (snapshot.isClosed() || !currentJob.writer.commit(snapshot.getDigest())) {
                return this::end;
            }
            return () -> {
                if (run == this) {
                    end();
                    if (currentJob.marking != null) {
                        collection = currentJob.marking;
                    }
                    listener.onCompleted(snapshot.getPoint(), snapshot.getDigest());
                }
            };
        }

        private void fail(RuntimeException cause) {
            if (run == this) {
                end();
                listener.onFailed(snapshot.getPoint(), cause);
            }
        }
    }
}
