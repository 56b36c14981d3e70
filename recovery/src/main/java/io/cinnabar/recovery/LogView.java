package io.cinnabar.recovery;

/**
 * What consensus knows at one instant.
 *
 * @param leaderId 0 while no leader is known
 * @param commitIndex the highest index that is committed and in the local log, though perhaps not yet synced
 * @param lastIndex the last entry of the local log, committed or not
 * @param gapIndex the last entry of the gap between the checkpoint and the log, or 0 without a gap
 * @param isGapDurable whether a restart would find the gap, so that the checkpoint is part of no complete copy
 * @param isBehindLeaderTail whether the leader has reported that its in-memory tail does not reach this follower
 * @param isVoting whether this replica's acknowledgements count for new commits
 * @param isAwaitingRepair whether {@link RecoveryEffect.InstallSnapshot} would discard the whole log
 * @param isStale whether the disk is not trusted, and so may be of an abandoned history
 * @param canSkip whether {@link RecoveryEffect.Skip} would take effect
 * @param canAppend false while too many bytes wait for a sync
 */
public record LogView(
        long term,
        int leaderId,
        long commitIndex,
        long syncedIndex,
        long lastIndex,
        long gapIndex,
        boolean isGapDurable,
        boolean isBehindLeaderTail,
        boolean isVoting,
        boolean isAwaitingRepair,
        boolean isStale,
        boolean canSkip,
        boolean canAppend) {
    public boolean hasLeader() {
        return leaderId != 0;
    }

    public boolean hasGap() {
        return gapIndex > 0;
    }
}
