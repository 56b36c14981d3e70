package io.cinnabar.consensus;

import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.consensus.RaftMessage.AppendResponse;
import io.cinnabar.consensus.RaftMessage.ReadIndexRequest;
import io.cinnabar.consensus.RaftMessage.ReadIndexResponse;
import io.cinnabar.consensus.RaftMessage.TimeoutNow;
import io.cinnabar.protocol.admin.MembershipStatus.Phase;
import io.cinnabar.protocol.wire.Lineage.TermStart;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Appends and commits entries, confirms reads, and steps down without a quorum or commits. Only voting followers count. */
final class Leader implements RoleState {
    private static final int MAX_UNCONFIRMED_READS = 16_384;
    private static final byte[] EMPTY_PAYLOAD = {};

    /**
     * A request that the first round started after its arrival, or any later round, confirms.
     *
     * @param minLogTime the log time that the commit index must reach. Rounds also succeed while nothing commits, and a
     *     read must not miss an old command that can still commit, nor a past expiry.
     */
    private record UnconfirmedRead(int from, ReadIndexRequest request, long round, long minLogTime) {}

    private final RaftContext context;
    private final LogTail log;
    private final LogClock clock;
    private final MembershipChange change;

    private final List<FollowerProgress> followers = new ArrayList<>();
    private final ArrayDeque<UnconfirmedRead> unconfirmedReads = new ArrayDeque<>();
    private final long firstIndexOfTerm;

    private long round;
    private boolean isBroadcastDue = true;

    /** On a congested link responses keep arriving, but to ever older rounds. */
    private final QuorumTimer roundTimer;

    private final QuorumTimer commitTimer;
    private long previousProgress;

    private long broadcastMillis;
    private long appendMillis;
    private long previousTickLastIndex;
    private long diskReadyMillis;
    private long diskReadyIndex;
    private @Nullable FollowerProgress transferTarget;
    private long transferDeadlineMillis;
    private long nextHandOverMillis;

    Leader(RaftContext context, LogClock clock) {
        this.context = context;
        this.clock = clock;
        log = context.log;
        roundTimer = new QuorumTimer(context, 2);
        commitTimer = new QuorumTimer(context, 4);
        change = new MembershipChange(context, clock);
        // A stable membership is stamped only when it changes, which saves each election a metadata write.
        if (context.getMembership().getPhase() != Phase.STABLE) {
            change.stampMembership(context.getMembership().stamp(context.metadata.getTerm()));
        }
        updateFollowers();
        firstIndexOfTerm = append(
                EntryType.MEMBERSHIP,
                context.metadata.isLineageStored()
                        ? ControlPayloads.encodeMembership(
                                context.getMembership(),
                                TermStart.createId(
                                        context.createUniqueId(),
                                        context.guard.getVotingState() == VotingState.CONFIRMED))
                        : ControlPayloads.encodeMembership(context.getMembership()));
    }

    private void updateFollowers() {
        ReplicaSet members = context.getMembership().getMembers();
        followers.removeIf(follower -> !members.contains(follower.getReplicaId()));
        for (int peerId : context.getPeerIds()) {
            if (findFollower(peerId) == null) {
                followers.add(new FollowerProgress(context, peerId));
            }
        }
    }

    /** Puts the own membership above one that an earlier leader created and did not establish. */
    void supersedeMembership() {
        changeMembership(context.getMembership().stamp(context.metadata.getTerm()));
    }

    void changeMembership(Membership membership) {
        change.stampMembership(membership);
        updateFollowers();
        transferTarget = null;
        append(EntryType.TIME, EMPTY_PAYLOAD);
        isBroadcastDue = true;
    }

    MembershipChange getChange() {
        return change;
    }

