package io.cinnabar.consensus;

import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state that all roles share, and the transitions between them:
 *
 * <pre>
 * Follower     -> PreCandidate  the leader timed out, disconnected or sent TimeoutNow
 * PreCandidate -> Candidate     a majority granted the pre-vote
 * Candidate    -> Leader        the votes suffice; PreCandidate after a timeout
 * any          -> Follower      a higher term, a leader, a lost quorum, stalled commits, or a stale disk
 * Campaigner   -> Follower      a newer membership
 * </pre>
 */
final class RaftContext {
    private static final Logger LOGGER = LoggerFactory.getLogger(Raft.class);
    private static final int MAX_DEFERRED_MESSAGES = 256;
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** A fifth of an interval: twice the most by which Linux slews the monotonic clock. */
    private static final int CLOCK_ERROR_DIVISOR = 5;

    /** Limits that allowance, so that it hides little of an outage. */
    private static final long MAX_CLOCK_ERROR_MILLIS = 200;

    /** A follower waits for a distant leader at least this many round trips, which covers a retransmission. */
    private static final int LEADER_ROUND_TRIP_COUNT = 5;

    /** The window grows by the configured one for each such round trip. */
    private static final int WINDOW_ROUND_TRIP_MILLIS = 10;

    /** Keeps a window below the queue of a connection. */
    private static final int MAX_WINDOW_FACTOR = 3;

    private record DeferredMessage(int to, RaftMessage message) {}

    final RaftSettings settings;
    final int replicaId;

    final MetadataWriter metadata;
    final LogTail log;
    final LineageTracker lineage;
    final ForkMonitor forks;
    final RestartGuard guard;
    final PendingReads reads;
    final Voter voter;
    final LogTimeBound timeBound;
    final ElectionBackoff backoff = new ElectionBackoff();

    private final RaftOutput output;
    private final SplittableRandom random;
    private final ArrayDeque<DeferredMessage> deferredMessages = new ArrayDeque<>();
    private final long[] drainDeadlinesMillis = new long[ReplicaSet.ID_LIMIT];

    /** By peer id, whether it has ever connected to this process or sent it a message. */
    private final boolean[] hasContact = new boolean[ReplicaSet.ID_LIMIT];

    /** The other members, voters or not. */
    private int[] peerIds;

    private List<Integer> campaignOrder;

    private int roundTripMillis;
    private int witnessRoundTripMillis;
    private RoleState role;
    private boolean hasTicked;
    private long monotonicNanos;
    private long timerNanos;
    private long wallMillis;
    private long lastUniqueId;
    private long leaderCommitIndex;
    private long earliestCampaignMillis;
    private long previousSyncedIndex;
    private long syncProgressMillis;
    private boolean isCatchingUp;
    private boolean isStateMissing;
    private boolean isFitToVote = true;

    /** The log time of the last entry, and the first tick at which the log ended with that time. */
    private long lastEntryLogTime;

    private long lastEntryNanos;

    /** How far log time had passed the last entry's at that tick, as after a pause or during a catch-up. */
    private long lastEntryDelayMillis;

    RaftContext(
            RaftSettings settings,
            int replicaId,
            int replicaCount,
            long incarnation,
            RestartState restartState,
            RaftOutput output,
            long seed) {
        if (replicaCount % 2 == 0 || replicaId < 1 || replicaId > ReplicaSet.MAX_ID) {
            throw new IllegalArgumentException("expected an odd replicaCount=%d and 1 <= replicaId=%d <= %d"
                    .formatted(replicaCount, replicaId, ReplicaSet.MAX_ID));
        }
        this.settings = settings;
        this.replicaId = replicaId;
        this.output = output;

        random = new SplittableRandom(seed);
        // Mixed, so that the id ranges of two starts do not overlap even if their incarnations are consecutive.
        lastUniqueId = new SplittableRandom(incarnation).nextLong();
        log = new LogTail(restartState, output);
        RaftMetadata stored = RaftMetadata.decode(restartState.metadata(), replicaCount);
        metadata = new MetadataWriter(stored, output);
        lineage = new LineageTracker(log, stored.lineage, stored.isLineagePinned);
        peerIds = getMembership().getMembers().without(replicaId).toArray();
        campaignOrder = getMembership().getVoters().toList();
        if (log.getLastTerm() > metadata.getTerm()) {
            // A checkpoint can reach the disk before its term does.
            metadata.setTermAndVote(log.getLastTerm(), Raft.NO_REPLICA);
        }
        forks = new ForkMonitor(this, restartState);
        guard = new RestartGuard(this, restartState);
        reads = new PendingReads(this, output);
        voter = new Voter(this);
        timeBound = new LogTimeBound(this, incarnation);
        role = new Follower(
                this, isAlone() ? 0 : 2L * settings.heartbeatMillis() + getStaggerMillis(getCampaignRank(replicaId)));
    }

