package io.cinnabar.consensus;

import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.consensus.RaftMessage.LogSuffix;
import io.cinnabar.consensus.RaftMessage.VotePhase;
import io.cinnabar.consensus.RaftMessage.VoteResponse;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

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
        final BitSet voteIds = new BitSet();
        final BitSet confirmedVoteIds = new BitSet();
        final BitSet copyVoteIds = new BitSet();
        /** The silent peers that answered the pre-vote. */
        final BitSet expectedVoteIds = new BitSet();

        int silentCount;

        boolean isRefusedByVoter;
        boolean hasChangedEpoch;

        void addVote(int voterId, VotingState voterState) {
            voteIds.set(voterId);
            confirmedVoteIds.set(voterId, voterState == VotingState.CONFIRMED);
            copyVoteIds.set(voterId, voterState == VotingState.UNCONFIRMED_COPY);
        }
    }

    private final PreCandidate preVote;

    /** Entries of the more recent logs of refusing voters. This log must not change until the election has ended. */
    private final List<LogEntry> suffix = new ArrayList<>();

    private boolean isRetryScheduled;
    private boolean isInGracePeriod;

    Candidate(RaftContext context, PreCandidate preVote, long timeoutMillis) {
        super(context, VotePhase.VOTE, timeoutMillis);
        this.preVote = preVote;
    }

    @Override
    public Role getRole() {
        return Role.CANDIDATE;
    }

    void handleLogSuffix(LogSuffix message) {
        boolean isContinuation = suffix.isEmpty()
                ? context.log.contains(message.previousIndex(), message.previousTerm())
                : suffix.getLast().index() == message.previousIndex()
                        && suffix.getLast().term() == message.previousTerm();
        if (message.ballotId() == getBallotId() && isContinuation) {

            suffix.addAll(message.entries());
        }
    }

    /**
     * Ends the refusal of a voter that cannot win itself. This neither acknowledges nor commits the entries. A more recent
     * log holds every entry whose commit relies on this one, so a conflict discards none of those.
     */
    @Override
    void onTimeout() {
        LogTail log = context.log;
        // A later term can commit an entry that the voter lacks without reaching this log (Raft figure 8).
        boolean contradictsCommit = suffix.stream()
                .anyMatch(entry -> entry.index() == log.getCommitIndex() && !log.contains(entry.index(), entry.term()));
        if (!contradictsCommit) {
            log.merge(suffix);
        }
    }

    @Override
    boolean isInGracePeriod() {
        return isInGracePeriod;
    }

    @Override
    void countVotes() {
        Tally tally = new Tally();
        tally.isRefusedByVoter = context.forks.isOpposedByLaterHistory();
        tally.addVote(context.replicaId, context.guard.getVotingState());
        for (int peerId : context.listVotingPeerIds()) {
            VoteResponse preResponse = preVote.getResponse(peerId);
            VoteResponse response = getResponse(peerId);
            if (response == null || response.votingState() == VotingState.PROBING) {
                tally.silentCount++;
                tally.expectedVoteIds.set(peerId, preResponse != null);
                continue;
            }
            boolean isSameEpoch = preResponse != null && preResponse.restartEpoch() == response.restartEpoch();
            tally.hasChangedEpoch |= !isSameEpoch;
            if (!response.isGranted()) {
                tally.isRefusedByVoter |= response.votingState().isVoting();
            } else if (isSameEpoch) {
                tally.addVote(peerId, response.votingState());
            }
        }
        if (isElected(tally)) {
            becomeLeader();
        } else if (!isRetryScheduled && isLost(tally)) {
            isRetryScheduled = true;
            shortenTimeout(context.addJitter(context.getGraceMillis()));
        }
    }

    private boolean isElected(Tally tally) {
        isInGracePeriod = false;
        Membership membership = context.getMembership();
        if (membership.isQuorum(tally.confirmedVoteIds::get)) {
            return true;
        }
        if (tally.isRefusedByVoter || !membership.isQuorum(tally.voteIds::get)) {
            return false;
        }
        if (!membership.isQuorum(id -> tally.voteIds.get(id) && !tally.copyVoteIds.get(id))) {
            return tally.silentCount == 0 && !tally.hasChangedEpoch;
        }
        long waitedMillis = getMillisSinceQuorum();
        // A refusal needs a sync too, so a peer that answered the pre-vote gets twice the time that the majority took.
        long graceMillis = context.getGraceMillis()
                + 2L * context.getWitnessRoundTripMillis()
                + (tally.expectedVoteIds.isEmpty() ? 0 : getQuorumLatencyMillis());
        isInGracePeriod = tally.silentCount > 0 && waitedMillis < graceMillis;
        return !isInGracePeriod;
    }

    private boolean isLost(Tally tally) {
        BitSet usableIds = tally.isRefusedByVoter ? tally.confirmedVoteIds : tally.voteIds;
        return !context.getMembership().isQuorum(id -> usableIds.get(id) || tally.expectedVoteIds.get(id));
    }

    private void becomeLeader() {
        LogClock clock = new LogClock(context);
        long[] maxReadings = new long[ReplicaSet.ID_LIMIT];
        for (int peerId : context.listVotingPeerIds()) {
            VoteResponse response = getResponse(peerId);
            if (response != null) {
                observeWallClock(clock, maxReadings, peerId, response.wallMillis());
            }
        }
        observeWallClock(clock, maxReadings, context.replicaId, context.getWallMillis());
        clock.start(maxReadings);
        context.becomeLeader(clock);
    }

    /** A clock counts as ahead only if it was in both phases, so all that count were ahead at the same time. */
    private void observeWallClock(LogClock clock, long[] maxReadings, int replicaId, long wallMillis) {
        long extrapolatedMillis = preVote.extrapolateWallMillis(replicaId);
        clock.observeWallClock(replicaId, Math.min(wallMillis, extrapolatedMillis), 0);
        maxReadings[replicaId] = extrapolatedMillis == 0 ? 0 : Math.max(wallMillis, extrapolatedMillis);
    }
}
