package io.cinnabar.replica.status;

import io.cinnabar.consensus.Raft;
import io.cinnabar.consensus.RaftSettings;
import io.cinnabar.consensus.StepLimit;
import io.cinnabar.consensus.VotingState;
import io.cinnabar.engine.Engine;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.VersionRange;
import io.cinnabar.protocol.admin.ClusterHealth;
import io.cinnabar.protocol.admin.ReplicaHealth;
import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.replica.RaftEffects;
import io.cinnabar.replica.maintenance.MemoryMonitor;
import io.cinnabar.replica.maintenance.MemoryPressure;
import io.cinnabar.replica.request.RequestPath;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the replica's {@link ReplicaHealth}, and logs its changes. An idle leader appends {@code TIME} entries, so
 * under any load a healthy replica keeps syncing and applying. Confined to the core thread unless stated.
 */
public final class HealthMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);

    /** Longer than a failover, which is no stall. */
    private static final int STALL_ELECTION_TIMEOUT_COUNT = 4;

    private final RaftEffects raftEffects;
    private final RequestPath requests;
    private final MemoryMonitor memory;
    private final LongSupplier wallClock;
    private final StallDetector logSyncs;
    private final StallDetector metadataSyncs;
    private final StallDetector execution;
    private volatile LongSupplier certificateExpiryMillis = () -> ReplicaHealth.NO_CERTIFICATE;
    private volatile LongSupplier residentBytes = () -> 0;
    private long logTime;
    private boolean isDiskStalled;
    private boolean isExecutionStalled;
    private SalesState loggedSales = SalesState.RECOVERING;

    public HealthMonitor(
            RaftSettings settings,
            RaftEffects raftEffects,
            RequestPath requests,
            MemoryMonitor memory,
            LongSupplier wallClock) {
        this.wallClock = wallClock;
        this.raftEffects = raftEffects;
        this.requests = requests;
        this.memory = memory;
        long timeoutNanos =
                STALL_ELECTION_TIMEOUT_COUNT * TimeUnit.MILLISECONDS.toNanos(settings.electionTimeoutMillis());
        logSyncs = new StallDetector(timeoutNanos);
        metadataSyncs = new StallDetector(timeoutNanos);
        execution = new StallDetector(timeoutNanos);
    }

    /** Thread-safe. */
    public void setCertificateExpiry(LongSupplier expiryMillis) {
        certificateExpiryMillis = expiryMillis;
    }

    /** Thread-safe. */
    public void setResidentBytes(LongSupplier byteCount) {
        residentBytes = byteCount;
    }

    public void tick(long nowNanos, Engine engine) {
        Raft raft = raftEffects.getRaft();
        long syncedIndex = raft.getSyncedIndex();
        long metadataSequence = raftEffects.getPendingMetadataSequence();
        boolean isLogStalled = logSyncs.checkStall(syncedIndex < raft.getLastIndex(), syncedIndex, nowNanos);
        boolean isMetadataStalled = metadataSyncs.checkStall(metadataSequence != 0, metadataSequence, nowNanos);
        if (isDiskStalled != (isLogStalled || isMetadataStalled)) {
            isDiskStalled = !isDiskStalled;
            LOGGER.warn(
                    "isDiskStalled={} syncedIndex={} lastIndex={}", isDiskStalled, syncedIndex, raft.getLastIndex());
        }
        isExecutionStalled = execution.checkStall(
                true, engine.isStarted() ? engine.getAppliedPoint().index() : 0, nowNanos);
        logTime = engine.isStarted() ? engine.getDispatchedPoint().logTime() : 0;
        SalesState sales = computeSalesState();
        // Under overload the refusal changes many times a second.
        if (sales != loggedSales && sales != SalesState.OVERLOADED) {
            loggedSales = sales;
            LOGGER.info("sales={}: {}", sales, sales.getDescription());
        }
    }

    public boolean isDiskStalled() {
        return isDiskStalled;
    }

    /**
     * Returns the health that the status reports.
     *
     * @param hasWholeState whether the replica lacks no part of the state, and has no gap in its log
     */
    public ReplicaHealth getHealth(
            boolean hasWholeState,
            boolean hasAllEvents,
            List<String> warnings,
            VersionRange formatVersions,
            String siteName) {
        return new ReplicaHealth(
                computeSalesState(),
                hasWholeState && hasAllEvents && !isDiskStalled,
                isDiskStalled,
                certificateExpiryMillis.getAsLong(),
                SoftwareVersion.CURRENT,
                residentBytes.getAsLong(),
                raftEffects.getRaft().getVotingState() == VotingState.STALE,
                memory.isLocallyFull(),
                memory.countFullPartitions(),
                warnings,
                formatVersions,
                siteName,
                hasWholeState && !isDiskStalled && !hasAllEvents,
                raftEffects.getRaft().getMembership().toStatus());
    }

    /** Every replica names its own clock, so the cluster's status lists them all. */
    public @Nullable String findClockWarning() {
        long wallMillis = wallClock.getAsLong();
        long maxOffsetMillis = StepLimit.WHILE_RUNNING.toMillis();
        String advice;
        if (logTime - wallMillis > maxOffsetMillis) {
            advice = ClusterHealth.LOG_TIME_AHEAD_ADVICE;
        } else if (requests.getRefusal() != Refusal.CLOCK_UNSYNCHRONIZED) {
            return null;
        } else if (wallMillis - logTime > maxOffsetMillis) {
            advice = "Correct it if it is wrong. If a majority of the clocks is right, run `cinnabar confirm-time`.";
        } else {
            advice = "Correct the wrong clocks, or start the replicas that are down.";
        }
        return "Its wall clock shows %s, and log time is %s. %s"
                .formatted(Instant.ofEpochSecond(wallMillis / 1_000), Instant.ofEpochSecond(logTime / 1_000), advice);
    }

    private SalesState computeSalesState() {
        Refusal refusal = requests.getRefusal();
        if (wallClock.getAsLong() > certificateExpiryMillis.getAsLong()) {
            // It precedes the other states, which it causes as soon as a connection to a peer is lost.
            return SalesState.CERTIFICATE_EXPIRED;
        } else if (refusal == Refusal.NO_LEADER) {
            return SalesState.NO_LEADER;
        } else if (refusal == Refusal.CLOCK_UNSYNCHRONIZED) {
            return SalesState.CLOCK_UNSYNCHRONIZED;
        } else if (refusal == Refusal.DRAINING) {
            return SalesState.DRAINING;
        } else if (refusal != null && refusal != Refusal.OVERLOADED) {
            return SalesState.RECOVERING;
        } else if (isExecutionStalled) {
            return SalesState.STALLED;
        } else if (refusal == Refusal.OVERLOADED) {
            return SalesState.OVERLOADED;
        } else if (requests.isDiskFull()) {
            return SalesState.DISK_FULL;
        }
        return memory.getPressure() == MemoryPressure.NONE ? SalesState.RUNNING : SalesState.MEMORY_FULL;
    }
}
