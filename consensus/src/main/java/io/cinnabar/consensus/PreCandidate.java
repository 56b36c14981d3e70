package io.cinnabar.consensus;

import io.cinnabar.consensus.RaftMessage.VotePhase;

/** Asks whether an election could succeed, without changing any term, and collects the voters' restart epochs. */
final class PreCandidate extends Campaigner {
    PreCandidate(RaftContext context, boolean isTransfer) {
        super(
                context,
                isTransfer ? VotePhase.TRANSFER_PRE_VOTE : VotePhase.PRE_VOTE,
                context.settings.electionTimeoutMillis());
    }

    @Override
    public Role getRole() {
        return Role.PRE_CANDIDATE;
    }

    @Override
    void countVotes() {
        int grantCount = 1;
        for (int peerId : context.peerIds) {
            grantCount += getGrant(peerId) != null ? 1 : 0;
        }
        if (grantCount < context.quorumSize) {
            return;
        }
        // Only these voters count in the election. A short wait for the rest keeps one slow disk from delaying it.
        if (grantCount >= context.replicaCount - 1 || getMillisSinceQuorum() >= context.getStaggerMillis(1) / 2) {
            context.becomeCandidate(this);
        }
    }
}
