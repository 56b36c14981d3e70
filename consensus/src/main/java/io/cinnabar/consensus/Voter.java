package io.cinnabar.consensus;

import io.cinnabar.consensus.RaftMessage.VotePhase;
import io.cinnabar.consensus.RaftMessage.VoteRequest;
import io.cinnabar.consensus.RaftMessage.VoteResponse;
import org.jspecify.annotations.Nullable;

/** Answers vote and pre-vote requests in every role, and keeps campaigns from colliding. */
final class Voter {
    private final RaftContext context;

    /** Until then, the candidate that has this replica's vote is treated like a live leader. */
    private long voteProtectedUntilMillis;

    private long nextYieldMillis;

    private @Nullable RefusedPreVote refusedPreVote;

    private record RefusedPreVote(int from, VoteRequest request, long millis) {}

    Voter(RaftContext context) {
        this.context = context;
    }

    void handleVoteRequest(int from, VoteRequest request) {
        VotingState votingState = context.guard.getVotingState();
        boolean isGranted =
                request.term() == context.metadata.getTerm() && votingState.isVoting() && decideVote(from, request);
        context.send(
                from,
                new VoteResponse(
                        context.metadata.getTerm(),
                        request.ballotId(),
                        isGranted,
                        votingState,
                        context.guard.getRestartEpoch(),
                        context.getWallMillis()));
    }

    /** Answers a pre-vote again that came just before this replica lost the leader too, instead of at its next retry. */
    void reconsiderPreVote() {
        RefusedPreVote refused = refusedPreVote;
        refusedPreVote = null;
        if (refused != null && context.getNowMillis() - refused.millis() < context.settings.getRetryMillis()) {
            handleVoteRequest(refused.from(), refused.request());
        }
    }

    private boolean decideVote(int from, VoteRequest request) {
        boolean hasLeader =
                context.getRole().getLeaderId() != Raft.NO_REPLICA || context.getNowMillis() < voteProtectedUntilMillis;
        int recency = context.log.compareRecency(request.lastIndex(), request.lastTerm());
        if (recency > 0) {
            if (!hasLeader && context.getRole() instanceof Follower follower) {
                follower.expediteCampaign(context.getStaggerMillis(context.replicaId));
            }
            return false;
        }
        if (request.phase() == VotePhase.VOTE) {
            return castVote(from);
        }
        if (hasLeader && request.phase() == VotePhase.PRE_VOTE) {
            refusedPreVote = new RefusedPreVote(from, request, context.getNowMillis());
            return false;
        }
        yieldCampaign(recency < 0 || from < context.replicaId);
        return true;
    }

    private boolean castVote(int candidateId) {
        MetadataWriter metadata = context.metadata;
        if (metadata.getVotedFor() == Raft.NO_REPLICA && context.getRole().getLeaderId() == Raft.NO_REPLICA) {
            metadata.setTermAndVote(metadata.getTerm(), candidateId);
            voteProtectedUntilMillis = context.getNowMillis() + context.settings.graceMillis() / 2;
            context.becomeFollower();
        }
        return metadata.getVotedFor() == candidateId;
    }

    /** Lets a peer's campaign go first. The rate limit keeps a peer that cannot win from blocking all others. */
    private void yieldCampaign(boolean isPeerPreferred) {
        if (context.getNowMillis() < nextYieldMillis) {
            return;
        }
        long delayMillis = context.settings.graceMillis() + context.getStaggerMillis(context.replicaId);
        if (context.getRole() instanceof Follower follower) {
            follower.postponeCampaign(delayMillis);
        } else if (context.getRole() instanceof PreCandidate && isPeerPreferred) {
            context.becomeFollower(delayMillis);
        } else {
            return;
        }
        nextYieldMillis = context.getNowMillis() + delayMillis + context.settings.electionTimeoutMillis();
    }
}