    /** A leader is always a voter of its own membership, so one that leaves hands the joint membership over. */
    private void advanceChange() {
        if (transferTarget != null || !clock.isEstablished()) {
            return;
        }
        if (change.canAdvance()) {
            changeMembership(context.getMembership().advance());
        } else if (change.needsOtherLeader() && context.getNowMillis() >= nextHandOverMillis) {
            // A transfer that fails refuses proposals for one timeout.
            nextHandOverMillis = context.getNowMillis() + 4 * context.getLeaderTimeoutMillis();
            ReplicaSet targetVoters = context.getMembership().getTargetVoters();
            followers.stream()
                    .filter(follower -> targetVoters.contains(follower.getReplicaId()) && follower.canLead())
                    .max(Comparator.comparingLong(FollowerProgress::getGapFreeMatchIndex))
                    .ifPresent(follower -> startTransfer(follower.getReplicaId()));
        }
    }

    @Override
    public Role getRole() {
        return Role.LEADER;
    }

    @Override
    public int getLeaderId() {
        return context.replicaId;
    }

    long propose(EntryType type, byte[] payload) {
        return canPropose() ? append(type, payload) : Raft.REFUSED;
    }

    void expediteCommit(int peerId, long index) {
        FollowerProgress follower = findFollower(peerId);
        if (follower != null) {
            follower.expediteCommit(index);
        }
    }

    /**
     * A replica stores the commit of a term's first entry before it writes an entry that was proposed after that commit. So
     * no crash can make an acknowledged command look like an uncommitted one that another history may replace.
     */
    private boolean canPropose() {
        return (log.getCommitIndex() >= firstIndexOfTerm || !context.metadata.isLineageStored())
                && transferTarget == null
                && clock.isEstablished()
                && context.hasCapacityAfter(log.getDurableCommitIndex());
    }

    private long append(EntryType type, byte[] payload) {
        long index = log.getLastIndex() + 1;
        log.append(new LogEntry(index, context.metadata.getTerm(), clock.getLogTime(), type, payload));
        appendMillis = context.getNowMillis();
        return index;
    }

    void handleAppendResponse(int from, AppendResponse response) {
        FollowerProgress follower = findFollower(from);
        if (follower == null) {
            return;
        }
        if (!follower.isKnownIncarnation(response)) {
            if (!follower.isLaterIncarnation(response)) {
                return;
            }
            // A stale follower needs an entry that was created after its restart and is committed without it.
            long joinIndex = response.votingState() == VotingState.STALE
                    ? append(EntryType.INCARNATION, ControlPayloads.encodeIncarnation(from, response.incarnation()))
                    : log.getLastIndex();
            change.revokeConsent(from);
            follower.startIncarnation(response.incarnation(), joinIndex, ++round);
        }
        if (follower.update(response, round + 1)) {
            round++;
        }
        clock.observeWallClock(from, response.wallMillis(), response.round());
    }

    ClockState getClockState() {
        return clock.getState();
    }

    void handleClockResponse(int from, RaftMessage.ClockResponse response) {
        clock.handleResponse(from, response);
    }

    /** Queues a read (Raft dissertation section 6.4). A dropped request is retried by its sender. */
    void handleReadIndexRequest(int from, ReadIndexRequest request) {
        if (unconfirmedReads.size() < MAX_UNCONFIRMED_READS) {
            long minLogTime = clock.getLogTime() - context.settings.getMaxReadLagMillis();
            unconfirmedReads.add(new UnconfirmedRead(from, request, round + 1, minLogTime));
            isBroadcastDue = true;
        }
    }

    /** Stops accepting proposals until the target holds the whole log (Raft dissertation section 3.10). */
    boolean startTransfer(int targetId) {
        FollowerProgress target = findFollower(targetId);
        if (target == null || !target.canLead()) {
            return false;
        }
        transferTarget = target;
        transferDeadlineMillis = context.getNowMillis() + context.getLeaderTimeoutMillis();
        return true;
    }

    @Override
    public void onPeerConnected(int peerId) {
        FollowerProgress follower = findFollower(peerId);
        if (follower != null) {
            round++;
            follower.onConnected();
        }
    }

