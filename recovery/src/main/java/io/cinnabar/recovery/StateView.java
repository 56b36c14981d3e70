package io.cinnabar.recovery;

/**
 * What the replica's state is at one instant.
 *
 * @param nextIndex the first entry that is neither dispatched nor queued by {@link RecoveryEffect.Execute}
 * @param queuedBytes the size of the queued entries
 * @param hasLargeBacklog whether over {@link RecoverySettings#maxBacklogEntries} of the local log await dispatch
 * @param pendingPartitionCount the partitions whose images have not been installed
 * @param hasDamagedDetails whether a file of details is known to be damaged, or stays unreadable
 */
public record StateView(
        Origin origin,
        long nextIndex,
        long queuedBytes,
        long appliedIndex,
        boolean hasLargeBacklog,
        int pendingPartitionCount,
        boolean hasDamagedDetails) {
    /** What a state is built on. */
    public enum Origin {
        /** There is no state, or it was discarded. */
        NONE,

        /** A snapshot of the peers that is still being transferred. */
        TRANSFER,

        /** The stored checkpoint, so it needs nothing from peers but later entries. */
        CHECKPOINT
    }
}
