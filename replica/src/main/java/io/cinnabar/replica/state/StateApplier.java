package io.cinnabar.replica.state;

import io.cinnabar.consensus.CommittedLog;
import io.cinnabar.engine.Engine;
import io.cinnabar.engine.EntryFormats;
import io.cinnabar.engine.PartitionSource;
import io.cinnabar.engine.PayloadCodec;
import io.cinnabar.engine.checkpoint.CheckpointLoader;
import io.cinnabar.engine.partition.PartitionInstaller;
import io.cinnabar.recovery.RecoveryEffect.LoadSnapshot;
import io.cinnabar.recovery.StateView;
import io.cinnabar.recovery.StateView.Origin;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.file.StorageException;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Makes the state follow the committed log: starts the engine, feeds it entries and acts on the checkpoint and digest
 * markers. A rejoin only tells it where to start. Confined to the core thread.
 */
public final class StateApplier implements AutoCloseable {
    /** Lets the core thread handle messages between runs of a long backlog. */
    private static final int MAX_DISPATCH_BYTES = 512 << 10;

    private final ReplicaEnvironment environment;
    private final ReplicaSettings settings;
    private final ReplicaStorage storage;
    private final CommittedLog committedLog;
    private final StateHolder state;
    private final Executor core;
    private final Listener listener;
    private Origin origin = Origin.NONE;
    private @Nullable EntryFeed feed;
    private @Nullable CheckpointLoader loader;

    private long requiredDigestIndex;
    private boolean isFlushScheduled;
    private boolean isRaisingVersion;

    public interface Listener {
        /** Passes the entry to the engine, and to whoever else follows the log. */
        void dispatch(Engine engine, LogEntry entry);

        /** Reports that the local log or checkpoint is damaged. */
        void onDamage(RuntimeException damage);
    }

    public StateApplier(
            ReplicaEnvironment environment,
            ReplicaSettings settings,
            ReplicaStorage storage,
            CommittedLog committedLog,
            StateHolder state,
            Executor core,
            Listener listener) {
        this.environment = environment;
        this.settings = settings;
        this.storage = storage;
        this.committedLog = committedLog;
        this.state = state;
        this.core = core;
        this.listener = listener;
    }

    public StateHolder getState() {
        return state;
    }

    public Engine getEngine() {
        return state.getEngine();
    }

    /** Returns the last entry passed to the engine, or 0 before the first engine has started. */
    public long getDispatchedIndex() {
        return feed == null ? 0 : feed.getLastPolledIndex();
    }

    /** Returns the time of the last dispatched entry, or of the checkpoint or snapshot that the state started from. */
    public long getLogTime() {
        return feed != null ? state.getEngine().getDispatchedPoint().logTime() : 0;
    }

    public boolean hasLargeBacklog() {
        return committedLog.getLeaderCommitIndex() - getDispatchedIndex()
                > settings.recovery().maxBacklogEntries();
    }

    /** Returns whether the state continues the stored checkpoint, so that the log before that is not needed here. */
    public boolean isBasedOnCheckpoint() {
        return origin == Origin.CHECKPOINT;
    }

    /** Returns whether the entry that was last dispatched is recent, so that a digest or checkpoint there is useful. */
    public boolean isCurrent() {
        return canStoreCheckpoint() && !hasLargeBacklog();
    }

    public StateView getView() {
        Engine engine = state.getEngine();
        return new StateView(
                origin,
                feed == null ? 1 : feed.getNextIndex(),
                feed == null ? 0 : feed.getQueuedBytes(),
                feed != null ? engine.getAppliedPoint().index() : 0,
                committedLog.getCommitIndex() - getDispatchedIndex()
                        > settings.recovery().maxBacklogEntries(),
                engine.getPendingPartitionCount(),
                state.needsDetailsRepair());
    }

    public void loadCheckpoint() {
        try (Checkpoint checkpoint = storage.checkpoints().acquire()) {
            CheckpointLoader newLoader = new CheckpointLoader(
                    checkpoint,
                    settings.checkpoint(),
                    core,
                    environment.executors().background(),
                    listener::onDamage);
            newLoader.start(startEngine(Origin.CHECKPOINT, checkpoint.getPoint(), checkpoint, newLoader::demand));
            loader = newLoader;
            state.compareLoadedCheckpoint(checkpoint);
        }
    }

    public void loadSnapshot(LoadSnapshot snapshot) {
        PartitionInstaller installer = startEngine(
                Origin.TRANSFER,
                snapshot.point(),
                snapshot.base(),
                (number, _) -> snapshot.demandListener().accept(number));
        snapshot.startListener().accept(installer, state.getDetails());
    }

