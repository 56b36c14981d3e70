package io.cinnabar.verification.faults.injection;

import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.history.Promise;
import io.cinnabar.verification.faults.workload.CheckedLoad;
import io.cinnabar.verification.faults.workload.ClusterMonitor;
import io.cinnabar.verification.faults.workload.Polling;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Injects faults that a seed chooses. A round has every {@link Fault}, in random order. The whole cluster recovers
 * after each, so at most a minority has lost data at any time, as the guarantees require.
 */
public final class FaultSchedule {
    public enum Fault {
        KILL_MINORITY,
        KILL_MAJORITY,
        KILL_ALL,
        PAUSE_MINORITY,
        PARTITION,
        ONE_WAY_PARTITION,
        RANDOM_LINKS,
        SLOW_LINK,
        ERASE,
        ROLLBACK_BY_REPLACING,
        ROLLBACK_IN_PLACE,
        KILL_DURING_RECOVERY,
        INTERRUPT_REJOIN,
        KILL_DURING_CHECKPOINT,
        TAKEOVER,
        KILL_AFTER_ADOPTION,
        FILL_MINORITY_DISKS,
        FILL_ALL_DISKS,
        FILL_DISKS_DURING_REJOIN
    }

    private static final int MAX_CHECKPOINT_POLL_COUNT = 200;

    /** A takeover then finds its standby starting, waiting or training. */
    private static final int MAX_STANDBY_MILLIS = 12_000;

    private static final int EXTRA_REJOIN_FAULT_COUNT = 8;

    /** These restart their victims themselves, and may have used up the minority that can lose data. */
    private static final Set<Fault> FAULTS_WITH_OWN_REJOIN =
            EnumSet.of(Fault.ERASE, Fault.ROLLBACK_BY_REPLACING, Fault.ROLLBACK_IN_PLACE, Fault.KILL_DURING_RECOVERY);

    /** These are left out unless the disks are limited. */
    private static final Set<Fault> DISK_SPACE_FAULTS =
            EnumSet.of(Fault.FILL_MINORITY_DISKS, Fault.FILL_ALL_DISKS, Fault.FILL_DISKS_DURING_REJOIN);

    private static final int SLOW_RECOVERY_BYTES_PER_SECOND = 8_000_000;

    private final FaultCluster cluster;
    private final ClusterMonitor monitor;
    private final CheckedLoad load;
    private final Findings findings;
    private final Consumer<String> eventLog;
    private final Random random;
    private final RejoinFaults rejoinFaults;
    private final DiskSpaceFaults diskSpaceFaults;
    private final AdoptionFaults adoptionFaults;
    private int maxMinoritySize;
    private final List<Fault> remainingFaults = new ArrayList<>();

    public FaultSchedule(
            FaultCluster cluster, CheckedLoad load, long seed, Findings findings, Consumer<String> eventLog) {
        this.cluster = cluster;
        this.load = load;
        this.findings = findings;
        this.eventLog = eventLog;
        monitor = cluster.getMonitor();
        random = new Random(Hashes.mixBits(seed));
        rejoinFaults = new RejoinFaults(cluster, load, findings, random);
        diskSpaceFaults = new DiskSpaceFaults(cluster, load, random);
        adoptionFaults = new AdoptionFaults(cluster, load, findings, random);
    }

