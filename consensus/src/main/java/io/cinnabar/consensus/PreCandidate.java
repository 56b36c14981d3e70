package io.cinnabar.consensus;

import io.cinnabar.consensus.RaftMessage.VotePhase;
import io.cinnabar.consensus.RaftMessage.VoteResponse;
import java.util.concurrent.TimeUnit;

/** Asks whether an election could succeed, without changing any term, and collects the voters' restart epochs. */
final class PreCandidate extends Campaigner {
    private final long startNanos;
    private final long startWallMillis;

    PreCandidate(RaftContext context, boolean isTransfer) {
        super(
                context,
                isTransfer ? VotePhase.TRANSFER_PRE_VOTE : VotePhase.PRE_VOTE,
                context.backoff.scalePreVoteMillis(context.settings.electionTimeoutMillis())
                        + context.getPhaseDelayMillis());
        startNanos = context.getMonotonicNanos();
        startWallMillis = context.getWallMillis();
    }

    /** Returns the most that the replica's clock shows now unless it has jumped since this pre-vote, or 0 if unknown. */
    long extrapolateWallMillis(int replicaId) {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(context.getMonotonicNanos() - startNanos);
        if (replicaId == context.replicaId) {
            return startWallMillis + elapsedMillis;
        }
        VoteResponse response = getResponse(replicaId);
        return response == null ? 0 : response.wallMillis() + elapsedMillis;
    }

    @Override
    public Role getRole() {
        return Role.PRE_CANDIDATE;
    }

    @Override
    void onTimeout() {
        if (countAnswers() < context.quorumSize) {
            context.backoff.recordUnansweredPreVote();
        }
    }

    private int countAnswers() {
        int answerCount = 1;
        for (int peerId : context.peerIds) {
            answerCount += getResponse(peerId) != null ? 1 : 0;
        }
        return answerCount;
    }

    @Override
    void countVotes() {
        int answerCount = countAnswers();
        int pendingCount = 0;
        int grantCount = 1;
        int copyGrantCount = context.guard.getVotingState() == VotingState.UNCONFIRMED_COPY ? 1 : 0;
        for (int peerId : context.peerIds) {
            pendingCount += getResponse(peerId) == null && !context.isDisconnected(peerId) ? 1 : 0;
            VoteResponse grant = getGrant(peerId);
            if (grant != null) {
                grantCount++;
                copyGrantCount += grant.votingState() == VotingState.UNCONFIRMED_COPY ? 1 : 0;
            }
        }
        if (grantCount - (answerCount == context.replicaCount ? 0 : copyGrantCount) < context.quorumSize) {
            return;
        }
        // Only those that answered count in the election. With one to spare, a slow disk cannot delay it.
        if (answerCount > context.quorumSize
                || pendingCount == 0
                || getMillisSinceQuorum() >= context.getStaggerMillis(1) / 2) {
            context.becomeCandidate(this);
        }
    }
}