    @Override
    public void tick() {
        RaftSettings settings = context.settings;
        long previousLogTime = clock.getLogTime();
        clock.tick(round + 1);
        if (clock.getLogTime() - previousLogTime > settings.getMaxReadLagMillis()) {
            unconfirmedReads.clear(); // After a pause, their minLogTime may precede their arrival by any amount.
        }
        long nowMillis = context.getNowMillis();
        long quorumResponseMillis = getQuorumValue(nowMillis, FollowerProgress::getVotingResponseMillis);
        roundTimer.update(getQuorumValue(round, FollowerProgress::getVotingRound), round + 1);
        if (nowMillis - quorumResponseMillis >= roundTimer.getTimeoutMillis() || roundTimer.isExpired()) {
            context.becomeFollower();
            return;
        }
        if (checkCommitStall()) {
            context.resignLeadership();
            return;
        }
        if (nowMillis >= transferDeadlineMillis) {
            transferTarget = null;
        }
        transferIfDiskStalls();
        advanceChange();
        if (clock.isOwnClockUnstable()) {
            transferToCurrentFollower();
        }
        if (clock.pollHandOver()) {
            transferToRandomFollower();
        }
        // Under load the following entries have carried this commit by now, which saves a message to each follower.
        for (FollowerProgress follower : followers) {
            follower.awaitCommit(previousTickLastIndex);
        }
        previousTickLastIndex = log.getLastIndex();
        isBroadcastDue |= nowMillis - broadcastMillis >= settings.heartbeatMillis() || !clock.isEstablished();
        boolean isIdle =
                nowMillis - appendMillis >= settings.timeEntryMillis() && log.getCommitIndex() == log.getLastIndex();
        if (isIdle && canPropose()) {
            append(EntryType.TIME, EMPTY_PAYLOAD);
        }
    }

    /**
     * Returns whether nothing commits, no follower catches up, and the peers could commit without this leader, with the
     * help of those that it does not reach. Its followers would refuse every other candidate.
     */
    private boolean checkCommitStall() {
        long progress = log.getCommitIndex();

        for (FollowerProgress follower : followers) {
            progress += context.isVoter(follower.getReplicaId()) ? follower.measureCatchUp() : 0;
        }
        if (progress > previousProgress) {
            commitTimer.restartTimeout();
        }
        previousProgress = progress;
        commitTimer.update(log.getCommitIndex(), log.getLastIndex());
        return commitTimer.isExpired()
                && context.getMembership()
                        .isQuorum(id ->
                                id != context.replicaId && !getFollower(id).isLagging());
    }

    /** Hands over when the followers commit without this leader, whose disk has synced nothing for a long time. */
    private void transferIfDiskStalls() {
        if (log.getCommitIndex() <= log.getSyncedIndex() || log.getSyncedIndex() != diskReadyIndex) {
            diskReadyIndex = log.getSyncedIndex();
            diskReadyMillis = context.getNowMillis();
        } else if (context.getNowMillis() - diskReadyMillis >= 2L * context.settings.electionTimeoutMillis()) {
            transferToCurrentFollower();
        }
    }

    private void transferToCurrentFollower() {
        for (FollowerProgress follower : followers) {
            if (transferTarget == null && follower.getVotingMatchIndex() == log.getLastIndex()) {
                startTransfer(follower.getReplicaId());
            }
        }
    }

    /** A fixed order could alternate between two replicas that both lack a link. */
    private void transferToRandomFollower() {
        List<FollowerProgress> targets =
                followers.stream().filter(FollowerProgress::canLead).toList();
        if (transferTarget == null && !targets.isEmpty()) {
            startTransfer(targets.get(Math.floorMod(context.addJitter(1L << 20), targets.size()))
                    .getReplicaId());
        }
    }

