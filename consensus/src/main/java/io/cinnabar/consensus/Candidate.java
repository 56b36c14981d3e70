package io.cinnabar.consensus;

import io.cinnabar.consensus.RaftMessage.VotePhase;
import io.cinnabar.consensus.RaftMessage.VoteResponse;

/**
 * Collects votes (Raft section 5.2), under two more rules for disks that were rolled back unnoticed.
 *
 * <ul>
 *   <li>A vote counts only if the voter's restart epoch is that of its pre-vote. Otherwise the voter may know of a
 *       restart that has erased another vote of the same quorum.
 *   <li>If the majority depends on an {@link VotingState#UNCONFIRMED} replica, no reachable voter may refuse: it may
 *       hold an entry, or have seen a vote, that the unconfirmed replica has lost.
 * </ul>
 */
final class Candidate extends Campaigner {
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
        int voteCount = 1;
        int confirmedVoteCount = context.guard.getVotingState() == VotingState.CONFIRMED ? 1 : 0;
        int decidedCount = 1;
        int refusalCount = 0;
        int possibleVoteCount = 1;
        for (int peerId : context.peerIds) {
            VoteResponse preGrant = preVote.getGrant(peerId);
            VoteResponse response = getResponse(peerId);
            if (response == null || response.votingState() == VotingState.PROBING) {
                possibleVoteCount += preGrant != null ? 1 : 0;
                continue;
            }
            decidedCount++;
            if (!response.isGranted()) {
                refusalCount += response.votingState().isVoting() ? 1 : 0;
            } else if (preGrant != null && preGrant.restartEpoch() == response.restartEpoch()) {
                voteCount++;
                possibleVoteCount++;
                confirmedVoteCount += response.votingState() == VotingState.CONFIRMED ? 1 : 0;
            }
        }

        boolean isUnopposed = voteCount >= context.quorumSize
                && refusalCount == 0
                && (decidedCount == context.replicaCount || getMillisSinceQuorum() >= context.settings.graceMillis());
        if (confirmedVoteCount >= context.quorumSize || isUnopposed) {
            becomeLeader();
        } else if (!isRetryScheduled
                && (possibleVoteCount < context.quorumSize || (refusalCount > 0 && possibleVoteCount == voteCount))) {
            isRetryScheduled = true;
            shortenTimeout(context.addJitter(context.settings.graceMillis()));
        }
    }

    private void becomeLeader() {
        LogClock clock = new LogClock(context);
        for (int peerId : context.peerIds) {
            VoteResponse response = getResponse(peerId);
            if (response != null) {
                clock.observeWallClock(peerId, response.wallMillis());
            }
        }
        clock.start();
        context.becomeLeader(clock);
    }
}
