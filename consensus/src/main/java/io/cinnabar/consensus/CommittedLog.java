package io.cinnabar.consensus;

import io.cinnabar.cluster.CurrentLineage;
import io.cinnabar.storage.LogEntry;
import org.jspecify.annotations.Nullable;

/** What a consumer of committed entries needs of a replica's log. Confined to one thread. */
public interface CommittedLog {
    /** Returns the last committed index in the local log. It may not be synced there yet. */
    long getCommitIndex();

    /** Returns the highest index known to be committed, in the local log or by any leader that was heard. */
    long getLeaderCommitIndex();

    /** Returns the index that a checkpoint must reach to close the gap, or 0 if there is no gap. */
    long getGapIndex();

    /** Returns whether the data was marked as damaged, in this or an earlier process, and no snapshot has followed. */
    boolean isAwaitingRepair();

    /** Returns the entry, committed or not, or null if it is not in memory. Evicted entries are synced in the log. */
    @Nullable
    LogEntry getEntry(long index);

    /** Returns the history to which the entries belong. */
    CurrentLineage getLineage();
}
