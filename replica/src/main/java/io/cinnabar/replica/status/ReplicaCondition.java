package io.cinnabar.replica.status;

import io.cinnabar.recovery.Readiness;

/**
 * What a replica may do, as a pure function of the facts at one instant.
 *
 * @param hasVotingRight whether the restart rules let it vote
 * @param isAtLeaderTail whether its log continues at the leader's newest entries
 * @param isAcknowledging whether it follows a leader, and can sync what that leader sends
 * @param hasLargeBacklog whether its execution is far behind the committed log
 * @param isContradicted whether its state is probably wrong, or is being rebuilt to decide that
 */
public record ReplicaCondition(
        boolean hasVotingRight,
        boolean isAtLeaderTail,
        boolean isAcknowledging,
        Readiness readiness,
        boolean hasLargeBacklog,
        boolean isContradicted,
        boolean hasDamagedDetails) {
    /** Returns whether its acknowledgements count for new commits, which needs no state. */
    public boolean canVote() {
        return hasVotingRight && isAtLeaderTail && isAcknowledging;
    }

    /** Returns whether its state may answer clients. */
    public boolean canServe() {
        return hasVotingRight && readiness != Readiness.RECOVERING && !hasLargeBacklog && !isContradicted;
    }

    /** Returns whether its disk is a full copy, so that it needs nothing from its peers. */
    public boolean isComplete() {
        return canServe() && isAtLeaderTail && readiness == Readiness.COMPLETE && !hasDamagedDetails;
    }
}
