package io.cinnabar.recovery.source;

/**
 * What a source can afford to retain for its peers, however well their transfers progress.
 *
 * @param maxUndoBytes the most memory for the overwritten lines of all open snapshots
 * @param minSnapshotIndex leases on snapshots below this index end
 */
public record LeaseLimits(long maxUndoBytes, long minSnapshotIndex) {
    public static final LeaseLimits NONE = new LeaseLimits(Long.MAX_VALUE, 0);
}
