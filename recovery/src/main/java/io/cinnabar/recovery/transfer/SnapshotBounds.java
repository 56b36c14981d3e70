package io.cinnabar.recovery.transfer;

import io.cinnabar.recovery.LogView;
import io.cinnabar.recovery.RecoveryContext;

/**
 * The oldest snapshots that a replica can install without losing a committed entry that its disk holds.
 *
 * @param minIndex the local log, if it is kept, could not continue an older snapshot
 * @param minFallbackIndex applies to the current state of one peer, which may lag. The replica's own marker needs no
 *     such bound, since it commits after every entry that was committed before it was proposed.
 */
public record SnapshotBounds(long minIndex, long minFallbackIndex) {
    public static SnapshotBounds fromContext(RecoveryContext context) {
        LogView log = context.host().getLogView();
        long minIndex = context.store().getPoint().index();
        if ((minIndex == 0 && !log.hasGap())
                || context.log().getFirstIndex() > Math.max(minIndex, log.gapIndex()) + 1) {
            // The log has outlived its checkpoint, has never had one, or starts after damage.
            minIndex = Math.min(context.log().getFirstIndex(), log.commitIndex());
        }
        // Entries above the commit index may have been acknowledged too.
        return new SnapshotBounds(minIndex, log.isAwaitingRepair() ? Math.max(minIndex, log.lastIndex()) : minIndex);
    }
}
