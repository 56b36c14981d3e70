package io.cinnabar.server.replica;

import io.cinnabar.consensus.Raft;
import io.cinnabar.engine.Engine;
import io.cinnabar.engine.checkpoint.CheckpointLoader;
import io.cinnabar.engine.segment.SegmentInstaller;
import io.cinnabar.recovery.RecoveryEffect.LoadSnapshot;
import io.cinnabar.recovery.StateView;
import io.cinnabar.recovery.StateView.Origin;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the state follow the committed log: starts the engine, feeds it entries and acts on the checkpoint and digest
 * markers. A rejoin only tells it where to start. Confined to the core thread.
 */
final class StateApplier implements AutoCloseable {
    /** Lets the core thread handle messages between runs of a long backlog. */
    private static final int MAX_DISPATCH_BYTES = 512 << 10;

    /** The rate at which a serving replica loads a large checkpoint's details. */
    private static final long DETAILS_BYTES_PER_SECOND = 512L << 20;

    private static final long MAX_UNPACED_DETAILS_BYTES = 2L << 30;

    private final ReplicaEnvironment environment;
    private final ReplicaSettings settings;
    private final ReplicaStorage storage;
    private final Raft raft;
    private final StateHolder state;
    private final Executor core;
    private final Listener listener;
    private Origin origin = Origin.NONE;
    private @Nullable Run run;
    private boolean isFlushScheduled;

    interface Listener {
        /** Passes the entry to the engine, and to whoever else follows the log. */
        void dispatch(Engine engine, LogEntry entry);

        /** Reports that the local log or checkpoint is damaged. */
        void onDamage(RuntimeException damage);
    }

    /** What fills one engine. A transfer or a repair replaces it together with the engine. */
    private record Run(CheckpointLoader loader, EntryFeed feed, boolean isFromPeers) {}

    StateApplier(
            ReplicaEnvironment environment,
            ReplicaSettings settings,
            ReplicaStorage storage,
            Raft raft,
            StateHolder state,
            Executor core,
            Listener listener) {
        this.environment = environment;
        this.settings = settings;
        this.storage = storage;
        this.raft = raft;
        this.state = state;
        this.core = core;
        this.listener = listener;
    }

    Engine getEngine() {
        return state.getEngine();
    }

    /** Returns the last entry passed to the engine, or 0 before the first engine has started. */
    long getDispatchedIndex() {
        return run == null ? 0 : run.feed().getLastPolledIndex();
    }

    /** Returns the time of the last dispatched entry, or of the checkpoint or snapshot that the state started from. */
    long getLogTime() {
        return run == null ? 0 : state.getEngine().getDispatchedPoint().logTime();
    }

    boolean hasLargeBacklog() {
        return raft.getLeaderCommitIndex() - getDispatchedIndex()
                > settings.recovery().maxBacklogEntries();
    }

    /** Returns whether the state continues the stored checkpoint, so that the log before that is not needed here. */
    boolean isBasedOnCheckpoint() {
        return origin == Origin.CHECKPOINT;
    }

    /** Returns whether the entry that was last dispatched is recent, so that a digest or checkpoint there is useful. */
    boolean isCurrent() {
        return canStoreCheckpoint() && !hasLargeBacklog();
    }

    StateView getView() {
        Engine engine = state.getEngine();
        return new StateView(
                origin,
                run == null ? 1 : run.feed().getNextIndex(),
                run == null ? 0 : run.feed().getQueuedBytes(),
                run == null ? 0 : engine.getAppliedPoint().index(),
                raft.getCommitIndex() - getDispatchedIndex()
                        > settings.recovery().maxBacklogEntries(),
                engine.getPendingSegmentCount(),
                run != null && run.loader().isComplete(),
                engine.getMemoryUsage());
    }

    void loadCheckpoint() {
        try (Checkpoint checkpoint = storage.checkpoints().acquire()) {
            CheckpointLoader loader = createLoader(checkpoint);
            loader.start(startEngine(Origin.CHECKPOINT, checkpoint.getPoint(), loader.getKeys(), loader, _ -> {}));
        }
    }

    void loadSnapshot(LoadSnapshot snapshot) {
        CheckpointLoader loader = createLoader(snapshot.base());
        SegmentInstaller installer =
                startEngine(Origin.TRANSFER, snapshot.point(), snapshot.keys(), loader, snapshot.demandListener());
        snapshot.startListener().accept(installer, loader);
    }

