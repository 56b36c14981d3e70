package io.cinnabar.replica;

import io.cinnabar.recovery.LogView;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.List;

/**
 * What recovery and maintenance need of a replica's log: that of Raft on a voter, and that of a subscription on a reader.
 * {@link io.cinnabar.recovery.RecoveryEffect} describes the changes. Confined to the core thread.
 */
public interface ManagedLog {
    LogView getView();

    void observeTerm(long term);

    void setCatchingUp(boolean isCatchingUp);

    void trySkip();

    void appendCommitted(long sourceTerm, List<LogEntry> entries);

    void installSnapshot(long sourceTerm, LogPoint point);

    /** Reports whether only a transfer can restore the state. */
    void setStateMissing(boolean isStateMissing);

    /** Asks for an entry that is not a batch of commands. Best effort. */
    void proposeMarker(EntryType type, byte[] payload);

    boolean isLeader();

    /** Returns whether a sweep waits for room in this leader's log. */
    boolean hasQueuedSweep();

    /** Returns whether the directory may be a copy that could still count in a quorum. */
    boolean mayBeCopy();
}