    Membership getMembership() {
        return metadata.getMembership();
    }

    /** Takes effect at once, and is durable before any later message or log write. */
    void setMembership(Membership membership) {
        Membership previous = getMembership();
        LOGGER.info("replicaId={} has membership={}", replicaId, membership);
        metadata.setMembership(membership);
        peerIds = membership.getMembers().without(replicaId).toArray();
        if (!membership.getVoters().equals(previous.getVoters())) {
            campaignOrder = membership.getVoters().toList();
        }
    }

    /** The caller must not modify the result. */
    int[] getPeerIds() {
        return peerIds;
    }

    int[] listVotingPeerIds() {
        return getMembership().getVoters().without(replicaId).toArray();
    }

    boolean isVoter(int memberId) {
        return getMembership().getVoters().contains(memberId);
    }

    boolean isAlone() {
        return peerIds.length == 0;
    }

    /** Returns whether this replica and the peers that pass {@code isCounted} are a quorum. */
    boolean isQuorumWithPeers(IntPredicate isCounted) {
        return getMembership().isQuorum(id -> id == replicaId || isCounted.test(id));
    }

    boolean doAllVotingPeersMatch(IntPredicate condition) {
        return getMembership().getVoters().count(id -> id != replicaId && !condition.test(id)) == 0;
    }

    /** Returns the replicas whose wall clocks decide log time. New voters do so only once they alone are a quorum. */
    ReplicaSet getClockVoters() {
        return getMembership().getCurrentVoters();
    }

    void advanceTime(long nowNanos, long newWallMillis) {
        if (hasTicked) {
            // A pause of this process is no evidence against its peers, so it counts only in part toward timeouts.
            long maxStepNanos = settings.electionTimeoutMillis() * NANOS_PER_MILLI / 5;
            timerNanos += Math.clamp(nowNanos - monotonicNanos, 0, maxStepNanos);
            timeBound.observeWallAdvance(newWallMillis - wallMillis - (nowNanos - monotonicNanos) / NANOS_PER_MILLI);
        }
        if (!hasTicked || lastEntryLogTime != log.getLastLogTime()) {
            lastEntryDelayMillis = hasTicked ? computeEntryDelayMillis(nowNanos) : 0;
            lastEntryLogTime = log.getLastLogTime();
            lastEntryNanos = nowNanos;
        }
        if (log.getSyncedIndex() == log.getLastIndex() || log.getSyncedIndex() != previousSyncedIndex) {
            previousSyncedIndex = log.getSyncedIndex();
            syncProgressMillis = getNowMillis();
        }
        hasTicked = true;
        monotonicNanos = nowNanos;
        wallMillis = newWallMillis;
    }

    /** Each interval between arrivals counts short, so the error of a fast clock does not add up over many entries. */
    private long computeEntryDelayMillis(long nowNanos) {
        long advanceMillis = log.getLastLogTime() - lastEntryLogTime;
        long intervalMillis = (nowNanos - lastEntryNanos) / NANOS_PER_MILLI;
        long errorMillis = Math.min(Math.ceilDiv(intervalMillis, CLOCK_ERROR_DIVISOR), MAX_CLOCK_ERROR_MILLIS);
        return advanceMillis < 0 ? 0 : Math.max(0, lastEntryDelayMillis + intervalMillis - errorMillis - advanceMillis);
    }

    /** Returns the clock of all timeouts, which starts at 0. */
    long getNowMillis() {
        return timerNanos / NANOS_PER_MILLI;
    }

