package io.cinnabar.reader;

import io.cinnabar.cluster.CurrentLineage;
import io.cinnabar.consensus.CommittedLog;
import io.cinnabar.consensus.LogOutput;
import io.cinnabar.consensus.ObserverTail;
import io.cinnabar.consensus.RaftMetadata;
import io.cinnabar.consensus.RaftSettings;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.wire.Lineage;
import io.cinnabar.recovery.LogView;
import io.cinnabar.replica.ManagedLog;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.SkipPoint;
import io.cinnabar.storage.metadata.DataDirectory;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A reader's log, which its subscription and its rejoins extend. Confined to the core thread. */
final class ReaderLog implements CommittedLog, ManagedLog, LogOutput {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReaderLog.class);

    /** Nothing waits for a reader's syncs, so it makes few. */
    private static final long WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final double MAX_UNWRITTEN_RATIO = 0.125;

    /** What the log needs of its reader. */
    interface Listener {
        /** Reports that the log continues at another index than the next. */
        void onRestarted();

        void onMarkerProposed(EntryType type, byte[] payload);
    }

    private final ReplicaEnvironment environment;
    private final ReplicaStorage storage;
    private final Executor core;
    private final ClusterView view;
    private final Listener listener;
    private final ObserverTail tail;

    /** The newest entry of a publisher that has evicted the next one. */
    private @Nullable SkipPoint skipPoint;

    private boolean isAwaitingRepair;
    private long nextWriteNanos;
    private List<Lineage.TermStart> storedStarts = List.of();

    /** Is true until the first write of the metadata, which on a full disk could otherwise replace a later lineage. */
    private boolean isStoringLineage = true;

    ReaderLog(
            ReplicaEnvironment environment,
            RaftSettings settings,
            ReplicaStorage storage,
            Executor core,
            ClusterView view,
            Listener listener) {
        this.environment = environment;
        this.storage = storage;
        this.core = core;
        this.view = view;
        this.listener = listener;
        tail = new ObserverTail(settings, storage.restartState(), this);
        environment.transport().setLineage(tail.getLineage());
        nextWriteNanos = environment.getNanos();
    }

    /** Starts the writes, once the directory has its identity and its metadata. */
    void startWriting() {
        storage.deferredWrites()
                .wrapExecutor(environment.executors().metadata())
                .execute(() -> {
                    if (storage.directory().getCondition() != DataDirectory.Condition.INTACT) {
                        storage.directory().writeMetadata(storage.restartState().metadata(), 0);
                    }
                    core.execute(() -> isStoringLineage = false);
                    core.execute(() -> storage.log()
                            .start(
                                    environment.executors().log(),
                                    environment.executors().logFiles(),
                                    sequence -> core.execute(() -> onSynced(sequence)),
                                    failure -> LOGGER.debug("the log waits for space: {}", failure.getMessage())));
                });
    }

    long getLastTerm() {
        return tail.getLastPoint().term();
    }

    boolean isBehindTail() {
        return skipPoint != null && skipPoint.index() > tail.getLastIndex();
    }

    boolean hasCapacity() {
        return !isAwaitingRepair && tail.getPendingRatio() < 1;
    }

    void appendPublished(LogEntry entry) {
        if (!isAwaitingRepair) {
            skipPoint = null;
            tail.append(entry);
        }
    }

    void recordEviction(SkipPoint lastPoint) {
        skipPoint = lastPoint;
    }

    void flush(long nowNanos) {
        storeLineageIfChanged();
        if (!isStoringLineage && (nowNanos - nextWriteNanos >= 0 || tail.getPendingRatio() > MAX_UNWRITTEN_RATIO)) {
            nextWriteNanos = nowNanos + WRITE_INTERVAL_NANOS;
            tail.flush(storage.checkpoints().getPoint().index());
        }
    }

    /** A term reaches the disk before its entries do. */
    private void storeLineageIfChanged() {
        Lineage lineage = getLineage().get();
        if (isStoringLineage
                || environment.version().getCurrent() < FormatVersion.V8
                || lineage.starts().equals(storedStarts)) {
            return;
        }
        isStoringLineage = true;
        storedStarts = lineage.starts();
        storage.deferredWrites()
                .wrapExecutor(environment.executors().metadata())
                .execute(() -> {
                    storage.directory().writeMetadata(RaftMetadata.encodeLineage(lineage), 0);
                    core.execute(() -> isStoringLineage = false);
                });
    }

    private void onSynced(long sequence) {
        tail.onSynced(sequence);
        storage.log().advanceCommitIndex(tail.getStoredIndex());
    }

    private void restart() {
        skipPoint = null;
        tail.flush(storage.checkpoints().getPoint().index());
        listener.onRestarted();
    }

    @Override
    public long getCommitIndex() {
        return tail.getLastIndex();
    }

    @Override
    public long getLeaderCommitIndex() {
        return Math.max(view.getCommitIndex(), tail.getLastIndex());
    }

    @Override
    public long getGapIndex() {
        return tail.getGapIndex();
    }

    @Override
    public boolean isAwaitingRepair() {
        return isAwaitingRepair;
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
        return tail.getEntry(index);
    }

    @Override
    public CurrentLineage getLineage() {
        return tail.getLineage();
    }

    @Override
    public LogView getView() {
        return new LogView(
                getLastTerm(),
                view.getLeaderId() == 0 ? 0 : Integer.MAX_VALUE,
                tail.getLastIndex(),
                tail.getSyncedIndex(),
                tail.getLastIndex(),
                tail.getGapIndex(),
                !tail.isSkipPending(),
                isBehindTail(),
                /* isVoting= */ false,
                isAwaitingRepair,
                /* isStale= */ false,
                isBehindTail() && !isAwaitingRepair && !tail.isSkipPending(),
                hasCapacity());
    }

    /** Terms order leaders, and a reader hears only of committed entries. */
    @Override
    public void observeTerm(long term) {}

    /** The subscription continues during a pull, and so reports when the pull may end. */
    @Override
    public void setCatchingUp(boolean isCatchingUp) {}

    @Override
    public void trySkip() {
        if (getView().canSkip()) {
            tail.skip(Objects.requireNonNull(skipPoint));
            restart();
        }
    }

    @Override
    public void appendCommitted(long sourceTerm, List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            if (entry.index() == tail.getLastIndex() + 1) {
                tail.append(entry);
            }
        }
    }

    @Override
    public void installSnapshot(long sourceTerm, LogPoint point) {
        if (isAwaitingRepair || point.index() > tail.getLastIndex()) {
            isAwaitingRepair = false;
            tail.reset(point);
            restart();
        }
    }

    @Override
    public void setStateMissing(boolean isStateMissing) {
        isAwaitingRepair = isStateMissing;
    }

    @Override
    public void proposeMarker(EntryType type, byte[] payload) {
        listener.onMarkerProposed(type, payload);
    }

    @Override
    public boolean isLeader() {
        return false;
    }

    @Override
    public boolean hasQueuedSweep() {
        return false;
    }

    @Override
    public boolean mayBeCopy() {
        return false;
    }

    @Override
    public void appendToLog(long sequence, List<LogEntry> entries, long commitIndex) {
        storage.log().append(sequence, entries, commitIndex);
    }

    @Override
    public void resetLog(long sequence, long index, long term) {
        storage.log().reset(sequence, index, term);
    }

    @Override
    public void skipLog(long sequence, SkipPoint point) {
        storage.log().skip(sequence, point);
    }

    @Override
    public void closeLogGap() {
        storage.log().closeGap();
    }
}
