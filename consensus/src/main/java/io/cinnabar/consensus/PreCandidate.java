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
        if (!context.isQuorumWithPeers(this::hasAnswered)) {
            context.backoff.recordUnansweredPreVote();
        }
    }

    private boolean hasAnswered(int peerId) {
        return getResponse(peerId) != null;
    }

    /** The vote of a copy counts only if every voter answers. */
    private boolean hasGranted(int voterId, boolean countsCopies) {
        if (voterId == context.replicaId) {
            return countsCopies || context.guard.getVotingState() != VotingState.UNCONFIRMED_COPY;
        }
        VoteResponse grant = getGrant(voterId);
        return grant != null && (countsCopies || grant.votingState() != VotingState.UNCONFIRMED_COPY);
    }

    @Override
    void countVotes() {
        boolean haveAllAnswered = context.doAllVotingPeersMatch(this::hasAnswered);
        if (!context.getMembership().isQuorum(voterId -> hasGranted(voterId, haveAllAnswered))) {
            return;
        }
        // Only those that answered count in the election. With one to spare, a slow disk cannot delay it.
        boolean hasSpareAnswer = context.doAllVotingPeersMatch(
                spareId -> context.isQuorumWithPeers(peerId -> peerId != spareId && hasAnswered(peerId)));
        if (hasSpareAnswer
                || context.doAllVotingPeersMatch(peerId -> hasAnswered(peerId) || context.isDisconnected(peerId))
                || getMillisSinceQuorum() >= context.getStaggerMillis(1) / 2) {
            context.becomeCandidate(this);
        }
    }
}
