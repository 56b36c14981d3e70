package io.cinnabar.consensus;

import io.cinnabar.consensus.RaftMessage.AppendRequest;
import io.cinnabar.consensus.RaftMessage.AppendResponse;
import io.cinnabar.storage.SkipPoint;

/** Accepts the leader's entries, and sends at most one cumulative response per flush. */
final class Follower implements RoleState {
    private final RaftContext context;
    private final LogTail log;
    private long campaignDeadlineMillis;

    private int leaderId = Raft.NO_REPLICA;
    private boolean isLeaderLive;
    private long leaderContactMillis;
    private long leaderBaseIndex;
    private SkipPoint leaderSkipPoint = SkipPoint.NONE;
    private long highestRound;

    /** The log equals the leader's through this index. */
    private long verifiedIndex;

    private boolean hasConflict;
    private boolean isRejecting;
    private long joinIncarnation;
    private long joinIndex;

    private boolean isResponseDue;
    private long reportedMatchIndex;
    private boolean hasReportedGap;
    private VotingState reportedVotingState = VotingState.PROBING;

    Follower(RaftContext context, long campaignDelayMillis) {
        this.context = context;
        log = context.log;
        campaignDeadlineMillis = context.getNowMillis() + campaignDelayMillis;
    }

    @Override
    public Role getRole() {
        return Role.FOLLOWER;
    }

    @Override
    public int getLeaderId() {
        return isLeaderLive ? leaderId : Raft.NO_REPLICA;
    }

    boolean hasHeardLeader() {
        return leaderId != Raft.NO_REPLICA;
    }

    void onLeaderContact(int senderId) {
        if (leaderId != Raft.NO_REPLICA && leaderId != senderId) {
            throw new IllegalStateException(
                    "replicas %d and %d both lead term=%d".formatted(leaderId, senderId, context.metadata.getTerm()));
        }
        leaderId = senderId;
        isLeaderLive = true;
        leaderContactMillis = context.getNowMillis();
        campaignDeadlineMillis = leaderContactMillis + context.getLeaderTimeoutMillis() + getStaggerMillis();
    }

    void onPeerDisconnected(int peerId) {
        if (peerId == getLeaderId()) {
            isLeaderLive = false;
            campaignDeadlineMillis = context.getNowMillis() + getStaggerMillis();
            context.voter.reconsiderPreVote();
        }
    }

    /** Orders the remaining replicas by their campaign rank, so that the first campaigns without delay. */
    private long getStaggerMillis() {
        int rank = context.getCampaignRank(context.replicaId);
        return context.getStaggerMillis(rank - (rank > context.getCampaignRank(leaderId) ? 2 : 1));
    }

    void postponeCampaign(long delayMillis) {
        campaignDeadlineMillis = Math.max(campaignDeadlineMillis, context.getNowMillis() + delayMillis);
    }

    void expediteCampaign(long delayMillis) {
        campaignDeadlineMillis = Math.min(campaignDeadlineMillis, context.getNowMillis() + delayMillis);
    }

    @Override
    public void tick() {
        if (isLeaderLive && context.getNowMillis() - leaderContactMillis >= context.getLeaderTimeoutMillis()) {
            isLeaderLive = false;
            context.voter.reconsiderPreVote();
        }
        if (isLeaderLive) {
            context.timeBound.renewIfDue(leaderId);
        }
    }

    /** The receiver rules of AppendEntries (Raft figure 2). */
    void handleAppendRequest(AppendRequest request) {
        long previousIndex = request.previousIndex();
        long endIndex = previousIndex + request.entries().size();
        if (contradictsCommittedEntry(request, endIndex)) {
            return;
        }
        context.observeLeaderCommitIndex(request.commitIndex());
        leaderBaseIndex = Math.max(leaderBaseIndex, request.baseIndex());
        if (request.joinIndex() != 0 && request.joinIncarnation() == context.guard.getIncarnation()) {
            joinIncarnation = request.joinIncarnation();
            joinIndex = request.joinIndex();
        }

        if (request.skipPoint().index() > leaderSkipPoint.index()) {
            leaderSkipPoint = request.skipPoint();
        }

        boolean isMatch = previousIndex < log.getBaseIndex()
                ? endIndex >= log.getBaseIndex()
                : log.contains(previousIndex, request.previousTerm());
        if (isMatch && !log.canMerge(request.entries())) {
            return; // Before cluster version 8, two histories can have the same index and term.
        }
        if (isMatch) {
            log.merge(request.entries());
            verifiedIndex = Math.max(verifiedIndex, endIndex);
        } else if (previousIndex > log.getCommitIndex() && previousIndex <= log.getLastIndex()) {
            hasConflict = true;
        }
        acceptSkipPoint();
        log.commitThrough(Math.min(request.commitIndex(), verifiedIndex));

        if (request.round() >= highestRound) {
            isResponseDue |= request.round() > highestRound || !isMatch;
            highestRound = request.round();
            isRejecting = !isMatch;
        }
    }

