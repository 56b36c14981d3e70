package io.cinnabar.recovery;

import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.details.GarbageBudget;
import io.cinnabar.engine.event.EventStore;
import io.cinnabar.engine.partition.MemoryUsage;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.recovery.message.Message.LeaseOffer;

/**
 * What {@link Recovery} reads from its replica, and how it reaches the peers. Changes to the replica are returned as
 * {@link RecoveryEffect}s. Called on the core thread, unless marked thread-safe.
 */
public interface RecoveryHost {
    /** Sends a small message to the peer's {@link Recovery#receive}. It may be lost. */
    void sendControl(int peerId, byte[] message);

    /** Like {@link #sendControl}, on a bulk stream. Thread-safe. */
    void sendBulk(int peerId, int streamIndex, byte[] message);

    LogView getLogView();

    StateView getStateView();

    MemoryUsage getMemoryUsage();

    /** Returns the cluster's version, which is at least that of any state that a peer has offered. */
    int getFormatVersion();

    /** Returns the state at the last dispatched entry. */
    Snapshot openSnapshot();

    /** Is {@link #openSnapshot} for a peer. */
    default Snapshot openLeasedSnapshot() {
        return openSnapshot();
    }

    /** Ends clients' scans of the snapshots at or before {@code maxIndex}, and returns whether there were any. */
    default boolean closeScanSnapshots(long maxIndex) {
        return false;
    }

    /** Returns the bytes of the state's lines that changed after {@code baseIndex}. Thread-safe; takes milliseconds. */
    long countChangedBytes(long baseIndex);

    /** Returns the details of the present state. */
    FileDetailsStore getDetails();

    default EventStore getEventStore() {
        return EventStore.NONE;
    }

    /** See {@link LeaseOffer#originId}. */
    default int getOriginId() {
        return LeaseOffer.NO_ORIGIN;
    }

    /** Durably records that the transfer to be stored at {@code index} has only one origin. Thread-safe; blocks. */
    default void markCopy(long index, int originId) {}

    /** Returns whether independent replicas agree that the present state is wrong. */
    default boolean isStateContradicted() {
        return false;
    }

    /** Returns the history of the present state. */
    StateHistory getHistory();

    /** Returns the disk space for the files of details. */
    GarbageBudget getGarbageBudget();
}
