package io.cinnabar.consensus;

import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.consensus.RaftMessage.LogSuffix;
import io.cinnabar.consensus.RaftMessage.VotePhase;
import io.cinnabar.consensus.RaftMessage.VoteRequest;
import io.cinnabar.consensus.RaftMessage.VoteResponse;
import io.cinnabar.storage.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers vote and pre-vote requests in every role, and keeps campaigns from colliding. */
final class Voter {
    private final RaftContext context;

    /** Until then, the candidate that has this replica's vote is treated like a live leader. */
    private long voteProtectedUntilMillis;

    /** The term of a vote that is not durable yet, or 0. The candidate's time starts when the vote is sent. */
    private long unsentVoteTerm;

    /** The last term in which each candidate was sent a {@link LogSuffix}, by id. */
    private final long[] suffixTerms = new long[ReplicaSet.ID_LIMIT];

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
                        context.guard.isProbingCopy() ? VotingState.PROBING : votingState,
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

    void onMetadataSynced() {
        if (isVoteUnsent() && context.metadata.isDurable()) {
            unsentVoteTerm = 0;
            voteProtectedUntilMillis = context.getNowMillis() + context.getGraceMillis() / 2;
            if (context.getRole() instanceof Follower follower && !follower.hasHeardLeader()) {
                follower.postponeCampaign(context.drawElectionTimeoutMillis());
            }
        }
    }

    private boolean isVoteUnsent() {
        return unsentVoteTerm != 0 && unsentVoteTerm == context.metadata.getTerm();
    }

    private boolean isElectionEnding() {
        return isVoteUnsent()
                || context.getNowMillis() < voteProtectedUntilMillis
                || (context.getRole() instanceof Campaigner campaigner && campaigner.isInGracePeriod());
    }

    private boolean decideVote(int from, VoteRequest request) {
        boolean isLeaderKnown = context.getRole().getLeaderId() != Raft.NO_REPLICA;
        boolean hasLeader = isLeaderKnown || isElectionEnding();
        boolean isOpenElection = request.phase() == VotePhase.VOTE && !isLeaderKnown;
        if (isOpenElection) {
            context.backoff.recordElection(request.term());
        }
        int recency = context.log.compareRecency(request.lastIndex(), request.lastTerm());
        if (recency > 0) {
            if (isOpenElection) {
                sendLogSuffix(from, request);
            }
            if (!hasLeader && context.getRole() instanceof Follower follower) {
                follower.expediteCampaign(context.getStaggerMillis(getOwnRank()));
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
        yieldCampaign(recency < 0 || context.getCampaignRank(from) < getOwnRank());
        return true;
    }

    private int getOwnRank() {
        return context.getCampaignRank(context.replicaId);
    }

    /** A refusal can defeat a majority, so it comes with what the candidate lacks. */
    private void sendLogSuffix(int candidateId, VoteRequest request) {
        LogTail log = context.log;
        // Logs that conflict may do so anywhere above the candidate's commit index.
        long sentIndex = log.contains(request.lastIndex(), request.lastTerm())
                ? request.lastIndex()
                : Math.max(request.commitIndex(), log.getBaseIndex());
        if (suffixTerms[candidateId] == request.term() || sentIndex > request.lastIndex()) {
            return;
        }
        suffixTerms[candidateId] = request.term();
        while (sentIndex < log.getLastIndex()
                && log.getByteCount(Math.min(request.lastIndex(), sentIndex), sentIndex)
                        < context.settings.maxInFlightBytes()) {
            List<LogEntry> entries = log.getEntries(sentIndex + 1, context.settings.maxMessageBytes());
            context.send(
                    candidateId,
                    new LogSuffix(request.term(), request.ballotId(), sentIndex, log.getTerm(sentIndex), entries));
            sentIndex += entries.size();
        }
    }

    private boolean castVote(int candidateId) {
        MetadataWriter metadata = context.metadata;
        if (metadata.getVotedFor() == Raft.NO_REPLICA && context.getRole().getLeaderId() == Raft.NO_REPLICA) {
            metadata.setTermAndVote(metadata.getTerm(), candidateId);
            unsentVoteTerm = metadata.getTerm();
            context.becomeFollower();
        }
        return metadata.getVotedFor() == candidateId;
    }

    /** Lets a peer's campaign go first. The rate limit keeps a peer that cannot win from blocking all others. */
    private void yieldCampaign(boolean isPeerPreferred) {
        if (context.getNowMillis() < nextYieldMillis) {
            return;
        }
        long delayMillis = context.backoff.scaleVoteMillis(
                        context.settings.graceMillis() + context.getLocalStaggerMillis(getOwnRank()))
                + context.getPhaseDelayMillis();
        if (context.getRole() instanceof Follower follower) {
            follower.postponeCampaign(delayMillis);
        } else if (context.getRole() instanceof PreCandidate preCandidate && isPeerPreferred) {
            // Otherwise pre-votes that are always interrupted would never back off to the round trip.
            preCandidate.onTimeout();
            context.becomeFollower(delayMillis);
        } else if (context.getRole() instanceof Candidate) {
            context.suspendCampaigns(delayMillis);
        } else {
            return;
        }
        nextYieldMillis = context.getNowMillis()
                + delayMillis
                + context.backoff.scalePreVoteMillis(context.settings.electionTimeoutMillis());
    }
}