    /** Without this, a conflict above the point would make this follower resume below a leader's gap. */
    private void acceptSkipPoint() {
        if (log.holdsPoint(leaderSkipPoint)) {
            log.acceptSkipPoint(leaderSkipPoint);
            verifiedIndex = Math.max(verifiedIndex, leaderSkipPoint.index());
        }
    }

    /** A log that holds the point is kept, because it may be one of the majority on which the point relies. */
    boolean canSkip() {
        boolean isOutOfReach = isBehindLeaderTail() || (log.hasGap() && context.isCatchingUp());
        return isOutOfReach && !log.holdsPoint(leaderSkipPoint) && context.guard.maySkip();
    }

    boolean trySkip() {
        if (!canSkip()) {
            return false;
        }
        log.skip(leaderSkipPoint);
        verifiedIndex = leaderSkipPoint.index();
        hasConflict = false;
        reportResumeIndex();
        return true;
    }

    /**
     * Detects a deposed leader. Its term can still look current after a crash that preserved a checkpoint, but not the
     * term in which the checkpoint's entries were committed.
     */
    private boolean contradictsCommittedEntry(AppendRequest request, long endIndex) {
        long index = Math.min(endIndex, log.getCommitIndex());
        if (index < Math.max(request.previousIndex(), log.getBaseIndex())) {
            return false;
        }
        int offset = (int) (index - request.previousIndex() - 1);
        long term = offset < 0
                ? request.previousTerm()
                : request.entries().get(offset).term();
        return term != log.getTerm(index);
    }

    /** Tells the leader at the next flush where to continue, without waiting for its next heartbeat. */
    void reportResumeIndex() {
        isRejecting = true;
        isResponseDue = true;
    }

    private long getResumeIndex() {
        return hasConflict ? Math.max(log.getCommitIndex(), verifiedIndex) : log.getLastIndex();
    }

    boolean isBehindLeaderTail() {
        return getResumeIndex() < leaderBaseIndex;
    }

    @Override
    public void flush() {
        respondToLeader();
        if (context.getNowMillis() >= campaignDeadlineMillis && context.metadata.isDurable()) {
            context.startPreVote(false);
        }
    }

    private void respondToLeader() {
        RestartGuard guard = context.guard;
        // A commit index that the leader's log has not reached may be that of another history.
        if (joinIndex != 0
                && joinIncarnation == guard.getIncarnation()
                && log.getDurableCommitIndex() >= joinIndex
                && verifiedIndex >= log.getCommitIndex()) {
            guard.onCaughtUp();
        }
        long matchIndex = log.isSkipPending() ? 0 : Math.min(verifiedIndex, log.getSyncedIndex());
        VotingState votingState = guard.getVotingState();
        boolean hasNews = isResponseDue
                || log.hasGap() != hasReportedGap
                || matchIndex != reportedMatchIndex
                || votingState != reportedVotingState;
        if (!hasNews || leaderId == Raft.NO_REPLICA || !context.metadata.isDurable()) {
            return;
        }
        isResponseDue = false;
        reportedMatchIndex = matchIndex;
        reportedVotingState = votingState;
        hasReportedGap = log.hasGap();
        context.send(
                leaderId,
                new AppendResponse(
                        context.metadata.getTerm(),
                        guard.getIncarnation(),
                        highestRound,
                        matchIndex,
                        isRejecting ? getResumeIndex() : AppendResponse.NOT_REJECTED,
                        votingState,
                        log.hasGap(),
                        context.isCatchingUp(),
                        context.getWallMillis()));
    }
}
