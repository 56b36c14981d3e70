package io.cinnabar.verification.faults.injection;

import io.cinnabar.localcluster.LocalCluster;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.protocol.admin.MembershipStatus;
import io.cinnabar.protocol.admin.MembershipStatus.Phase;
import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.workload.CheckedLoad;
import io.cinnabar.verification.faults.workload.ClusterMonitor;
import io.cinnabar.verification.faults.workload.Polling;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Adds, moves and removes voters with {@code cinnabar member}, and injects one fault into each change. */
public final class MembershipFaults {
    private enum Fault {
        KILL_LEADER,
        KILL_ALL,
        ISOLATE_LEADER,
        ERASE,
        ROLLBACK
    }

    private final FaultCluster cluster;
    private final LocalCluster processes;
    private final ClusterMonitor monitor;
    private final CheckedLoad load;
    private final Findings findings;
    private final Consumer<String> eventLog;
    private final Random random;
    private final List<Integer> spareIds;

    public MembershipFaults(
            FaultCluster cluster, CheckedLoad load, long seed, Findings findings, Consumer<String> eventLog) {
        this.cluster = cluster;
        this.load = load;
        this.findings = findings;
        this.eventLog = eventLog;
        processes = cluster.getProcesses();
        monitor = cluster.getMonitor();
        random = new Random(~seed);
        spareIds = new ArrayList<>(processes.listSpareIds());
    }

    /** Makes one change, unless too few spare addresses remain, and returns once the cluster has recovered. */
    public void injectNextChange() {
        List<Integer> voterIds = new ArrayList<>(monitor.listReplicaIds());
        Collections.shuffle(voterIds, random);
        int targetCount = Math.clamp(voterIds.size() + 2L * random.nextInt(-1, 2), 3, 7);
        int keptCount = targetCount == voterIds.size()
                ? targetCount - random.nextInt(1, 3)
                : Math.min(targetCount, voterIds.size());
        if (targetCount - keptCount > spareIds.size()) {
            return;
        }
        List<Integer> removedIds = List.copyOf(voterIds.subList(keptCount, voterIds.size()));
        List<Integer> addedIds = List.copyOf(spareIds.subList(0, targetCount - keptCount));
        spareIds.removeAll(addedIds);
        List<Integer> targetIds = Stream.concat(voterIds.subList(0, keptCount).stream(), addedIds.stream())
                .sorted()
                .toList();
        Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
        Phase phase = Phase.values()[random.nextInt(1, Phase.values().length)];
        int victimId = voterIds.getFirst();
        eventLog.accept(
                "add %s and remove %s, with fault %s in phase %s".formatted(addedIds, removedIds, fault, phase));
        findings.incrementCounter("membership_changes");
        if (fault == Fault.ROLLBACK) {
            cluster.copyData(victimId);
        }

        int changeCount = getMembership().changeCount();
        CompletableFuture<?> command = beginChange(addedIds, removedIds);
        cluster.expectExits(removedIds);
        monitor.setReplicaIds(
                Stream.concat(voterIds.stream(), addedIds.stream()).sorted().toList());
        cluster.startReplicas(addedIds);
        waitForPhase(phase, changeCount);
        injectFault(fault, victimId);
        Polling.sleepMillis(random.nextInt(2_000));
        cluster.getNetwork().healAll();
        cluster.startReplicas(monitor.listReplicaIds());

        waitForPhase(Phase.STABLE, changeCount + 1);
        command.join();
        monitor.setReplicaIds(targetIds);
        removedIds.forEach(this::eraseRemovedReplica);
        if (!removedIds.isEmpty()) {
            processes.runCommand(listRemovalArguments(removedIds));
        }
        cluster.recoverAll();
        load.waitForAcknowledgement();
    }

    /** The command that only removes waits for the end of the change, so it runs beside the fault. */
    private CompletableFuture<?> beginChange(List<Integer> addedIds, List<Integer> removedIds) {
        if (addedIds.isEmpty()) {
            return CompletableFuture.runAsync(
                    () -> processes.runCommand(listRemovalArguments(removedIds)),
                    task -> Thread.ofPlatform().daemon().start(task));
        }
        List<String> arguments = new ArrayList<>(
                List.of("member", "add", processes.getDirectory().toString()));
        addedIds.forEach(replicaId -> arguments.add("--address=" + processes.getAddress(replicaId)));
        removedIds.forEach(replicaId -> arguments.add("--replaces=" + replicaId));
        processes.runCommand(arguments);
        return CompletableFuture.completedFuture(null);
    }

    private List<String> listRemovalArguments(List<Integer> removedIds) {
        return Stream.concat(Stream.of("member", "remove", processes.getDirectory()), removedIds.stream())
                .map(Object::toString)
                .toList();
    }

    /** A joint membership lasts milliseconds, so the wait often ends in a later phase. */
    private void waitForPhase(Phase phase, int changeCount) {
        Polling.waitUntil("the membership reaches phase " + phase, () -> {
            MembershipStatus membership = getMembership();
            return membership.changeCount() > changeCount
                    || (membership.changeCount() == changeCount
                            && membership.phase().compareTo(phase) >= 0);
        });
    }

    private MembershipStatus getMembership() {
        return Objects.requireNonNull(monitor.waitForLeader().health().membership());
    }

    private void injectFault(Fault fault, int victimId) {
        List<Integer> leaderIds = List.of(monitor.waitForLeader().replicaId());
        switch (fault) {
            case KILL_LEADER -> cluster.killReplicas(leaderIds);
            case KILL_ALL -> cluster.killReplicas(monitor.listReplicaIds());
            case ISOLATE_LEADER -> cluster.isolateReplicas(leaderIds);
            case ERASE -> cluster.eraseData(victimId);
            case ROLLBACK -> cluster.restoreData(victimId, RestoreMethod.REPLACING_DIRECTORY);
        }
    }

    private void eraseRemovedReplica(int replicaId) {
        ReplicaProcess replica = processes.getReplica(replicaId);
        Polling.waitForValue(
                "the removed replica " + replicaId + " exits",
                () -> Optional.of(replica).filter(process -> !process.isRunning()));
        cluster.eraseData(replicaId);
    }
}
