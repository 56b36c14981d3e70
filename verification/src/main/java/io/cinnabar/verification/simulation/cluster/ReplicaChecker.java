package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.consensus.VotingState;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.replica.ReplicaObserver;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.check.Counters;
import io.cinnabar.verification.simulation.check.Invariant;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Passes one replica's decisions to the oracle, and counts its checkpoints, recoveries and repairs. */
public final class ReplicaChecker implements ReplicaObserver {
    private final SimulationContext context;
    private final int replicaId;
    private final MemoryFileSystem disk;
    private final Runnable repairListener;
    private final BooleanSupplier hasGap;
    private long matchingDigestIndex;
    private boolean wasCorrupted;
    private boolean wasDuplicated;
    private boolean mayHaveOtherHistory;

    /** An added replica is stale, and may find what an interrupted first start left, until the process that is promoted ends. */
    private boolean isDiskNew;

    private boolean wasPromoted;
    private boolean mayBeDiverged;
    private long corruptionIndex;
    private long checkpointIndex;
    private long countedRecoveryMillis = -1;
    private int repairCount;
    private int startedRepairCount;

    /** The repairs of this process that began after its last metadata write had started. */
    private int unwrittenRepairCount;

    /** The repairs that the metadata write in progress must record. */
    private int writingRepairCount;

    private int failedTransferCount;
    private boolean hasDamagedDetails;

    /** The statuses until the transfer must have failed and the replica stopped serving; 0 if no failure is expected. */
    private int remainingServingStatusCount;

    private Set<String> eventNames = Set.of();

    ReplicaChecker(
            SimulationContext context,
            int replicaId,
            MemoryFileSystem disk,
            Runnable repairListener,
            BooleanSupplier hasGap) {
        this.hasGap = hasGap;
        this.disk = disk;
        this.repairListener = repairListener;
        this.context = context;
        this.replicaId = replicaId;
    }

    /** Returns the index of the current process's latest digest that equals the oracle's. */
    public long getMatchingDigestIndex() {
        return matchingDigestIndex;
    }

    /** Returns whether the replica executed a command wrongly, and may still restart with the result. */
    public boolean mayBeDiverged() {
        return mayBeDiverged;
    }

    /** Returns whether the latest status showed a transfer that lacks only details. */
    public boolean isFetchingDetails() {
        return eventNames.contains("images_verified") && !eventNames.contains("details_received");
    }

    /** Counts over all processes. A repair without a data fault is a violation. */
    public int getStartedRepairCount() {
        return startedRepairCount;
    }

    /** Counts over all processes the transfers that failed after their engine had started. */
    public int getFailedTransferCount() {
        return failedTransferCount;
    }

    /** A failed transfer answers its waiting reads at once. The recovery handles the failure by its next tick. */
    public void expectTransferFailure() {
        if (remainingServingStatusCount == 0) {
            remainingServingStatusCount = 2;
        }
    }

    @Override
    public void onLeaderKnown(long term, int leaderId) {
        context.trace("replica %d: term=%d leaderId=%d", replicaId, term, leaderId);
        context.oracle().checkLeader(term, leaderId);
        mayHaveOtherHistory = false;
        if (leaderId == replicaId && hasGap.getAsBoolean()) {
            context.counters().increment(Counter.LEADERS_WITH_GAP);
        }
    }

    @Override
    public void onVotingStateChanged(VotingState state) {
        if (state == VotingState.STALE) {
            checkDamageIsExplained();
        }
    }

    @Override
    public void onEntryDispatched(LogEntry entry) {
        if (!mayHaveOtherHistory) {
            context.oracle().checkEntry(replicaId, entry);
        }
    }

    @Override
    public void onDigestComputed(StateDigest digest) {
        context.counters().increment(Counter.DIGESTS);
        context.events().addToFingerprint(digest.digest());
        if (context.oracle().isExpectedDigest(digest)) {
            matchingDigestIndex = Math.max(matchingDigestIndex, digest.index());
            mayBeDiverged &= digest.index() <= corruptionIndex;
        } else if (!mayBeDiverged && !mayHaveOtherHistory) {
            throw Invariant.DIGEST_MATCHES_ORACLE.createViolation("replicaId=%d computed %s", replicaId, digest);
        }
    }

    @Override
    public void onSnapshotLeased(long gapIndex) {
        if (gapIndex > 0) {
            throw Invariant.GAP_SERVES_NO_STATE.createViolation(
                    "replicaId=%d serves its state with gapIndex=%d", replicaId, gapIndex);
        }
    }