    long getMonotonicNanos() {
        return monotonicNanos;
    }

    long getWallMillis() {
        return wallMillis;
    }

    /** Returns a log time that has certainly been reached, without any wall clock. */
    long getExtrapolatedLogTime() {
        return Math.max(
                log.getLastLogTime(),
                lastEntryLogTime + lastEntryDelayMillis + (monotonicNanos - lastEntryNanos) / NANOS_PER_MILLI);
    }

    /** Returns an id that no other call returns, in this or any other incarnation. */
    long createUniqueId() {
        return ++lastUniqueId;
    }

    /** Returns a duration from {@code millis} to 1.25 times as much. */
    long addJitter(long millis) {
        return millis + random.nextLong(millis / 4 + 1);
    }

    /** Returns the delay that keeps the campaign with this {@code rank} apart from the others. */
    long getStaggerMillis(int rank) {
        return getLocalStaggerMillis(rank) + (long) rank * roundTripMillis / 2;
    }

    long getLocalStaggerMillis(int rank) {
        return (long) rank * settings.heartbeatMillis() / 5;
    }

    /** Returns the unacknowledged bytes for each follower. A distant one needs more to keep the log's rate. */
    long getWindowBytes() {
        long localBytes = settings.maxInFlightBytes();
        long distantBytes = localBytes + localBytes * roundTripMillis / WINDOW_ROUND_TRIP_MILLIS;
        return Math.min(distantBytes, MAX_WINDOW_FACTOR * localBytes);
    }

    long getLeaderTimeoutMillis() {
        return Math.max(settings.electionTimeoutMillis(), (long) LEADER_ROUND_TRIP_COUNT * roundTripMillis);
    }

    /** Returns what distance adds to one phase of an election. The backoff adapts to it too, so it must not multiply it. */
    long getPhaseDelayMillis() {
        return 2L * roundTripMillis;
    }

    /** Counts from 1. A replica that is no voter comes last. */
    int getCampaignRank(int memberId) {
        int index = campaignOrder.indexOf(memberId);
        return 1 + (index >= 0 ? index : campaignOrder.size());
    }

    void setCampaignOrder(List<Integer> replicaIds) {
        campaignOrder = List.copyOf(replicaIds);
    }

    void setRoundTrips(int newRoundTripMillis, int newWitnessRoundTripMillis) {
        roundTripMillis = newRoundTripMillis;
        witnessRoundTripMillis = newWitnessRoundTripMillis;
    }

    /** Returns the round trip to the furthest replica that may know what a near majority has lost. */
    int getWitnessRoundTripMillis() {
        return witnessRoundTripMillis;
    }

    boolean hasCapacityAfter(long index) {
        return log.getByteCount(index, log.getLastIndex()) < settings.maxPendingBytes();
    }

    void requirePeer(int peerId) {
        if (peerId < 1 || peerId > ReplicaSet.MAX_ID || peerId == replicaId) {
            throw new IllegalArgumentException("peerId=%d is no peer of replicaId=%d".formatted(peerId, replicaId));
        }
    }

    /** Sends {@code message} once the term, the vote and the disk state that it may reveal are durable. */
    void send(int to, RaftMessage message) {
        if (metadata.isDurable()) {
            output.send(to, message);
            return;
        }
        if (deferredMessages.size() == MAX_DEFERRED_MESSAGES) {
            deferredMessages.removeFirst();
        }
        deferredMessages.add(new DeferredMessage(to, message));
    }

    void sendDeferredMessages() {
        while (metadata.isDurable() && !deferredMessages.isEmpty()) {
            DeferredMessage deferred = deferredMessages.removeFirst();
            output.send(deferred.to(), deferred.message());
        }
    }

    /** Messages that arrive just after a disconnect were sent before it, so they do not show that the peer is live. */
    void setConnected(int peerId, boolean isConnected) {
        hasContact[peerId] |= isConnected;
        drainDeadlinesMillis[peerId] = isConnected ? 0 : getNowMillis() + settings.heartbeatMillis();
    }

    boolean isDisconnected(int peerId) {
        return drainDeadlinesMillis[peerId] != 0;
    }

    void recordContact(int peerId) {
        hasContact[peerId] = true;
    }