    @Override
    public void flush() {
        // Only an entry of the current term commits by counting (Raft section 5.4.2).
        long quorumIndex = getQuorumValue(log.getSyncedIndex(), FollowerProgress::getVotingMatchIndex);
        if (quorumIndex >= firstIndexOfTerm) {
            log.commitThrough(quorumIndex);
            context.lineage.recordCommits(); // A hello with this term then precedes every read index.
        }
        advanceSkipPoint();
        // The election shows that this log has all that an earlier incarnation acknowledged, but not that it is stored.
        if (!log.hasGap() && log.getSyncedIndex() >= firstIndexOfTerm - 1) {
            context.guard.confirm();
        }
        if (isBroadcastDue) {
            isBroadcastDue = false;
            broadcastMillis = context.getNowMillis();
            round++;
            for (FollowerProgress follower : followers) {
                follower.requestHeartbeat();
            }
        }
        confirmReads();
        for (FollowerProgress follower : followers) {
            follower.flush(round);
        }
        completeTransfer();
    }

    /** Counts like the commit rule, but only replicas without a gap, so the point is always committed. */
    private void advanceSkipPoint() {
        long ownIndex = log.hasGap() ? 0 : log.getSyncedIndex();
        long gapFreeIndex = getQuorumValue(ownIndex, FollowerProgress::getGapFreeMatchIndex);
        if (gapFreeIndex >= firstIndexOfTerm) {
            log.advanceSkipPoint(gapFreeIndex);
            change.observeGapFreeIndex(gapFreeIndex);
        }
    }

    private void confirmReads() {
        if (unconfirmedReads.isEmpty() || !clock.isEstablished() || log.getCommitIndex() < firstIndexOfTerm) {
            return;
        }
        long confirmedRound = getQuorumValue(round, FollowerProgress::getVotingRound);
        long commitLogTime = log.getLogTime(log.getCommitIndex());
        while (!unconfirmedReads.isEmpty()
                && unconfirmedReads.getFirst().round() <= confirmedRound
                && unconfirmedReads.getFirst().minLogTime() <= commitLogTime) {
            UnconfirmedRead read = unconfirmedReads.removeFirst();
            ReadIndexResponse response = new ReadIndexResponse(
                    context.metadata.getTerm(),
                    read.request().incarnation(),
                    read.request().sequence(),
                    log.getCommitIndex());
            if (read.from() == context.replicaId) {
                context.reads.handleResponse(response);
            } else {
                expediteCommit(read.from(), response.index());
                context.send(read.from(), response);
            }
        }
    }

    /** Steps down together with the request, since a further heartbeat would end the target's pre-vote. */
    private void completeTransfer() {
        if (transferTarget != null
                && transferTarget.getVotingMatchIndex() == log.getLastIndex()
                && log.getCommitIndex() == log.getLastIndex()) {
            context.send(transferTarget.getReplicaId(), new TimeoutNow(context.metadata.getTerm()));
            context.becomeFollower();
        }
    }

    private long getQuorumValue(long ownValue, ToLongFunction<FollowerProgress> followerValue) {
        return context.getMembership()
                .getQuorumValue(id -> id == context.replicaId ? ownValue : followerValue.applyAsLong(getFollower(id)));
    }

    /** Returns the index through which no follower needs the tail. */
    long getUnneededIndex() {
        long index = Long.MAX_VALUE;
        for (FollowerProgress follower : followers) {
            index = Math.min(index, follower.getUnneededIndex());
        }
        return index;
    }

    List<FollowerStatus> getFollowerStatuses() {
        return followers.stream().map(FollowerProgress::getStatus).toList();
    }

    private FollowerProgress getFollower(int peerId) {
        return Objects.requireNonNull(findFollower(peerId));
    }

    /** Returns null unless {@code peerId} is another member. */
    private @Nullable FollowerProgress findFollower(int peerId) {
        for (FollowerProgress follower : followers) {
            if (follower.getReplicaId() == peerId) {
                return follower;
            }
        }
        return null;
    }
}