    @Override
    public void onFilesPurged() {
        context.counters().increment(Counter.PURGES);
    }

    @Override
    public void onTransferFailed(boolean isServing) {
        failedTransferCount++;
        if (isServing) {
            throw Invariant.READ_MATCHES_ORACLE.createViolation(
                    "replicaId=%d serves the state of a failed transfer", replicaId);
        }
        remainingServingStatusCount = 0;
    }

    @Override
    public void onRepairStarted() {
        remainingServingStatusCount = 0; // A repair cancels the transfer.
        startedRepairCount++;
        unwrittenRepairCount++;
    }

    @Override
    public void onMetadataWriteStarted() {
        writingRepairCount = unwrittenRepairCount;
        unwrittenRepairCount = 0;
    }

    /** Once a write that follows the start of a repair is durable, no crash may bring a wrong state back. */
    @Override
    public void onMetadataWritten() {
        for (; writingRepairCount > 0; writingRepairCount--) {
            mayBeDiverged = false;
            repairListener.run();
        }
    }

    @Override
    public void onDetailsDamageChanged(boolean isDamaged) {
        hasDamagedDetails = isDamaged;
        if (isDamaged) {
            checkDamageIsExplained();
            startedRepairCount++;
        }
    }

    public boolean hasDamagedDetails() {
        return hasDamagedDetails;
    }

    void expectEmptyDisk() {
        isDiskNew = true;
    }

    /** Until the replica follows a leader, it may execute entries that the oracle does not have. */
    void expectOtherHistory() {
        mayHaveOtherHistory = true;
    }

    boolean mayHaveOtherHistory() {
        return mayHaveOtherHistory;
    }

    void onPromoted() {
        wasPromoted = true;
    }

    void onDuplicated() {
        wasDuplicated = true;
    }

    /** Permits wrong digests, and the repair that follows them, on a replica that will copy a diverged peer. */
    public void expectCopyOfDivergedState() {
        onStateCorrupted();
    }

    void onStateCorrupted() {
        context.counters().increment(Counter.DIVERGENCES);
        wasCorrupted = true;
        mayBeDiverged = true;
        corruptionIndex = context.oracle().getLastIndex();
    }

    /** Counts what has happened since the previous status. */
    void observeStatus(ReplicaStatus status) {
        if (remainingServingStatusCount > 0 && --remainingServingStatusCount == 0) {
            throw Invariant.READ_MATCHES_ORACLE.createViolation(
                    "replicaId=%d skipped a read of details, although its transfer has not failed", replicaId);
        }
        Counters counters = context.counters();
        if (status.checkpointIndex() > checkpointIndex) {
            counters.increment(Counter.CHECKPOINTS);
        }
        checkpointIndex = status.checkpointIndex();
        counters.add(Counter.REPAIRS, status.repairCount() - repairCount);
        repairCount = status.repairCount();
        if (repairCount > 0 && disk.getFailedReadCount() == 0) {
            checkDamageIsExplained();
        }
        Set<String> previousNames = eventNames;
        eventNames = new HashSet<>();
        for (RecoveryStatus.Event event : status.recovery().timeline()) {
            eventNames.add(event.name());
            if (event.name().equals("read_demanded_details") && !previousNames.contains(event.name())) {
                counters.increment(Counter.READS_WAITING_FOR_DETAILS);
            }
            if (event.name().equals("details_omitted") && !previousNames.contains(event.name())) {
                counters.increment(Counter.TRANSFERS_WITH_OMITTED_DETAILS);
            }
            if (event.name().equals("log_pulled") && event.millis() != countedRecoveryMillis) {
                countedRecoveryMillis = event.millis();
                boolean isTransfer = status.recovery().route().equals("transfer");
                counters.increment(isTransfer ? Counter.TRANSFER_RECOVERIES : Counter.REPLAY_RECOVERIES);
            }
        }
    }

    void onProcessEnded() {
        isDiskNew &= !wasPromoted;
        matchingDigestIndex = 0;
        remainingServingStatusCount = 0;
        countedRecoveryMillis = -1;
        repairCount = 0;
        unwrittenRepairCount = 0;
        writingRepairCount = 0;
        eventNames = Set.of();
    }

    boolean hasHadDataFault() {
        return wasCorrupted || wasDuplicated || disk.hasLostSyncedData();
    }

    private void checkDamageIsExplained() {
        if (!hasHadDataFault() && !isDiskNew) {
            throw Invariant.NO_UNEXPLAINED_DAMAGE.createViolation(
                    "replicaId=%d distrusts data that no fault has changed", replicaId);
        }
    }
}