    /** Reports that the snapshot from which the state started is now the stored checkpoint. */
    void onSnapshotStored() {
        origin = Origin.CHECKPOINT;
    }

    /** Stops feeding and storing the state. The loader stays open for the requests that the engine still runs. */
    void discardState() {
        origin = Origin.NONE;
        state.abandonWork();
        if (run != null) {
            run.feed().closeReader();
        }
    }

    void addEntries(List<LogEntry> entries) {
        if (run == null) {
            throw new IllegalStateException(
                    "no engine has started before index=" + entries.getFirst().index());
        }
        run.feed().addEntries(entries);
    }

    void storeCheckpointNow() {
        state.storeCheckpointNow();
    }

    /** Dispatches the available entries while the engine has room. */
    void dispatchEntries() {
        if (run == null || origin == Origin.NONE) {
            return;
        }
        Engine engine = state.getEngine();
        for (int byteCount = 0; byteCount < MAX_DISPATCH_BYTES; ) {
            LogEntry entry = engine.hasCapacity() ? run.feed().pollEntry() : null;
            if (entry == null) {
                return;
            }
            listener.dispatch(engine, entry);
            handleMarker(entry);
            byteCount += entry.getEncodedLength();
        }
        if (!isFlushScheduled) {
            // The replica flushes, and so dispatches, after each task.
            isFlushScheduled = true;
            core.execute(() -> isFlushScheduled = false);
        }
    }

    void tick(long nowNanos, boolean isRejoining) {
        if (run != null) {
            run.loader().setDetailsBytesPerSecond(getDetailsBytesPerSecond(run, isRejoining));
            run.loader().tick(nowNanos);
        }
    }

    /** Call it after the executors have stopped, and before the checkpoint store is closed. */
    @Override
    public void close() {
        if (run != null) {
            run.loader().close();
        }
        state.close();
    }

    private void handleMarker(LogEntry entry) {
        if (entry.type() == EntryType.CHECKPOINT && (isCurrent() || isCheckpointOverdue())) {
            state.startCheckpoint();
        } else if (entry.type() == EntryType.DIGEST && isCurrent()) {
            state.startDigest();
        }
    }

    /** After a transfer the state can be ahead of the log, and a checkpoint there would reset the log at a restart. */
    private boolean canStoreCheckpoint() {
        return isBasedOnCheckpoint() && getDispatchedIndex() <= raft.getCommitIndex();
    }

    /** A replica that is behind skips checkpoints, but not so many that it could never discard its log. */
    private boolean isCheckpointOverdue() {
        long checkpointIndex = storage.checkpoints().getPoint().index();
        return canStoreCheckpoint()
                && storage.log().estimateBytes(checkpointIndex + 1, getDispatchedIndex())
                        > settings.log().retentionBytes();
    }

    private CheckpointLoader createLoader(Checkpoint checkpoint) {
        return new CheckpointLoader(
                storage.checkpoints(),
                checkpoint,
                settings.checkpoint(),
                core,
                environment.executors().background(),
                listener::onDamage);
    }

    private SegmentInstaller startEngine(
            Origin newOrigin, LogPoint point, long[] keys, CheckpointLoader loader, LongConsumer demandListener) {
        Engine engine = state.replaceEngine();
        if (run != null) {
            run.feed().closeReader();
            run.loader().close();
        }
        origin = newOrigin;
        run = new Run(
                loader,
                new EntryFeed(raft, storage.log(), this::createLogReader, point.index()),
                newOrigin == Origin.TRANSFER);
        return engine.start(
                point,
                keys,
                (key, isRead) -> {
                    loader.demand(key, isRead);
                    demandListener.accept(key);
                },
                loader);
    }

    private LocalLogReader createLogReader() {
        return new LocalLogReader(
                storage.log(),
                settings.recovery().chunkBytes(),
                core,
                environment.executors().background(),
                listener::onDamage);
    }

    /**
     * Until details are resident, compactions and reads wait for the disk, so a small state and a replay load them at
     * once. A large state's would take the disk and the processors from a transfer, so they load after it, paced.
     */
    private long getDetailsBytesPerSecond(Run current, boolean isRejoining) {
        if (origin == Origin.NONE) {
            return 0;
        }
        if (current.loader().getProgress().totalDetailsBytes() <= MAX_UNPACED_DETAILS_BYTES
                || (isRejoining && !current.isFromPeers())) {
            return CheckpointLoader.UNLIMITED;
        }
        return origin == Origin.TRANSFER ? 0 : DETAILS_BYTES_PER_SECOND;
    }
}
