package io.cinnabar.recovery;

import io.cinnabar.engine.Engine;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link Recovery} needs from its replica. Called on the core thread, except {@link #sendBulk}. */
public interface RecoveryHost {
    /** The leader id while no leader is known. */
    int NO_LEADER = 0;

    /** Sends a small message to the peer's {@link Recovery#receive}. It may be lost. */
    void sendControl(int peerId, byte[] message);

    /** Like {@link #sendControl}, on a bulk stream. Thread-safe. */
    void sendBulk(int peerId, int streamIndex, byte[] message);

    /** Asks the leader to append a {@code SNAPSHOT} entry with this payload. Best effort. */
    void proposeSnapshotMarker(byte[] payload);

    long getTerm();

    int getLeaderId();

    /** Returns the highest index that is committed and in the local log, though perhaps not yet synced. */
    long getCommitIndex();

    /** Returns the highest index known to be committed, here or by any leader that was heard. */
    long getLeaderCommitIndex();

    /** Returns whether the current leader has reported that its in-memory tail does not reach this follower. */
    boolean isBehindLeaderTail();

    /** Returns the entry if it is in Raft's in-memory tail, which holds every entry that is not yet synced. */
    @Nullable
    LogEntry getCachedEntry(long index);

    long getSyncedIndex();

    /** Reports a peer's current term. */
    void observeTerm(long term);

    /**
     * Appends consecutive committed entries, the first at {@code getCommitIndex() + 1}, and advances the commit index
     * to the last.
     *
     * @param sourceTerm the highest current term of the peers that sent them
     * @return false, with nothing appended, while too many bytes wait for a sync
     */
    boolean appendCommitted(long sourceTerm, List<LogEntry> entries);

    /**
     * Reports that the durable checkpoint is now the state at {@code point}. Afterwards the commit index is at least
     * {@code point.index()}; the log is reset unless it contains that entry.
     */
    void installSnapshot(long sourceTerm, LogPoint point);

    /** Reports whether this replica is pulling from its peers, and so should not campaign. */
    void setCatchingUp(boolean isCatchingUp);

    /**
     * Passes the next committed entry to the engine and handles markers. During a transfer its index may exceed {@link
     * #getCommitIndex}.
     */
    void dispatch(LogEntry entry);

    /** Abandons the current engine, if any, and returns a new one, which recovery starts. */
    Engine replaceEngine();

    /** Reports that the local log, checkpoint or state is damaged. Recovery then repairs it from the peers. */
    void reportDamage(RuntimeException damage);

    /** Returns the recent commit latency divided by the normal one: 1 if undisturbed, idle or unknown. */
    double getLatencyRatio();

    boolean arePeersOnThisMachine();
}
