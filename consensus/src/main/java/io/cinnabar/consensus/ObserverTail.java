package io.cinnabar.consensus;

import io.cinnabar.cluster.CurrentLineage;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.SkipPoint;
import org.jspecify.annotations.Nullable;

/**
 * The log of a replica outside Raft, which receives only committed entries. No quorum relies on it, so it may skip to any
 * committed entry, and its writes may wait. Confined to one thread.
 */
public final class ObserverTail {
    private final RaftSettings settings;
    private final LogTail log;
    private final LineageTracker lineage;

    public ObserverTail(RaftSettings settings, RestartState restartState, LogOutput output) {
        this.settings = settings;
        log = new LogTail(restartState, output);
        log.commitThrough(log.getLastIndex());
        lineage = new LineageTracker(log, RaftMetadata.readLineage(restartState.metadata()), /* isPinned= */ true);
    }

    /** Returns the history of this log. {@link RaftMetadata#encodeLineage} stores it. */
    public CurrentLineage getLineage() {
        return lineage.getLineage();
    }

    public SkipPoint getLastPoint() {
        return new SkipPoint(log.getLastIndex(), log.getLastTerm(), log.getLastLogTime());
    }

    public long getLastIndex() {
        return log.getLastIndex();
    }

    public long getSyncedIndex() {
        return log.getSyncedIndex();
    }

    /** See {@link Raft#getStoredCommitIndex}. */
    public long getStoredIndex() {
        return log.isResetPending() || log.isSkipPending() ? 0 : log.getSyncedIndex();
    }

    public long getGapIndex() {
        return log.getGapIndex();
    }

    public boolean isSkipPending() {
        return log.isSkipPending();
    }

    /** Returns null for an entry that is not in memory. */
    public @Nullable LogEntry getEntry(long index) {
        return index > log.getBaseIndex() && index <= log.getLastIndex() ? log.getEntry(index) : null;
    }

    /** Returns the used fraction of {@link RaftSettings#maxPendingBytes}, by the entries that wait for a sync. */
    public double getPendingRatio() {
        return (double) log.getByteCount(log.getSyncedIndex(), log.getLastIndex()) / settings.maxPendingBytes();
    }

    /** Appends {@code entry}, which must follow the last one. */
    public void append(LogEntry entry) {
        log.append(entry);
        log.commitThrough(entry.index());
        lineage.recordCommits();
    }

    /** Continues after {@code point}, which leaves a gap. */
    public void skip(SkipPoint point) {
        log.skip(point);
        lineage.recordCommits();
    }

    /** Discards all entries, and continues after a durable checkpoint. */
    public void reset(LogPoint point) {
        log.reset(point.index(), point.term(), point.logTime());
        lineage.recordCommits();
    }

    public void onSynced(long sequence) {
        log.onSynced(sequence);
    }

    /** Emits the writes, and evicts the synced entries beyond twice {@link RaftSettings#cacheBytes}. */
    public void flush(long checkpointIndex) {
        log.onCheckpointSynced(checkpointIndex);
        log.flush();
        log.evict(Long.MAX_VALUE, 2L * settings.cacheBytes());
    }
}
