package io.cinnabar.verification.faults.injection;

import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.workload.CheckedLoad;
import io.cinnabar.verification.faults.workload.ClusterMonitor;
import io.cinnabar.verification.faults.workload.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Predicate;

/**
 * Restarts killed replicas, and aims a fault at a stage of one rejoin: while the replica has a log gap, or while it serves
 * and is not yet a complete copy. A slow link makes those stages long enough to hit.
 */
final class RejoinFaults {
    private enum Fault {
        KILL_SELF,
        KILL_OTHERS,
        KILL_ALL,
        PAUSE_SELF,
        PAUSE_OTHERS,
        ISOLATE_SELF,
        ISOLATE_OTHERS,
        RESTORE_SELF,
        RESTORE_OTHER
    }

    /** Several times the log's bytes for each request, because the log shares the link with many transfer streams. */
    private static final long LINK_BYTES_PER_REQUEST = 7000;

    private static final long MIN_LINK_BYTES_PER_SECOND = 8_000_000;

    /** One fault in this many hits the start of the gap. The others wait until the replica serves, still with its gap. */
    private static final int GAP_STAGE_PERIOD = 5;

    private static final int STAGE_POLL_MILLIS = 5;
    private static final Duration STAGE_TIMEOUT = Duration.ofSeconds(10);

    private final FaultCluster cluster;
    private final ClusterMonitor monitor;
    private final CheckedLoad load;
    private final Findings findings;
    private final Random random;
    private final List<Fault> remainingFaults = new ArrayList<>();

    RejoinFaults(FaultCluster cluster, CheckedLoad load, Findings findings, Random random) {
        this.cluster = cluster;
        this.load = load;
        this.findings = findings;
        this.random = random;
        monitor = cluster.getMonitor();
    }

    /** Aims at the first of {@code stoppedIds}, a minority, and returns once all have recovered. No replica may have lost data. */
    void interruptRejoin(List<Integer> stoppedIds) {
        if (remainingFaults.isEmpty()) {
            remainingFaults.addAll(List.of(Fault.values()));
            Collections.shuffle(remainingFaults, random);
        }
        Fault fault = remainingFaults.removeLast();
        int replicaId = stoppedIds.getFirst();
        List<Integer> others = chooseOtherMinority(replicaId);
        if (fault == Fault.RESTORE_SELF || fault == Fault.RESTORE_OTHER) {
            cluster.copyData(fault == Fault.RESTORE_SELF ? replicaId : others.getFirst());
        }
        load.getBulkSales().buyAll();
        cluster.getNetwork()
                .limitBandwidth(
                        replicaId,
                        Math.max(MIN_LINK_BYTES_PER_SECOND, LINK_BYTES_PER_REQUEST * load.getRequestsPerSecond()));
        cluster.startReplicas(stoppedIds, "--route", "transfer");

        ReplicaStatus status = waitForStage(
                replicaId,
                remainingFaults.size() % GAP_STAGE_PERIOD == 0 ? RejoinFaults::hasGap : ReplicaStatus::isServing);
        injectFault(fault, replicaId, others);
        findings.incrementCounter("rejoins_aimed_at");
        if (hasGap(status)) {
            findings.incrementCounter("rejoins_hit_with_gap");
            findings.incrementCounter("gap_hit_by_" + fault.name().toLowerCase(Locale.ROOT));
        }
        if (status.isServing() && !status.health().isComplete()) {
            findings.incrementCounter("rejoins_hit_serving_incomplete");
        }
        // After a fault of the others, the majority needs this replica's acknowledgements.
        cluster.getNetwork().limitBandwidth(replicaId, Integer.MAX_VALUE);
        load.waitForAcknowledgement();
        Polling.sleepMillis(random.nextInt(1500));
        cluster.recoverAll();
        load.getBulkSales().checkAndRetire(replicaId);
    }

    private void injectFault(Fault fault, int replicaId, List<Integer> others) {
        switch (fault) {
            case KILL_SELF -> cluster.killReplicas(List.of(replicaId));
            case KILL_OTHERS -> cluster.killReplicas(others);
            case KILL_ALL -> {
                cluster.killReplicas(monitor.listReplicaIds());
                cluster.startReplicas(cluster.listOtherReplicas(others));
            }
            case PAUSE_SELF -> cluster.pauseReplicas(List.of(replicaId));
            case PAUSE_OTHERS -> cluster.pauseReplicas(others);
            case ISOLATE_SELF -> cluster.isolateReplicas(List.of(replicaId));
            case ISOLATE_OTHERS -> cluster.isolateReplicas(others);
            case RESTORE_SELF -> restoreAndStart(replicaId);
            case RESTORE_OTHER -> restoreAndStart(others.getFirst());
        }
    }

    private void restoreAndStart(int replicaId) {
        cluster.restoreData(replicaId, RestoreMethod.values()[random.nextInt(RestoreMethod.values().length)]);
        cluster.startReplicas(List.of(replicaId));
    }

    /** Returns the first status in {@code stage}, or the latest one if the rejoin has passed it or is slow. */
    private ReplicaStatus waitForStage(int replicaId, Predicate<ReplicaStatus> stage) {
        ReplicaStatus status = monitor.waitForStatus(replicaId, "answers", _ -> true);
        long deadlineNanos = System.nanoTime() + STAGE_TIMEOUT.toNanos();
        while (!stage.test(status) && !status.isFullMember() && System.nanoTime() - deadlineNanos < 0) {
            Polling.sleepMillis(STAGE_POLL_MILLIS);
            status = monitor.waitForStatus(replicaId, "answers", _ -> true);
        }
        return status;
    }

    /** Returns the largest minority without {@code replicaId}; half the time the leader is put first. */
    private List<Integer> chooseOtherMinority(int replicaId) {
        List<Integer> replicaIds = new ArrayList<>(cluster.listOtherReplicas(List.of(replicaId)));
        Collections.shuffle(replicaIds, random);
        if (random.nextBoolean()) {
            Collections.swap(
                    replicaIds, 0, replicaIds.indexOf(monitor.waitForLeader().replicaId()));
        }
        return List.copyOf(replicaIds.subList(0, replicaIds.size() / 2));
    }

    /** A gap opens when the log skips, and closes with the transferred checkpoint. */
    private static boolean hasGap(ReplicaStatus status) {
        List<String> events = status.recovery().timeline().stream()
                .map(RecoveryStatus.Event::name)
                .toList();
        return events.contains("log_skipped")
                && !events.contains("checkpoint_committed")
                && !status.health().isComplete();
    }
}
