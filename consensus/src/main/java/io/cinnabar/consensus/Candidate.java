package io.cinnabar.consensus;

import io.cinnabar.consensus.RaftMessage.VotePhase;
import io.cinnabar.consensus.RaftMessage.VoteResponse;

/**
 * Collects votes (Raft section 5.2), under three more rules for disks that may have been rolled back.
 *
 * <ul>
 *   <li>A vote counts only if the voter's restart epoch is that of its pre-vote. Otherwise the voter may know of a
 *       restart that has erased another vote of the same quorum.
 *   <li>If the majority depends on an {@link VotingState#UNCONFIRMED} replica, no reachable voter may refuse: it may
 *       hold an entry, or have seen a vote, that the unconfirmed replica has lost.
 *   <li>If it depends on an {@link VotingState#UNCONFIRMED_COPY}, every replica must answer, with an unchanged epoch.
 * </ul>
 */
final class Candidate extends Campaigner {
    private static final class Tally {
        int voteCount;
        int confirmedVoteCount;
        int copyVoteCount;
        int silentCount;
        /** The silent peers that answered the pre-vote. */
        int expectedVoteCount;

        boolean isRefusedByVoter;
        boolean hasChangedEpoch;

        void addVote(VotingState voterState) {
            voteCount++;
            confirmedVoteCount += voterState == VotingState.CONFIRMED ? 1 : 0;
            copyVoteCount += voterState == VotingState.UNCONFIRMED_COPY ? 1 : 0;
        }
    }

    private final PreCandidate preVote;
    private boolean isRetryScheduled;

    Candidate(RaftContext context, PreCandidate preVote, long timeoutMillis) {
        super(context, VotePhase.VOTE, timeoutMillis);
        this.preVote = preVote;
    }

    @Override
    public Role getRole() {
        return Role.CANDIDATE;
    }

    @Override
    void countVotes() {
        Tally tally = new Tally();
        tally.addVote(context.guard.getVotingState());
        for (int peerId : context.peerIds) {
            VoteResponse preResponse = preVote.getResponse(peerId);
            VoteResponse response = getResponse(peerId);
            if (response == null || response.votingState() == VotingState.PROBING) {
                tally.silentCount++;
                tally.expectedVoteCount += preResponse != null ? 1 : 0;
                continue;
            }
            boolean isSameEpoch = preResponse != null && preResponse.restartEpoch() == response.restartEpoch();
            tally.hasChangedEpoch |= !isSameEpoch;
            if (!response.isGranted()) {
                tally.isRefusedByVoter |= response.votingState().isVoting();
            } else if (isSameEpoch) {
                tally.addVote(response.votingState());
            }
        }
        if (isElected(tally)) {
            becomeLeader();
        } else if (!isRetryScheduled && isLost(tally)) {
            isRetryScheduled = true;
            shortenTimeout(context.addJitter(context.settings.graceMillis()));
        }
    }

    private boolean isElected(Tally tally) {
        if (tally.confirmedVoteCount >= context.quorumSize) {
            return true;
        }
        if (tally.isRefusedByVoter || tally.voteCount < context.quorumSize) {
            return false;
        }
        if (tally.voteCount - tally.copyVoteCount < context.quorumSize) {
            return tally.silentCount == 0 && !tally.hasChangedEpoch;
        }
        return tally.silentCount == 0 || getMillisSinceQuorum() >= context.settings.graceMillis();
    }

    private boolean isLost(Tally tally) {
        int usableVoteCount = tally.isRefusedByVoter ? tally.confirmedVoteCount : tally.voteCount;
        return usableVoteCount + tally.expectedVoteCount < context.quorumSize;
    }

    private void becomeLeader() {
        LogClock clock = new LogClock(context);
        for (int peerId : context.peerIds) {
            VoteResponse response = getResponse(peerId);
            if (response != null) {
                observeWallClock(clock, peerId, response.wallMillis());
            }
        }
        observeWallClock(clock, context.replicaId, context.getWallMillis());
        clock.start();
        context.becomeLeader(clock);
    }

    /** A clock counts as ahead only if it was in both phases, so all that count were ahead at the same time. */
    private void observeWallClock(LogClock clock, int replicaId, long wallMillis) {
        clock.observeWallClock(replicaId, Math.min(wallMillis, preVote.extrapolateWallMillis(replicaId)), 0);
    }
}
