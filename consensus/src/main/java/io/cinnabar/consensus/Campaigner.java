package io.cinnabar.consensus;

import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.consensus.RaftMessage.VotePhase;
import io.cinnabar.consensus.RaftMessage.VoteRequest;
import io.cinnabar.consensus.RaftMessage.VoteResponse;
import org.jspecify.annotations.Nullable;

/** One phase of an election: asks every voter until it grants, and starts over with a pre-vote after a timeout. */
abstract sealed class Campaigner implements RoleState permits PreCandidate, Candidate {
    private static final long NEVER = Long.MAX_VALUE;

    final RaftContext context;
    private final VoteRequest request;
    private final long timeoutMillis;
    private final @Nullable VoteResponse[] responses = new VoteResponse[ReplicaSet.ID_LIMIT];
    private long deadlineMillis = NEVER;
    private long firstRequestMillis;
    private long resendMillis;
    private long quorumMillis = NEVER;

    Campaigner(RaftContext context, VotePhase phase, long timeoutMillis) {
        this.context = context;
        this.timeoutMillis = timeoutMillis;

        request = new VoteRequest(
                context.metadata.getTerm(),
                phase,
                context.createUniqueId(),
                context.log.getLastIndex(),
                context.log.getLastTerm(),
                context.log.getCommitIndex());
    }

    /** Moves to the next role if the responses suffice. */
    abstract void countVotes();

    /** Runs when this phase has timed out, before the next pre-vote. */
    abstract void onTimeout();

    /** Returns whether the votes suffice once the grace period is over, unless a silent peer refuses. */
    boolean isInGracePeriod() {
        return false;
    }

    final long getBallotId() {
        return request.ballotId();
    }

    final void handleVoteResponse(int from, VoteResponse response) {
        if (response.ballotId() == request.ballotId() && getGrant(from) == null) {
            responses[from] = response;
        }
    }

    final @Nullable VoteResponse getResponse(int peerId) {
        return responses[peerId];
    }

    final @Nullable VoteResponse getGrant(int peerId) {
        VoteResponse response = responses[peerId];
        return response != null && response.isGranted() ? response : null;
    }

    /** Returns the time since the first call, which the caller makes once it has a majority. */
    final long getMillisSinceQuorum() {
        quorumMillis = Math.min(quorumMillis, context.getNowMillis());
        return context.getNowMillis() - quorumMillis;
    }

    /** Returns how long the majority took to answer. Call it after {@link #getMillisSinceQuorum}. */
    final long getQuorumLatencyMillis() {
        return quorumMillis - firstRequestMillis;
    }

    final void shortenTimeout(long remainingMillis) {
        deadlineMillis = Math.min(deadlineMillis, context.getNowMillis() + remainingMillis);
    }

    @Override
    public final void tick() {
        if (context.getNowMillis() >= deadlineMillis && !isInGracePeriod()) {
            onTimeout();
            context.becomeFollower();
            context.startPreVote(false);
        }
    }

    @Override
    public final void flush() {
        if (!context.metadata.isDurable()) {
            return;
        }
        if (deadlineMillis == NEVER) {
            firstRequestMillis = context.getNowMillis();
            shortenTimeout(context.addJitter(timeoutMillis));
        }
        if (context.getNowMillis() >= resendMillis) {
            resendMillis = context.getNowMillis() + context.settings.getRetryMillis();
            for (int peerId : context.listVotingPeerIds()) {
                if (getGrant(peerId) == null) {
                    context.send(peerId, request);
                }
            }
        }
        countVotes();
    }
}