    /** Is false also for a peer that has been down since this process started. */
    boolean isKnownConnected(int peerId) {
        return hasContact[peerId] && !isDisconnected(peerId);
    }

    long getLeaderCommitIndex() {
        return leaderCommitIndex;
    }

    void observeLeaderCommitIndex(long index) {
        leaderCommitIndex = Math.max(leaderCommitIndex, index);
    }

    boolean isCatchingUp() {
        return isCatchingUp;
    }

    void setCatchingUp(boolean newValue) {
        if (isCatchingUp == newValue) {
            return;
        }
        isCatchingUp = newValue;
        if (role instanceof Follower follower) {
            follower.reportResumeIndex();
        } else if (role instanceof Campaigner) {
            becomeFollower();
        }
    }

    boolean isStateMissing() {
        return isStateMissing;
    }

    void setStateMissing(boolean newValue) {
        isStateMissing = newValue;
    }

    boolean isFitToVote() {
        return isFitToVote;
    }

    void setFitToVote(boolean newValue) {
        isFitToVote = newValue;
    }

    RoleState getRole() {
        return role;
    }

    void becomeFollower() {
        becomeFollower(drawElectionTimeoutMillis());
    }

    /** Outlasts a candidate's vote and grace period. */
    long drawElectionTimeoutMillis() {
        return addJitter(backoff.scaleVoteMillis(settings.electionTimeoutMillis())
                + 2 * getPhaseDelayMillis()
                + 2L * witnessRoundTripMillis);
    }

    long getGraceMillis() {
        return backoff.scaleMillis(settings.graceMillis()) + getPhaseDelayMillis();
    }

    /** Steps down, and leaves the next elections to the peers, which this replica's log could otherwise win again. */
    void resignLeadership() {
        suspendCampaigns(3 * drawElectionTimeoutMillis());
        becomeFollower();
    }

    /** Starts no pre-vote for {@code durationMillis}, or until a leader is known. */
    void suspendCampaigns(long durationMillis) {
        earliestCampaignMillis = getNowMillis() + durationMillis;
    }

    void becomeFollower(long campaignDelayMillis) {
        if (role instanceof Leader) {
            LOGGER.info("replicaId={} is no longer the leader, term={}", replicaId, metadata.getTerm());
        }
        role = new Follower(this, campaignDelayMillis);
    }

    /** Returns the follower role after a message from the leader of the current term. */
    Follower followLeader(int leaderId) {
        if (role instanceof Leader) {
            throw new IllegalStateException(
                    "replicas %d and %d both lead term=%d".formatted(replicaId, leaderId, metadata.getTerm()));
        }
        Follower follower = role instanceof Follower current ? current : new Follower(this, 0);
        role = follower;
        earliestCampaignMillis = 0;
        follower.onLeaderContact(leaderId);
        if (getNowMillis() < drainDeadlinesMillis[leaderId]) {
            follower.onPeerDisconnected(leaderId);
        }
        return follower;
    }

    /** Starts a pre-vote (Raft dissertation section 9.6), unless this replica may not lead. */
    void startPreVote(boolean isTransfer) {
        if (isVoter(replicaId)
                && guard.getVotingState().isVoting()
                && !guard.needsLeaderWithData()
                && !isCatchingUp
                && !isLogStalled()
                && getNowMillis() >= earliestCampaignMillis) {
            role = new PreCandidate(this, isTransfer);
        }
    }

    /** Returns whether entries have waited for two election timeouts, in which no sync has ended. */
    boolean isLogStalled() {
        return getNowMillis() - syncProgressMillis >= 2L * settings.electionTimeoutMillis();
    }

    void becomeCandidate(PreCandidate preVote) {
        metadata.setTermAndVote(metadata.getTerm() + 1, replicaId);
        backoff.recordElection(metadata.getTerm());
        role = new Candidate(
                this, preVote, backoff.scaleVoteMillis(settings.electionTimeoutMillis()) + getPhaseDelayMillis());
    }

    void becomeLeader(LogClock clock) {
        LOGGER.info(
                "replicaId={} is the leader, term={} lastIndex={}", replicaId, metadata.getTerm(), log.getLastIndex());
        role = new Leader(this, clock);
    }
}