    /** Injects the next fault, and returns once the cluster has recovered from it. */
    public void injectNextFault() {
        if (remainingFaults.isEmpty()) {
            remainingFaults.addAll(List.of(Fault.values()));
            remainingFaults.addAll(Collections.nCopies(EXTRA_REJOIN_FAULT_COUNT, Fault.INTERRUPT_REJOIN));
            if (cluster.hasLimitedDisks()) {
                remainingFaults.addAll(Collections.nCopies(EXTRA_REJOIN_FAULT_COUNT, Fault.FILL_DISKS_DURING_REJOIN));
            } else {
                remainingFaults.removeAll(DISK_SPACE_FAULTS);
            }
            Collections.shuffle(remainingFaults, random);
        }
        maxMinoritySize = monitor.listReplicaIds().size() / 2;
        Fault fault = remainingFaults.removeLast();
        int leaderId = monitor.waitForLeader().replicaId();
        eventLog.accept("fault " + fault + ", leader " + leaderId);
        findings.incrementCounter("fault_" + fault.name().toLowerCase(Locale.ROOT));
        List<Integer> minority = chooseReplicas(random.nextInt(3) == 0 ? 1 : maxMinoritySize, leaderId);
        switch (fault) {
            case KILL_MINORITY, INTERRUPT_REJOIN -> requireProgressAfter(() -> cluster.killReplicas(minority));
            case KILL_MAJORITY -> killAndRestartMajority(chooseReplicas(maxMinoritySize + 1, leaderId));
            case KILL_ALL -> killAndRestartMajority(chooseReplicas(2 * maxMinoritySize + 1, leaderId));
            case PAUSE_MINORITY -> requireProgressAfter(() -> cluster.pauseReplicas(minority));
            case PARTITION -> requireProgressAfter(() -> cluster.isolateReplicas(minority));
            case ONE_WAY_PARTITION -> requireProgressAfter(() -> blockOneDirection(minority));
            case RANDOM_LINKS -> blockRandomLinks();
            case SLOW_LINK ->
                requireProgressAfter(() -> minority.forEach(replicaId -> {
                    eventLog.accept("throttle " + replicaId);
                    cluster.getNetwork().limitBandwidth(replicaId, random.nextInt(50_000, 1_000_000));
                }));
            case ERASE -> eraseData(minority);
            case ROLLBACK_BY_REPLACING -> rollBackData(minority, RestoreMethod.REPLACING_DIRECTORY);
            case ROLLBACK_IN_PLACE -> rollBackData(minority, RestoreMethod.OVERWRITING_FILES);
            case KILL_DURING_RECOVERY -> interruptRecovery(minority);
            case KILL_DURING_CHECKPOINT -> killDuringCheckpoint(minority);
            case TAKEOVER -> killBesideStandbys(random.nextInt(3) == 0 ? monitor.listReplicaIds() : minority);
            case KILL_AFTER_ADOPTION -> adoptionFaults.killAfterAdoption(minority);
            case FILL_MINORITY_DISKS -> diskSpaceFaults.fillMinority(minority);
            case FILL_ALL_DISKS -> diskSpaceFaults.fillAll();
            case FILL_DISKS_DURING_REJOIN -> diskSpaceFaults.fillDuringRejoin(minority);
        }
        rejoinStoppedReplicas(fault);
        cluster.recoverAll();
        load.waitForAcknowledgement();
        sleepUpTo(500);
    }

    private void requireProgressAfter(Runnable minorityFault) {
        minorityFault.run();
        load.waitForAcknowledgement();
        sleepUpTo(4000);
    }

    private void killAndRestartMajority(List<Integer> victims) {
        cluster.killReplicas(victims);
        long killNanos = System.nanoTime();
        sleepUpTo(3000);
        if (load.hasAcknowledgementSince(killNanos)) {
            findings.reportViolation(
                    Promise.NO_COMMIT_WITHOUT_MAJORITY, "a command was acknowledged without replicas " + victims);
        }
        cluster.startReplicas(victims.subList(maxMinoritySize, victims.size()));
        load.waitForAcknowledgement();
    }

    private void blockOneDirection(List<Integer> minority) {
        List<Integer> majority = cluster.listOtherReplicas(minority);
        if (random.nextBoolean()) {
            blockLinks(minority, majority);
        } else {
            blockLinks(majority, minority);
        }
    }

    /** No majority need stay connected, so progress is not required. */
    private void blockRandomLinks() {
        for (int round = 0; round < 3; round++) {
            cluster.getNetwork().healAll();
            for (int senderId : monitor.listReplicaIds()) {
                blockLinks(
                        List.of(senderId),
                        cluster.listOtherReplicas(List.of(senderId)).stream()
                                .filter(_ -> random.nextInt(3) == 0)
                                .toList());
            }
            sleepUpTo(2500);
        }
    }

    private void blockLinks(List<Integer> senderIds, List<Integer> receiverIds) {
        eventLog.accept("block " + senderIds + " to " + receiverIds);
        cluster.getNetwork().blockOneWay(senderIds, receiverIds);
    }

    private void eraseData(List<Integer> victims) {
        loseRecentCommits(victims, () -> victims.forEach(cluster::eraseData));
    }

    private void rollBackData(List<Integer> victims, RestoreMethod method) {
        victims.forEach(cluster::copyData);
        loseRecentCommits(victims, () -> victims.forEach(replicaId -> cluster.restoreData(replicaId, method)));
    }

