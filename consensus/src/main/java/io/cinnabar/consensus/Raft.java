package io.cinnabar.consensus;

import io.cinnabar.cluster.ClaimKind;
import io.cinnabar.cluster.CurrentLineage;
import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.consensus.RaftMessage.AppendRequest;
import io.cinnabar.consensus.RaftMessage.AppendResponse;
import io.cinnabar.consensus.RaftMessage.ClockRequest;
import io.cinnabar.consensus.RaftMessage.ClockResponse;
import io.cinnabar.consensus.RaftMessage.CounterUpdate;
import io.cinnabar.consensus.RaftMessage.LogSuffix;
import io.cinnabar.consensus.RaftMessage.ProbeRequest;
import io.cinnabar.consensus.RaftMessage.ProbeResponse;
import io.cinnabar.consensus.RaftMessage.PromotionConsent;
import io.cinnabar.consensus.RaftMessage.ReadIndexRequest;
import io.cinnabar.consensus.RaftMessage.ReadIndexResponse;
import io.cinnabar.consensus.RaftMessage.TimeoutNow;
import io.cinnabar.consensus.RaftMessage.VoteRequest;
import io.cinnabar.consensus.RaftMessage.VoteResponse;
import io.cinnabar.protocol.wire.HistoryReport;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.SkipPoint;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One replica's Raft, without I/O, threads or clocks. Confined to one thread. The caller feeds it a batch of inputs,
 * calls {@link #flush}, and then applies the entries up to {@link #getCommitIndex}.
 */
public final class Raft {
    /** The id that stands for no replica. Replica ids start at 1. */
    public static final int NO_REPLICA = 0;

    /** What {@link #propose} returns for an entry that was certainly not appended. */
    public static final long REFUSED = 0;

    private final RaftContext context;
    private final LogTail log;
    private final RestartGuard guard;
    private long appliedIndex;

    /**
     * Creates a follower. It produces no output before the first input.
     *
     * @param replicaCount the number of replicas with which the cluster was formatted
     * @param incarnation random for each start, and not derived from the disk
     * @param seed randomizes election timeouts
     */
    public Raft(
            RaftSettings settings,
            int replicaId,
            int replicaCount,
            long incarnation,
            RestartState restartState,
            RaftOutput output,
            long seed) {
        context = new RaftContext(settings, replicaId, replicaCount, incarnation, restartState, output, seed);
        log = context.log;
        guard = context.guard;
        publishHistoryState();
    }

    /** Advances time; call it every few milliseconds. {@code nowNanos} is monotonic, {@code wallMillis} may jump. */
    public void tick(long nowNanos, long wallMillis) {
        context.advanceTime(nowNanos, wallMillis);
        guard.tick();
        context.forks.tick();
        context.getRole().tick();
        context.reads.tick();
    }

    /** Gives the terms of this leader an id, and stores the lineage. Call it once the cluster has version 8. */
    public void enableLineage() {
        context.metadata.enableLineage();
    }

    /** Returns the history against which the transport must check each peer before it delivers a message of that peer. */
    public CurrentLineage getLineage() {
        return context.lineage.getLineage();
    }

    /** Returns whether a quorum has continued in another history, so that this replica must start again without its data. */
    public boolean isHistoryAbandoned() {
        return context.forks.isHistoryAbandoned();
    }

    /** Returns a sentence on the peers that have another history, or null if there are none. */
    public @Nullable String describeFork() {
        return context.forks.describeFork();
    }

    /** Returns the membership in effect. Each message must carry the one that applies in {@link RaftOutput#send}. */
    public Membership getMembership() {
        return context.getMembership();
    }

    /**
     * Adopts the membership that came with a message, if it is newer. It must precede {@link #receive} of that message.
     *
     * @return false if the message must be dropped, because its sender is configured with another number of replicas
     *     or has another history
     */
    public boolean observeMembership(int from, Membership membership) {
        if (!membership.isNewerThan(getMembership())) {
            return getMembership().isNewerThan(membership) || getMembership().equals(membership);
        }
        if (!getLineage().tryPinToPeer(from)) {
            return false;
        }
        observeTerm(membership.getTerm());
        if (context.getRole() instanceof Leader leader) {
            leader.supersedeMembership();
            return true;
        }
        if (context.getRole() instanceof Campaigner) {
            context.becomeFollower();
        }
        guard.adoptMembership(membership);
        return true;
    }

    public void receive(int from, RaftMessage message) {
        context.requirePeer(from);
        context.recordContact(from);
        context.forks.recordMessage(from);
        truncateConflictingEntries();
        observeTerm(message.term());
        RoleState role = context.getRole();
        boolean isCurrentTerm = message.term() == getTerm();
        switch (message) {
            case AppendRequest request -> {
                if (isCurrentTerm) {
                    guard.takeOverIfNeeded();
                    context.followLeader(from).handleAppendRequest(request);
                } else {
                    guard.announceCounter(from); // Any message deposes the sender, since it carries the term.
                }
            }
            case AppendResponse response -> {
                if (isCurrentTerm && role instanceof Leader leader) {
                    leader.handleAppendResponse(from, response);
                }
            }
            case VoteRequest request -> context.voter.handleVoteRequest(from, request);
            case VoteResponse response -> {
                if (isCurrentTerm && role instanceof Campaigner campaigner) {
                    campaigner.handleVoteResponse(from, response);
                }
            }
            case LogSuffix suffix -> {
                if (isCurrentTerm && role instanceof Candidate candidate) {
                    candidate.handleLogSuffix(suffix);
                }
            }
            case TimeoutNow _ -> {
                if (isCurrentTerm && role instanceof Follower) {
                    context.startPreVote(true);
                }
            }
            case ReadIndexRequest request -> {
                if (role instanceof Leader leader) {
                    leader.handleReadIndexRequest(from, request);
                }
            }
            case ReadIndexResponse response -> context.reads.handleResponse(response);
            case ProbeRequest request -> {
                guard.handleProbeRequest(from, request);
                role.onPeerConnected(from);
            }
            case ProbeResponse response -> guard.handleProbeResponse(from, response);
            case CounterUpdate update -> guard.handleCounterUpdate(from, update);
            case PromotionConsent consent -> {
                if (isCurrentTerm && role instanceof Leader leader) {
                    leader.getChange().handleConsent(from, consent);
                }
            }
            case ClockRequest request -> context.timeBound.handleRequest(from, request);
            case ClockResponse response -> {
                if (isCurrentTerm) {
                    context.timeBound.handleResponse(from, response);
                }
            }
        }
    }

    /** Resends at once what the peer may have missed. Only an optimization, like {@link #onPeerDisconnected}. */
    public void onPeerConnected(int peerId) {
        context.requirePeer(peerId);
        context.setConnected(peerId, true);
        guard.probeIfUnanswered(peerId);
        if (!getMembership().isInitial()) {
            // A disk from before a change does not probe the voters that it lacks.
            guard.announceCounter(peerId);
        }
        context.getRole().onPeerConnected(peerId);
    }

    /** Starts a pre-vote without waiting for the election timeout if the peer is the leader. */
    public void onPeerDisconnected(int peerId) {
        context.requirePeer(peerId);
        context.setConnected(peerId, false);
        if (context.getRole() instanceof Follower follower) {
            follower.onPeerDisconnected(peerId);
        }
    }

    /**
     * Appends an entry and returns its index, or {@link #REFUSED} if this replica is not the leader, is transferring
     * leadership, has no established log time or has {@link RaftSettings#maxPendingBytes} pending.
     */
    public long propose(EntryType type, byte[] payload) {
        if (payload.length > LogEntry.MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(
                    "payload length=%d exceeds %d bytes".formatted(payload.length, LogEntry.MAX_PAYLOAD_BYTES));
        }
        return context.getRole() instanceof Leader leader ? leader.propose(type, payload) : REFUSED;
    }

    /** Tells {@code peerId} of the commit of {@code index} at once, since it has a client to answer. Leader only. */
    public void expediteCommit(int peerId, long index) {
        if (context.getRole() instanceof Leader leader) {
            leader.expediteCommit(peerId, index);
        }
    }

    /**
     * Requests a read index on any replica. Exactly one of {@link RaftOutput#onReadIndex} and {@link
     * RaftOutput#onReadIndexFailed} follows. {@code id} is opaque and never leaves this replica.
     */
    public void requestReadIndex(long id) {
        context.reads.add(id);
    }

    /** Starts a transfer, and returns false unless this is the leader and the target is an up-to-date voter. */
    public boolean transferLeadership(int targetId) {
        return context.getRole() instanceof Leader leader && leader.startTransfer(targetId);
    }

    /**
     * Begins a change to {@code targetVoters}, or cancels one whose replicas are still learning if those are the current
     * voters. This leader and its successors complete it. Does nothing unless this replica is the leader.
     *
     * @throws IllegalArgumentException if {@link Membership#requestVoters} does
     */
    public void requestVoters(ReplicaSet targetVoters) {
        if (context.getRole() instanceof Leader leader) {
            leader.changeMembership(getMembership().requestVoters(getTerm(), targetVoters));
        }
    }

    /** Returns a sentence on what a change of membership waits for. It is null unless this replica is the leader. */
    public @Nullable String describeMembershipWait() {
        return context.getRole() instanceof Leader leader ? leader.getChange().describeWait() : null;
    }

    /** While false, this replica consents to no further phase of a change of membership. */
    public void setFitToVote(boolean isFit) {
        context.setFitToVote(isFit);
    }

    /** Sets which replicas campaign first after the loss of a leader; by default the lowest ids. It decides no vote. */
    public void setCampaignOrder(List<Integer> replicaIds) {
        context.setCampaignOrder(replicaIds);
    }

    /**
     * Lengthens the timeouts for distant replicas.
     *
     * @param roundTripMillis scales the timeouts of elections
     * @param witnessRoundTripMillis scales the grace periods, in which the furthest replica can expose a rollback
     */
    public void setRoundTrips(int roundTripMillis, int witnessRoundTripMillis) {
        context.setRoundTrips(roundTripMillis, witnessRoundTripMillis);
    }

    /** Reports that all log operations through {@code sequence} are durable. */
    public void onLogSynced(long sequence) {
        log.onSynced(sequence);
    }

    public void onMetadataSynced(long sequence) {
        context.metadata.onSynced(sequence);
        context.backoff.recordMetadataWrite(context.getNowMillis() - context.metadata.getWriteStartMillis());
        context.sendDeferredMessages();
        context.voter.onMetadataSynced();
        guard.onMetadataSynced();
    }

    /** Advances the commit index, and emits the batched messages and writes. Call it after each batch of inputs. */
    public void flush() {
        truncateConflictingEntries();
        context.reads.flush();
        RoleState role;
        do {
            role = context.getRole();
            role.flush();
        } while (role != context.getRole());
        if (hasCommittedWithLeader()) {
            context.backoff.reset();
        }
        context.lineage.recordCommits();
        publishHistoryState();
        context.metadata.setLineage(getLineage());
        context.metadata.flush(context.getNowMillis());
        // The stale flag, the term and the lineage reach the disk before the entries that depend on them.
        if (context.metadata.isDurable() && context.metadata.isLineageDurable()) {
            log.flush();
        }
        evictEntries();
    }

    private boolean hasCommittedWithLeader() {
        return log.getTerm(getCommitIndex()) == getTerm() && getLeaderId() != NO_REPLICA;
    }

    private void publishHistoryState() {
        VotingState votingState = guard.getVotingState();
        if (votingState == VotingState.STALE) {
            getLineage().setState(HistoryReport.State.STALE);
        } else if (votingState.isVoting() && hasCommittedWithLeader()) {
            getLineage().setState(HistoryReport.State.COMMITTING);
        } else {
            getLineage().setState(HistoryReport.State.TRUSTED);
        }
    }

    private void truncateConflictingEntries() {
        if (context.lineage.truncateConflictingEntries()) {
            context.becomeFollower();
        }
    }

    /** Adopts a term learned outside Raft's messages, if it is higher. */
    public void observeTerm(long term) {
        if (term > getTerm()) {
            context.metadata.setTermAndVote(term, NO_REPLICA);
            context.becomeFollower();
        }
    }

    /**
     * Appends and commits consecutive entries that a peer knows to be committed. The first index is at most {@link
     * #getCommitIndex} + 1.
     *
     * @param sourceTerm the peer's term when it served them. Adopting it shuts out leaders that lack these entries.
     * @return false, with nothing appended, while {@link #canAppendCommitted} is false, or if they cannot continue this log
     */
    public boolean appendCommitted(long sourceTerm, List<LogEntry> entries) {
        observeTerm(sourceTerm);
        if (entries.isEmpty() || entries.getLast().index() <= getCommitIndex()) {
            return true;
        }
        if (entries.getFirst().index() > getCommitIndex() + 1) {
            throw new IllegalArgumentException("first index=%d is more than one above commitIndex=%d"
                    .formatted(entries.getFirst().index(), getCommitIndex()));
        }
        truncateConflictingEntries();
        if (!canAppendCommitted() || !log.canMerge(entries)) {
            return false;
        }
        observeTerm(entries.getLast().term());
        LogTail.MergeResult result = log.merge(entries);
        log.commitThrough(entries.getLast().index());
        // A candidate's log must not change during its election, nor a follower's verified prefix.
        if (result == LogTail.MergeResult.TRUNCATED
                || (result == LogTail.MergeResult.EXTENDED && getRole() != Role.FOLLOWER)) {
            context.becomeFollower();
        }
        return true;
    }

    /** Returns whether fewer than {@link RaftSettings#maxPendingBytes} are waiting for a sync. */
    public boolean canAppendCommitted() {
        return context.hasCapacityAfter(log.getSyncedIndex());
    }

    /**
     * Continues the log after a checkpoint that is already durable. A log that holds {@code point} is kept, because
     * its later entries may have been acknowledged; any other, and a damaged one, is reset at the next flush.
     */
    public void installSnapshot(long sourceTerm, LogPoint point) {
        observeTerm(Math.max(sourceTerm, point.term()));
        truncateConflictingEntries();
        boolean isInLog = point.index() <= getCommitIndex() || log.contains(point.index(), point.term());
        if (isInLog && !guard.isAwaitingRepair()) {
            log.commitThrough(point.index());
            log.onCheckpointSynced(point.index());
            return;
        }
        log.reset(point.index(), point.term(), point.logTime());
        appliedIndex = point.index();
        guard.onLogReplaced();
        context.becomeFollower();
    }

    /**
     * Returns whether this follower is behind the leader's tail or catches up with a gap, lacks its skip point, and is neither a copy, nor awaiting
     * a repair, nor forced.
     */
    public boolean canSkip() {
        return context.getRole() instanceof Follower follower && follower.canSkip();
    }

    /**
     * Continues the log after the leader's skip point if {@link #canSkip}, and returns whether it did. The replica then
     * has a gap, the entries from its checkpoint through {@link #getGapIndex}, and unless it is stale it counts in
     * quorums without them. Call it just before {@link #flush}, when the point is newest.
     */
    public boolean trySkip() {
        return context.getRole() instanceof Follower follower && follower.trySkip();
    }

    /** Returns whether the stored log starts above the checkpoint. Such a replica must not serve its state. */
    public boolean hasGap() {
        return log.hasGap();
    }

    /** Returns the index that a checkpoint must reach to close the gap, or 0 if there is no gap. */
    public long getGapIndex() {
        return log.getGapIndex();
    }

    /** Returns whether the last skip is not durable yet, so that this replica acknowledges nothing. */
    public boolean isSkipPending() {
        return log.isSkipPending();
    }

    /** Returns the highest skip point that this replica knows and has committed. */
    public SkipPoint getSkipPoint() {
        return log.getSkipPoint();
    }

    /** Reports a durable checkpoint, which closes a gap that ends at or below {@code checkpointIndex}. */
    public void onCheckpointSynced(long checkpointIndex) {
        log.onCheckpointSynced(checkpointIndex);
    }

    /**
     * While true, the leader sends only heartbeats, and this replica neither campaigns nor stops being stale; it still
     * votes. Clear it once no peer has more committed entries, since uncommitted ones arrive only from the leader.
     */
    public void setCatchingUp(boolean isCatchingUp) {
        context.setCatchingUp(isCatchingUp);
    }

    /**
     * Reports whether only a transfer can restore the state. While true, a forced disk stays forced.
     */
    public void setStateMissing(boolean isStateMissing) {
        context.setStateMissing(isStateMissing);
    }

    /**
     * Makes this replica stale because its stored state is damaged. It is not released before the next {@link
     * #installSnapshot}, which discards the whole log and may lower the commit index. The mark survives restarts.
     */
    public void markDamaged() {
        guard.markDamaged();
    }

    /**
     * Returns, once, the claim to this replica id that must precede the next message. Call it from {@link
     * RaftOutput#send}, when the disk state that justifies the claim is durable.
     */
    public @Nullable ClaimKind pollClaim() {
        return guard.pollClaim();
    }

    /** Reports a claim above this process's own. Its maker may have voted and acknowledged, so this disk is suspect. */
    public void onSuperseded() {
        guard.onSuperseded();
    }

    /** Returns whether {@link #markDamaged} was called, in this or an earlier process, and no snapshot has followed. */
    public boolean isAwaitingRepair() {
        return guard.isAwaitingRepair();
    }

    /** Returns the entry, committed or not, or null if it is not in memory. Evicted entries are synced in the log. */
    public @Nullable LogEntry getEntry(long index) {
        return index > log.getBaseIndex() && index <= log.getLastIndex() ? log.getEntry(index) : null;
    }

    public long getFirstCachedIndex() {
        return log.getBaseIndex() + 1;
    }

    /** Allows eviction through {@code newAppliedIndex}. Above {@link RaftSettings#maxCacheBytes} it happens anyway. */
    public void releaseEntries(long newAppliedIndex) {
        appliedIndex = newAppliedIndex;
        evictEntries();
    }

    private void evictEntries() {
        context.lineage.recordCommits();
        long unneededIndex = context.getRole() instanceof Leader leader
                ? Math.min(appliedIndex, leader.getUnneededIndex())
                : appliedIndex;
        log.evict(unneededIndex, context.settings.cacheBytes());
        log.evict(Long.MAX_VALUE, context.settings.maxCacheBytes());
    }

    public Role getRole() {
        return context.getRole().getRole();
    }

    public long getTerm() {
        return context.metadata.getTerm();
    }

    /** Returns the leader of the current term, or {@link #NO_REPLICA}. */
    public int getLeaderId() {
        return context.getRole().getLeaderId();
    }

    /** Returns whether the leader refuses commands and reads because of {@link ClockState#UNSYNCHRONIZED}. */
    public boolean isClockUnsynchronized() {
        return context.getRole() instanceof Leader leader
                ? leader.getClockState() == ClockState.UNSYNCHRONIZED
                : context.timeBound.isLeaderUnsynchronized();
    }

    /** Lets this process, whenever it leads, exceed the {@link StepLimit} for a step to about {@code wallMillis}. */
    public void confirmTime(long wallMillis) {
        context.timeBound.stepLimit.confirmTime(wallMillis);
    }

    /** Returns whether this wall clock has jumped beyond the {@link StepLimit} since log time was last established. */
    public boolean hasClockJumped() {
        return context.timeBound.hasClockJumped();
    }

    /** Reports that {@link #hasClockJumped} held when the previous process ended, so the step is no outage. */
    public void assumeClockJump() {
        context.timeBound.assumeClockJump();
    }

    /** Makes an outage count only from {@code wallMillis}, when an operator gave this replica older data. */
    public void setRestoreTime(long wallMillis) {
        context.timeBound.stepLimit.setRestoreTime(wallMillis);
    }

    /** Returns the last committed index in the local log. It may exceed {@link #getSyncedIndex}. */
    public long getCommitIndex() {
        return log.getCommitIndex();
    }

    public long getLastIndex() {
        return log.getLastIndex();
    }

    public long getSyncedIndex() {
        return log.getSyncedIndex();
    }

    /**
     * Returns the index through which the stored log is known to hold committed entries. It is 0 while a reset waits for
     * the metadata, because the stored entries below the snapshot may be those of a deposed leader, and until a skip is
     * durable.
     */
    public long getStoredCommitIndex() {
        return log.isResetPending() || log.isSkipPending() ? 0 : log.getDurableCommitIndex();
    }

    /** Returns the highest index known to be committed, in the local log or by any leader that was heard. */
    public long getLeaderCommitIndex() {
        return Math.max(context.getLeaderCommitIndex(), getCommitIndex());
    }

    /** Returns whether the leader no longer holds the entries that this follower needs, so that it must pull them. */
    public boolean isBehindLeaderTail() {
        return context.getRole() instanceof Follower follower && follower.isBehindLeaderTail();
    }

    /** Returns the ids of the forced votes that any replica is known to have used. */
    public Set<Long> getForceIds() {
        return context.metadata.getForceRecords().starts().keySet();
    }

    public VotingState getVotingState() {
        return guard.getVotingState();
    }

    /** Returns whether the term, the vote and the stale flag are on disk. */
    public boolean isMetadataDurable() {
        return context.metadata.isDurable();
    }

    /** Returns the progress of every follower, or nothing unless this replica is the leader. */
    public List<FollowerStatus> getFollowerStatuses() {
        return context.getRole() instanceof Leader leader ? leader.getFollowerStatuses() : List.of();
    }
}
