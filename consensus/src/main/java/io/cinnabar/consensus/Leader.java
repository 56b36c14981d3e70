package io.cinnabar.consensus;

import io.cinnabar.consensus.RaftMessage.AppendResponse;
import io.cinnabar.consensus.RaftMessage.ReadIndexRequest;
import io.cinnabar.consensus.RaftMessage.ReadIndexResponse;
import io.cinnabar.consensus.RaftMessage.TimeoutNow;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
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
    private final FollowerProgress[] followers;
    private final long[] quorumValues;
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

    Leader(RaftContext context, LogClock clock) {
        this.context = context;
        this.clock = clock;
        log = context.log;
        roundTimer = new QuorumTimer(context, 2);
        commitTimer = new QuorumTimer(context, 4);
        quorumValues = new long[context.replicaCount];
        followers = new FollowerProgress[context.peerIds.length];
        for (int offset = 0; offset < followers.length; offset++) {
            followers[offset] = new FollowerProgress(context, context.peerIds[offset]);
        }
        firstIndexOfTerm = append(EntryType.MEMBERSHIP, ControlPayloads.encodeMembership(context.replicaCount));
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
        getFollower(peerId).expediteCommit(index);
    }

    private boolean canPropose() {
        return transferTarget == null && clock.isEstablished() && context.hasCapacityAfter(log.getDurableCommitIndex());
    }

    private long append(EntryType type, byte[] payload) {
        long index = log.getLastIndex() + 1;
        log.append(new LogEntry(index, context.metadata.getTerm(), clock.getLogTime(), type, payload));
        appendMillis = context.getNowMillis();
        return index;
    }

    void handleAppendResponse(int from, AppendResponse response) {
        FollowerProgress follower = getFollower(from);
        if (!follower.isKnownIncarnation(response)) {
            if (!follower.isLaterIncarnation(response)) {
                return;
            }
            // A stale follower needs an entry that was created after its restart and is committed without it.
            long joinIndex = response.votingState() == VotingState.STALE
                    ? append(EntryType.INCARNATION, ControlPayloads.encodeIncarnation(from, response.incarnation()))
                    : log.getLastIndex();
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
        if (targetId == context.replicaId || !getFollower(targetId).canLead()) {
            return false;
        }
        transferTarget = getFollower(targetId);
        transferDeadlineMillis = context.getNowMillis() + context.getLeaderTimeoutMillis();
        return true;
    }

    @Override
    public void onPeerConnected(int peerId) {
        round++;
        getFollower(peerId).onConnected();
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
        if (clock.isOwnClockUnstable()) {
            transferToCurrentFollower();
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
        int usablePeerCount = 0;
        for (FollowerProgress follower : followers) {
            progress += follower.measureCatchUp();
            usablePeerCount += follower.isLagging() ? 0 : 1;
        }
        if (progress > previousProgress) {
            commitTimer.restartTimeout();
        }
        previousProgress = progress;
        commitTimer.update(log.getCommitIndex(), log.getLastIndex());
        return commitTimer.isExpired() && usablePeerCount >= context.quorumSize;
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

    @Override
    public void flush() {
        // Only an entry of the current term commits by counting (Raft section 5.4.2).
        long quorumIndex = getQuorumValue(log.getSyncedIndex(), FollowerProgress::getVotingMatchIndex);
        if (quorumIndex >= firstIndexOfTerm) {
            log.commitThrough(quorumIndex);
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
        for (int offset = 0; offset < followers.length; offset++) {
            quorumValues[offset] = followerValue.applyAsLong(followers[offset]);
        }
        quorumValues[followers.length] = ownValue;
        return context.getQuorumValue(quorumValues);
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
        return Arrays.stream(followers).map(FollowerProgress::getStatus).toList();
    }

    private FollowerProgress getFollower(int peerId) {
        context.requirePeer(peerId);
        return followers[peerId < context.replicaId ? peerId - 1 : peerId - 2];
    }
}