    /**
     * Half the time, the victims lose commits that only a bare majority has, and return among the replicas that never had
     * them. Together those would be a majority if the victims voted.
     */
    private void loseRecentCommits(List<Integer> victims, Runnable dataLoss) {
        List<Integer> laggards = random.nextBoolean()
                ? List.of()
                : cluster.listOtherReplicas(victims).subList(0, maxMinoritySize);
        requireProgressAfter(() -> cluster.isolateReplicas(laggards));
        dataLoss.run();
        cluster.getNetwork().healAll();
        if (!laggards.isEmpty()) {
            cluster.isolateReplicas(
                    Stream.concat(victims.stream(), laggards.stream()).toList());
        }
        cluster.startReplicas(victims);
        victims.forEach(this::waitForStart);
        sleepUpTo(laggards.isEmpty() ? 500 : 4000);
    }

    private void interruptRecovery(List<Integer> victims) {
        requireProgressAfter(() -> cluster.killReplicas(victims));
        int replicaId = victims.getFirst();
        if (random.nextBoolean()) {
            cluster.eraseData(replicaId);
        }
        // The state is small, so only a slow link makes the recovery long enough to interrupt.
        cluster.getNetwork().limitBandwidth(replicaId, SLOW_RECOVERY_BYTES_PER_SECOND);
        for (int round = 0; round < 3; round++) {
            cluster.startReplicas(
                    monitor.listReplicaIds(),
                    "--route",
                    List.of("auto", "replay", "transfer").get(random.nextInt(3)));
            waitForStart(replicaId);
            sleepUpTo(700);
            if (monitor.fetchStatus(replicaId)
                    .filter(status -> !status.isServing())
                    .isPresent()) {
                findings.incrementCounter("recoveries_interrupted");
            }
            int leaderId = monitor.waitForLeader().replicaId();
            cluster.killReplicas(random.nextBoolean() ? List.of(replicaId) : chooseReplicas(1, leaderId));
        }
    }

    /** Aims a further fault at most rejoins of killed replicas. The others take the route that they choose. */
    private void rejoinStoppedReplicas(Fault fault) {
        List<Integer> stoppedIds = monitor.listReplicaIds().stream()
                .filter(replicaId ->
                        !cluster.getProcesses().getReplica(replicaId).isRunning())
                .toList();
        if (stoppedIds.isEmpty() && !FAULTS_WITH_OWN_REJOIN.contains(fault)) {
            return;
        }
        findings.incrementCounter("rejoins");
        if (fault == Fault.INTERRUPT_REJOIN || (!FAULTS_WITH_OWN_REJOIN.contains(fault) && random.nextInt(3) > 0)) {
            rejoinFaults.interruptRejoin(stoppedIds);
        }
    }

    private void killDuringCheckpoint(List<Integer> victims) {
        int replicaId = victims.getFirst();
        monitor.sendRequest(replicaId, AdminRequest.CHECKPOINT).join();
        for (int pollCount = 0; pollCount < MAX_CHECKPOINT_POLL_COUNT; pollCount++) {
            if (monitor.fetchStatus(replicaId)
                    .filter(ReplicaStatus::isCheckpointing)
                    .isPresent()) {
                findings.incrementCounter("checkpoints_interrupted");
                break;
            }
            Polling.sleepMillis(2);
        }
        sleepUpTo(50);
        requireProgressAfter(() -> cluster.killReplicas(victims));
    }

    /** Half the time the processes are paused first, and their standbys must keep waiting. */
    private void killBesideStandbys(List<Integer> victims) {
        cluster.startStandbys(victims);
        sleepUpTo(MAX_STANDBY_MILLIS);
        if (random.nextBoolean()) {
            cluster.pauseReplicas(victims);
            sleepUpTo(3000);
        }
        requireProgressAfter(() -> cluster.killBesideStandbys(victims));
    }

    private void waitForStart(int replicaId) {
        monitor.waitForStatus(replicaId, "answers", _ -> true);
    }

    /** Returns {@code count} replicas in random order; half the time the leader is put first. */
    private List<Integer> chooseReplicas(int count, int leaderId) {
        List<Integer> replicaIds = new ArrayList<>(monitor.listReplicaIds());
        Collections.shuffle(replicaIds, random);
        if (random.nextBoolean()) {
            Collections.swap(replicaIds, 0, replicaIds.indexOf(leaderId));
        }
        return List.copyOf(replicaIds.subList(0, count));
    }

    private void sleepUpTo(int maxMillis) {
        Polling.sleepMillis(random.nextInt(maxMillis));
    }
}
