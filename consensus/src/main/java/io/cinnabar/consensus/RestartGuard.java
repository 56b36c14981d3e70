package io.cinnabar.consensus;

import io.cinnabar.cluster.ClaimKind;
import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.consensus.RaftMessage.CounterUpdate;
import io.cinnabar.consensus.RaftMessage.ProbeRequest;
import io.cinnabar.consensus.RaftMessage.ProbeResponse;
import io.cinnabar.consensus.RaftMessage.PromotionConsent;
import io.cinnabar.consensus.RaftMetadata.DiskState;
import io.cinnabar.protocol.admin.MembershipStatus.Phase;
import java.time.Instant;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this replica's disk can be trusted, and witnesses the counters by which its peers decide the same.
 * This package's documentation states the rules, and {@code consensus/model} checks them.
 */
final class RestartGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestartGuard.class);
    private static final long NEVER = Long.MAX_VALUE;

    /** Lifts a restored counter above the values that only unreachable peers have witnessed. */
    private static final long COUNTER_MARGIN = 1L << 32;

    /** A witness answers after the handshakes of TCP, TLS and the peers, and the probe itself, with slack. */
    private static final int WITNESS_ROUND_TRIP_COUNT = 6;

    private final RaftContext context;
    private final MetadataWriter metadata;

    /** By peer id, the highest counter that the peer can have from this disk when it answers the current probe. */
    private final long[] expectedCounters = new long[ReplicaSet.ID_LIMIT];

    private final boolean[] hasAnswered = new boolean[ReplicaSet.ID_LIMIT];
    private final long[] peerNonces = new long[ReplicaSet.ID_LIMIT];

    private final long forceId;

    /** The latest time that a peer can have from a forced disk when it answers the probe. */
    private final long expectedMillis;

    private long nonce;
    private long incarnation;
    private long restartEpoch;

    private long highestWitnessedCounter;
    private long graceStartMillis = NEVER;
    private boolean hasGraceEnded;
    private boolean isProbeComplete;
    private boolean isConfirmed;

    /** Whether this process must take its replica id over before it counts, since another may still run with it. */
    private boolean needsTakeOver;

    private @Nullable ClaimKind pendingClaim;

    private long nextProbeMillis;
    private long nextCounterMillis;
    private long announcedCounter;
    private long announcedMillis;

    RestartGuard(RaftContext context, RestartState restartState) {
        this.context = context;
        metadata = context.metadata;
        nonce = context.createUniqueId();
        incarnation = context.createUniqueId();
        restartEpoch = context.createUniqueId();

        Arrays.fill(expectedCounters, metadata.getCounter());

        forceId = metadata.getForceId();
        expectedMillis = metadata.getCounterMillis();

        DiskState diskState = metadata.getDiskState();
        if (restartState.metadata().length == 0 && restartState.baseIndex() > 0) {
            setStale(DiskState.DAMAGED, "its metadata is lost, and may have marked its state as damaged");
        } else if (restartState.metadata().length == 0) {
            setStale(DiskState.STALE, "its disk is empty");
        } else if (restartState.isDamaged() && diskState != DiskState.FORCED && !isAwaitingRepair()) {
            setStale(DiskState.STALE, "its disk is damaged");
        } else if (restartState.isCopy() && diskState == DiskState.INTACT) {
            setStale(DiskState.COPY, "its metadata file is a copy");
        } else if (restartState.isCopy() && diskState == DiskState.FORCED) {
            setStale(DiskState.STALE, "it is a copy of a forced directory, and force-vote holds only where it ran");
        } else if (diskState == DiskState.FORCED && !metadata.getForceRecords().hasStarted(forceId)) {
            metadata.mergeForceRecords(
                    ForceRecords.create(forceId, new ForceRecords.Start(context.replicaId, context.createUniqueId())));
        }
        switch (metadata.getDiskState()) {
            case INTACT -> pendingClaim = ClaimKind.RESUME;
            case FORCED -> pendingClaim = ClaimKind.TAKE_OVER;
            default -> needsTakeOver = true;
        }
        if (needsLeaderWithData()) {
            LOGGER.warn(
                    "replicaId={} is forced with an empty log, so it votes but does not campaign; if no replica has data, restore a backup or format a new cluster",
                    context.replicaId);
        }
    }

    /** A forced empty disk knows only the formatted voters, whose majority need not include any disk with data. */
    boolean needsLeaderWithData() {
        return metadata.getDiskState() == DiskState.FORCED && context.log.getLastIndex() == 0 && !context.isAlone();
    }

    VotingState getVotingState() {
        if (metadata.getDiskState().isStale()) {
            return VotingState.STALE;
        }
        if (metadata.getDiskState() == DiskState.COPY) {
            return haveAllAnswered() ? VotingState.UNCONFIRMED_COPY : VotingState.STALE;
        }
        if (!isProbeComplete) {
            return VotingState.PROBING;
        }
        return isConfirmed && !context.log.hasGap() ? VotingState.CONFIRMED : VotingState.UNCONFIRMED;
    }

    /** Such a copy may have lost nothing, so a candidate must not count its answer before it can refuse. */
    boolean isProbingCopy() {
        return metadata.getDiskState() == DiskState.COPY && !haveAllAnswered();
    }

    private boolean haveAllAnswered() {
        return context.doAllVotingPeersMatch(peerId -> hasAnswered[peerId]);
    }

    /**
     * Adopts a newer membership from a peer. A probe that has not ended needs a quorum of the new one, and a new grace
     * period. A copy that counted stops until all voters of the new one have answered it.
     */
    void adoptMembership(Membership membership) {
        boolean wasCountingCopy = getVotingState() == VotingState.UNCONFIRMED_COPY;
        context.setMembership(membership);
        hasGraceEnded = isProbeComplete;
        if (!isProbeComplete) {
            graceStartMillis = NEVER;
        }
        if (wasCountingCopy) {
            incarnation = context.createUniqueId();
            restartProbe();
        } else if (metadata.getDiskState() == DiskState.COPY && haveAllAnswered()) {
            takeOverIfNeeded();
        }
    }

    /** Returns the id under which this replica acknowledges. It changes whenever earlier acknowledgements are void. */
    long getIncarnation() {
        return incarnation;
    }

    long getRestartEpoch() {
        return restartEpoch;
    }

    @Nullable
    ClaimKind pollClaim() {
        ClaimKind claim = pendingClaim;
        pendingClaim = null;
        return claim;
    }

    /**
     * Takes the replica id over, if that is due. It waits for a leader, or for all answers to a copy, because a start
     * on a wrong directory that never counts must not make the right directory stale.
     */
    void takeOverIfNeeded() {
        if (!needsTakeOver) {
            return;
        }
        needsTakeOver = false;
        pendingClaim = ClaimKind.TAKE_OVER;
        // Only an INCARNATION entry or an answer that follows the claim shows that a peer has stored it.
        incarnation = context.createUniqueId();
        if (metadata.getDiskState() == DiskState.COPY) {
            restartProbe();
        }
    }

    private void restartProbe() {
        nonce = context.createUniqueId();
        for (int peerId = 1; peerId < hasAnswered.length; peerId++) {
            if (hasAnswered[peerId]) {
                hasAnswered[peerId] = false;
                expectedCounters[peerId] = metadata.getCounter();
            }
        }
        for (int peerId : context.getPeerIds()) {
            probeIfUnanswered(peerId);
        }
    }

    void onSuperseded() {
        String reason = "another process has claimed its replica id since the disk was written";
        switch (metadata.getDiskState()) {
            case FORCED -> pendingClaim = ClaimKind.TAKE_OVER;
            case INTACT -> {
                // That process may never have counted. As for a copy, the counters of all peers decide.
                restartProbe();
                becomeStale(DiskState.COPY, reason);
            }
            default -> becomeStale(isAwaitingRepair() ? DiskState.DAMAGED : DiskState.STALE, reason);
        }
    }

    boolean isAwaitingRepair() {
        return metadata.getDiskState() == DiskState.DAMAGED;
    }

    /**
     * A stale replica may skip, since it counts nowhere before its gap has closed. A copy may not: it could vote with its
     * gap although it has lost a prefix. A repair replaces the log anyway, and a forced disk must not lose more.
     */
    boolean maySkip() {
        return switch (metadata.getDiskState()) {
            case INTACT, STALE -> true;
            case COPY, FORCED, DAMAGED -> false;
        };
    }

    void tick() {
        long nowMillis = context.getNowMillis();
        if (nowMillis >= nextProbeMillis) {
            // The probe goes on after the grace period, since a late answer can still expose a rollback.
            RaftSettings settings = context.settings;
            nextProbeMillis = nowMillis + (isProbeComplete ? settings.counterMillis() : settings.getRetryMillis());
            for (int peerId : context.getPeerIds()) {
                probeIfUnanswered(peerId);
            }
        }
        evaluateProbe();
        if (nowMillis >= nextCounterMillis) {
            nextCounterMillis = nowMillis + context.settings.counterMillis();
            metadata.saveWitnesses();
            if (getVotingState().isVoting()) {
                metadata.raiseCounter(metadata.getCounter() + 1);
                updateCounterMillis();
            }
            sendConsentIfDue();
        }
    }

    private void sendConsentIfDue() {
        int leaderId = context.getRole().getLeaderId();
        if (leaderId != Raft.NO_REPLICA && leaderId != context.replicaId && consentsToPromotion()) {
            context.send(
                    leaderId,
                    new PromotionConsent(
                            metadata.getTerm(), context.getMembership().getVersion()));
        }
    }

    /**
     * Returns whether this replica is complete, so that the change can continue. Before it votes it also needs the counters
     * of the other voters, or it would answer their probes as if they had not been rolled back.
     */
    boolean consentsToPromotion() {
        Membership membership = context.getMembership();
        if (membership.getTerm() != metadata.getTerm()
                || getVotingState() != VotingState.CONFIRMED
                || !context.isFitToVote()) {
            return false;
        }
        return membership.getPhase() == Phase.JOINT
                || (membership.getPhase() == Phase.LEARNING
                        && membership.getTargetVoters().without(context.replicaId).stream()
                                .allMatch(metadata::hasDurableWitness));
    }

    /** The time of a forced disk always rises, so it exposes an image of that disk whatever the clock does. */
    private void updateCounterMillis() {
        long minMillis = metadata.getDiskState() == DiskState.FORCED ? metadata.getCounterMillis() + 1 : 0;
        metadata.setCounterMillis(Math.max(minMillis, context.getWallMillis()));
    }

    void probeIfUnanswered(int peerId) {
        if (!hasAnswered[peerId]) {
            context.send(peerId, new ProbeRequest(metadata.getTerm(), nonce, metadata.getForceRecords()));
        }
    }

    void handleProbeRequest(int from, ProbeRequest request) {
        mergeForceRecords(request.forceRecords());
        if (peerNonces[from] != request.nonce()) {
            peerNonces[from] = request.nonce();
            restartEpoch = context.createUniqueId();
        }
        context.send(
                from,
                new ProbeResponse(
                        metadata.getTerm(),
                        request.nonce(),
                        metadata.getWitnessedCounter(from),
                        metadata.getWitnessedMillis(from),
                        metadata.getForceRecords()));
    }

    void handleProbeResponse(int from, ProbeResponse response) {
        mergeForceRecords(response.forceRecords());
        if (response.nonce() != nonce || hasAnswered[from]) {
            return;
        }
        hasAnswered[from] = true;

        checkWitnessedMillis(from, response.witnessedMillis());
        long witnessedCounter = response.witnessedCounter();
        highestWitnessedCounter = Math.max(highestWitnessedCounter, witnessedCounter);
        if (witnessedCounter > expectedCounters[from]) {
            handleRollback(from, witnessedCounter);
        }
        if (metadata.getDiskState() == DiskState.COPY && haveAllAnswered()) {
            takeOverIfNeeded();
        }
        evaluateProbe();
    }

    void handleCounterUpdate(int from, CounterUpdate update) {
        mergeForceRecords(update.forceRecords());
        metadata.witnessCounter(from, update.counter(), update.counterMillis());
    }

    private void mergeForceRecords(ForceRecords records) {
        metadata.mergeForceRecords(records);
        if (metadata.getForceRecords().hasOpenForce()) {
            context.lineage.getLineage().recordForce();
        }
        if (metadata.getDiskState() == DiskState.FORCED
                && metadata.getForceRecords().hasEnded(forceId)) {
            becomeStale(DiskState.STALE, "its force-vote has been used already, or another disk has replaced it since");
        }
        endOtherForces();
    }

    /** A disk that counts may acknowledge entries that every other forced disk of its replica lacks. */
    private void endOtherForces() {
        long keptForceId = metadata.getDiskState() == DiskState.FORCED ? forceId : 0;
        ForceRecords records = metadata.getForceRecords();
        if (getVotingState().isVoting() && records.hasOtherForce(context.replicaId, keptForceId)) {
            metadata.mergeForceRecords(records.endForces(context.replicaId, keptForceId));
            for (int peerId : context.getPeerIds()) {
                announceCounter(peerId);
            }
        }
    }

    /** Only the time tells a force that no peer has a record of from a new one. */
    private void checkWitnessedMillis(int witnessId, long witnessedMillis) {
        if (metadata.getDiskState() == DiskState.FORCED && witnessedMillis > expectedMillis) {
            becomeStale(
                    DiskState.STALE,
                    "replica %d has seen it vote at time=%s, but its forced disk is from time=%s; if this disk is to vote nevertheless, stop it and run force-vote again"
                            .formatted(
                                    witnessId,
                                    Instant.ofEpochMilli(witnessedMillis),
                                    Instant.ofEpochMilli(expectedMillis)));
        }
        if (witnessedMillis > metadata.getCounterMillis()) {
            // The next force of this disk then succeeds even with a clock that is behind.
            metadata.setCounterMillis(witnessedMillis);
        }
    }

    private void handleRollback(int witnessId, long witnessedCounter) {
        String reason = "replica %d has seen counter=%d, but its disk had counter=%d"
                .formatted(witnessId, witnessedCounter, expectedCounters[witnessId]);
        DiskState diskState = metadata.getDiskState();
        if (isConfirmed || diskState == DiskState.FORCED) {
            restoreCounter();
        } else if (diskState == DiskState.COPY) {
            setStale(DiskState.STALE, reason); // This incarnation has been stale from its start.
        } else if (diskState == DiskState.INTACT) {
            becomeStale(DiskState.STALE, reason);
        }
    }

    private void evaluateProbe() {
        if (graceStartMillis == NEVER && context.isQuorumWithPeers(peerId -> hasAnswered[peerId])) {
            graceStartMillis = context.getNowMillis();
        }
        long graceMillis =
                context.settings.graceMillis() + (long) WITNESS_ROUND_TRIP_COUNT * context.getWitnessRoundTripMillis();
        hasGraceEnded |= graceStartMillis != NEVER && context.getNowMillis() - graceStartMillis >= graceMillis;
        isProbeComplete = haveAllAnswered() || hasGraceEnded;
        endOtherForces();
    }

    /** Reports that this replica durably holds the leader's log through the join index of its incarnation. */
    void onCaughtUp() {
        // A log can be complete while the checkpoint that it continues is still being replaced.
        boolean isRepairing = isAwaitingRepair() || (getVotingState() == VotingState.STALE && context.isCatchingUp());
        // A rolled-back disk may have been one of the majority behind a skip point, so it needs the state as well.
        if (isProbeComplete && !isRepairing && !context.log.hasGap()) {
            confirm();
        }
    }

    /** Trusts the disk from now on: it holds everything that any earlier incarnation may have acknowledged. */
    void confirm() {
        if (context.isStateMissing()) {
            return; // Without its force, the next start would be stale, and could discard the log after the damage.
        }
        isConfirmed = true;
        if (metadata.getDiskState() != DiskState.INTACT) {
            LOGGER.info(
                    "replicaId={} has caught up and trusts its disk again, term={}",
                    context.replicaId,
                    metadata.getTerm());
            restoreCounter();
            metadata.setDiskState(DiskState.INTACT);
            updateCounterMillis();
            endOtherForces();
        }
    }

    private void restoreCounter() {
        metadata.raiseCounter(highestWitnessedCounter + COUNTER_MARGIN);
    }

    void markDamaged() {
        becomeStale(DiskState.DAMAGED, "its stored state is damaged");
    }

    void onLogReplaced() {
        if (isAwaitingRepair()) {
            metadata.setDiskState(DiskState.STALE);
            incarnation = context.createUniqueId();
        }
    }

    private void becomeStale(DiskState diskState, String reason) {
        isConfirmed = false;
        needsTakeOver = true;
        incarnation = context.createUniqueId();
        // This replica stops refusing candidates, so its answer must not count in an election that has begun.
        restartEpoch = context.createUniqueId();
        setStale(diskState, reason);
        if (context.getRole().getRole() != Role.FOLLOWER) {
            context.becomeFollower();
        } else if (context.getRole().getLeaderId() != Raft.NO_REPLICA) {
            takeOverIfNeeded();
        }
    }

    private void setStale(DiskState diskState, String reason) {
        LOGGER.warn("replicaId={} does not trust its disk until it has caught up: {}", context.replicaId, reason);
        metadata.setDiskState(diskState);
    }

    void onMetadataSynced() {
        if (metadata.getDurableCounter() > announcedCounter) {
            announcedCounter = metadata.getDurableCounter();
            announcedMillis = metadata.getDurableCounterMillis();
            for (int peerId : context.getPeerIds()) {
                announceCounter(peerId);
            }
        }
    }

    /** Sends the term, and the counter once the peer's answer to the probe can no longer be affected by it. */
    void announceCounter(int peerId) {
        context.send(
                peerId,
                new CounterUpdate(
                        metadata.getTerm(),
                        hasAnswered[peerId] ? announcedCounter : 0,
                        announcedMillis,
                        metadata.getForceRecords()));
    }
}