    /** Reports that the snapshot from which the state started is now the stored checkpoint. */
    public void onSnapshotStored() {
        origin = Origin.CHECKPOINT;
        state.getDigestMonitor().onTransferStored(state.getCheckpointIndex());
    }

    /** Stops feeding and storing the state. The loader stays open for the requests that the engine still runs. */
    public void discardState() {
        origin = Origin.NONE;
        state.abandonWork();
        if (feed != null) {
            feed.closeReader();
        }
    }

    public void addEntries(List<LogEntry> entries) {
        if (feed == null) {
            throw new IllegalStateException(
                    "no engine has started before index=" + entries.getFirst().index());
        }
        feed.addEntries(entries);
    }

    /** Has the digest computed whenever that entry is executed, however old it is by then, and none before it. */
    void requireDigestAt(long index) {
        requiredDigestIndex = index;
    }

    public void storeCheckpointNow() {
        if (feed != null) {
            state.storeCheckpointNow();
        }
    }

    /** Dispatches the available entries while the engine has room. */
    public void dispatchEntries() {
        if (feed == null || origin == Origin.NONE) {
            return;
        }
        Engine engine = state.getEngine();
        engine.setFormatVersion(environment.version().getCurrent());
        for (int byteCount = 0; byteCount < MAX_DISPATCH_BYTES; ) {
            LogEntry entry = engine.hasCapacity() ? feed.peekEntry() : null;
            if (entry == null) {
                return;
            }
            if (EntryFormats.needsConversion(entry)) {
                // An empty replica can pull these from a peer that has converted them, and needs its state instead.
                listener.onDamage(
                        new StorageException("the entry at index=%d is of release 0.1".formatted(entry.index())));
                return;
            }
            if (EntryFormats.getVersion(entry) > engine.getFormatVersion()) {
                startRaisingVersion(EntryFormats.getVersion(entry));
                return;
            }
            feed.pollEntry();
            LogEntry unpacked = PayloadCodec.unpack(entry);
            listener.dispatch(engine, unpacked);
            state.getHistory().recordPoint(engine.getDispatchedPoint());
            handleMarker(entry);
            byteCount += unpacked.getEncodedLength();
        }
        if (!isFlushScheduled) {
            // The replica flushes, and so dispatches, after each task.
            isFlushScheduled = true;
            core.execute(() -> isFlushScheduled = false);
        }
    }

    /** Call it after the executors have stopped, and before the checkpoint store is closed. */
    @Override
    public void close() {
        closeLoader();
        state.close();
    }

    /** The version has just risen, or the file that stored it was lost or restored. The next flush dispatches again. */
    private void startRaisingVersion(int version) {
        if (!isRaisingVersion) {
            isRaisingVersion = true;
            storage.deferredWrites()
                    .wrapExecutor(environment.executors().metadata())
                    .execute(() -> {
                        environment.version().raiseTo(version);
                        core.execute(() -> isRaisingVersion = false);
                    });
        }
    }

    private void handleMarker(LogEntry entry) {
        if (entry.index() == requiredDigestIndex) {
            state.startRequiredDigest();
        } else if (entry.type() == EntryType.CHECKPOINT && (isCurrent() || isCheckpointOverdue())) {
            state.startCheckpoint();
        } else if (entry.type() == EntryType.DIGEST && isCurrent() && entry.index() > requiredDigestIndex) {
            state.startDigest();
        }
    }

    /** After a transfer the state can be ahead of the log, and a checkpoint there would reset the log at a restart. */
    private boolean canStoreCheckpoint() {
        return isBasedOnCheckpoint() && getDispatchedIndex() <= committedLog.getCommitIndex();
    }

    /** A replica that is behind skips checkpoints, but not so many that it could never discard its log. */
    private boolean isCheckpointOverdue() {
        long checkpointIndex = storage.checkpoints().getPoint().index();
        return canStoreCheckpoint()
                && storage.log().estimateBytes(checkpointIndex + 1, getDispatchedIndex())
                        > settings.log().retentionBytes();
    }

    private PartitionInstaller startEngine(Origin newOrigin, LogPoint point, Checkpoint base, PartitionSource source) {
        replaceFeed(newOrigin, point);
        return state.restartEngine(point, base, source);
    }

    private EntryFeed replaceFeed(Origin newOrigin, LogPoint point) {
        if (feed != null) {
            feed.closeReader();
        }
        closeLoader();
        origin = newOrigin;
        feed = new EntryFeed(committedLog, storage.log(), this::createLogReader, point.index());
        return feed;
    }

    private void closeLoader() {
        if (loader != null) {
            loader.close();
            loader = null;
        }
    }

    private LocalLogReader createLogReader() {
        return new LocalLogReader(
                storage.log(),
                settings.recovery().chunkBytes(),
                core,
                environment.executors().background(),
                listener::onDamage);
    }
}
