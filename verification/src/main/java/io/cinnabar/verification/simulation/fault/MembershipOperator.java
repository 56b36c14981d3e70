package io.cinnabar.verification.simulation.fault;

import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.MembershipStatus.Phase;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.check.Invariant;
import io.cinnabar.verification.simulation.client.ProgressChecker;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.MachineProfile;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * An operator who adds, removes and moves voters, and cancels changes, while other faults are injected. It also aims
 * faults at the short phases of a change. A removed machine keeps restarting, with any old disk, for a while.
 */
public final class MembershipOperator {
    private static final List<Integer> VOTER_COUNTS = List.of(3, 3, 3, 5, 5, 7);
    private static final List<FaultKind> AIMED_FAULTS = List.of(
            FaultKind.POWER_LOSS,
            FaultKind.CRASH,
            FaultKind.CRASH_IN_WRITE,
            FaultKind.CLUSTER_POWER_LOSS,
            FaultKind.PARTITION,
            FaultKind.ONE_WAY_PARTITION,
            FaultKind.PAUSE,
            FaultKind.ERASURE,
            FaultKind.RESTORE,
            FaultKind.LEADERSHIP_TRANSFER);
    private static final long POLL_NANOS = 50 * EventQueue.MILLISECOND;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final FaultInjector injector;
    private final FaultContext faults;
    private final double aimedFaultProbability;

    /** The newest that any replica has. */
    private Membership newest;

    /** Takes steps until {@code injector} stops. */
    public MembershipOperator(SimulatedCluster cluster, FaultInjector injector) {
        this.cluster = cluster;
        this.injector = injector;
        context = cluster.getContext();
        faults = injector.getFaults();
        aimedFaultProbability = context.random().nextDouble();
        newest = cluster.getMachines().getFirst().getMembership();
        cluster.getMachines().forEach(this::watchMachine);
        scheduleStep();
    }

    /** Waits until the change in progress has ended, and erases every other machine. Call it once the faults have stopped. */
    public void finishChange() {
        long endNanos = context.events().getNanos() + ProgressChecker.TIMEOUT_NANOS;
        while (!isSettled()) {
            if (context.events().getNanos() > endNanos) {
                throw Invariant.PROGRESS.createViolation(
                        "membership=%s has not settled:%s", newest, cluster.describeReplicas());
            }
            correctClocksIfRequested();
            context.events().runFor(POLL_NANOS);
        }
        for (SimulatedMachine machine :
                cluster.listMachines(other -> !newest.getMembers().contains(other.getId()))) {
            if (newest.getRemovedIds().contains(machine.getId())
                    && !context.events().runUntil(() -> !machine.isRunning(), ProgressChecker.TIMEOUT_NANOS)) {
                throw Invariant.PROGRESS.createViolation(
                        "replicaId=%d is removed, but runs:%s", machine.getId(), cluster.describeReplicas());
            }
            retireMachine(machine);
        }
        cluster.setToleratedFaultCount(newest.getVoters().size() / 2);
    }

    /** A request that only a deposed leader has stored can still take effect, so every machine must agree. */
    private boolean isSettled() {
        // A crash can lose a membership that only its leader had.
        newest = cluster.getMachines().stream()
                .map(SimulatedMachine::getMembership)
                .reduce((first, second) -> second.isNewerThan(first) ? second : first)
                .orElseThrow();
        return newest.getPhase() == Phase.STABLE
                && cluster.listMachines(machine -> newest.getMembers().contains(machine.getId())).stream()
                        .allMatch(machine ->
                                machine.isServing() && machine.getMembership().equals(newest));
    }

    private void watchMachine(SimulatedMachine machine) {
        machine.setMembershipListener(membership -> observeMembership(machine, membership));
    }

    private void observeMembership(SimulatedMachine machine, Membership membership) {
        if (!membership.isNewerThan(newest)) {
            return;
        }
        context.trace("replica %d: membership=%s", machine.getId(), membership);
        if (membership.getChangeCount() > newest.getChangeCount()) {
            faults.incrementCounter(Counter.MEMBERSHIP_CHANGES);
        }
        if (membership.getPhase() == Phase.JOINT && newest.getPhase() == Phase.JOINT) {
            faults.incrementCounter(Counter.JOINT_ELECTIONS);
        }
        if (membership.getPhase() == Phase.JOINT
                && cluster.getMachines().stream().anyMatch(SimulatedMachine::hasGap)) {
            faults.incrementCounter(Counter.JOINT_PHASES_BESIDE_GAP);
        }
        newest = membership;
        for (int count = 0; count < 2 && context.drawChance(aimedFaultProbability); count++) {
            context.events()
                    .schedule(
                            context.drawLogUniform(10_000, 100 * EventQueue.MILLISECOND),
                            () -> injectAimedFault(machine));
        }
    }

    private void injectAimedFault(SimulatedMachine leader) {
        SimulatedMachine target = context.drawChance(0.4) ? leader : context.drawElement(cluster.getMachines());
        if (faults.canInjectFault() && cluster.getMachines().contains(target)) {
            context.drawElement(AIMED_FAULTS).inject(faults, target);
        }
    }

    private void scheduleStep() {
        context.events().schedule(context.random().nextLong(8 * POLL_NANOS), () -> {
            if (!faults.isStopped()) {
                takeStep();
                scheduleStep();
            }
        });
    }

    private void takeStep() {
        cluster.listMachines(machine -> newest.getRemovedIds().contains(machine.getId()) && context.drawChance(0.2))
                .forEach(this::retireMachine);
        if (context.drawChance(0.2)) {
            faults.getDataFaults().copyDisk(context.drawElement(cluster.getMachines()));
        }
        SimulatedMachine leader = cluster.findLeader();
        // Only a majority of the peers can expose a wrong execution, and new voters would lack its digest.
        if (leader == null || faults.isDivergenceUndetected()) {
            return;
        }
        Membership membership = leader.getMembership();
        if (membership.getPhase() == Phase.STABLE) {
            if (isSettled()) {
                cluster.setToleratedFaultCount(newest.getVoters().size() / 2);
            }
            beginChange(leader, membership);
        } else if (membership.getPhase() == Phase.LEARNING && context.drawChance(0.02)) {
            requestVoters(leader, membership.getCurrentVoters());
        }
    }

    private void beginChange(SimulatedMachine leader, Membership membership) {
        int voterCount = context.drawElement(VOTER_COUNTS);
        List<Integer> targetIds = new ArrayList<>(membership.getVoters().toList());
        Collections.shuffle(targetIds, context.random());
        int keptCount = Math.min(targetIds.size(), voterCount)
                - (context.drawChance(0.5) ? 0 : context.random().nextInt(1, 4));
        if ((keptCount == voterCount && voterCount == targetIds.size())
                || cluster.listMachines(faults.getDataFaults()::isVictim).size() > voterCount / 2
                || !cluster.canAddMachines(voterCount - keptCount)) {
            return;
        }
        cluster.setToleratedFaultCount(Math.min(cluster.getToleratedFaultCount(), voterCount / 2));
        targetIds.subList(keptCount, targetIds.size()).clear();
        while (targetIds.size() < voterCount) {
            SimulatedMachine machine = cluster.addMachine(MachineProfile.draw(context));
            injector.watchMachine(machine);
            watchMachine(machine);
            faults.scheduleStart(machine);
            targetIds.add(machine.getId());
        }
        requestVoters(leader, ReplicaSet.copyOf(targetIds));
    }

    private void requestVoters(SimulatedMachine leader, ReplicaSet voters) {
        context.trace("replica %d: request voters=%s", leader.getId(), voters);
        leader.administer(AdminRequest.createVoterChange(leader.getMembership().getChangeCount(), voters.toList()));
    }

    private void retireMachine(SimulatedMachine machine) {
        cluster.retireMachine(machine);
        faults.getDataFaults().forgetMachine(machine);
    }

    /** Does what the leader's status asks of the operator. */
    private void correctClocksIfRequested() {
        ProgressChecker.correctClocksIfStepIsWithheld(cluster);
        SimulatedMachine leader = cluster.findLeader();
        if (leader != null
                && leader.getStatus().health().warnings().stream()
                        .anyMatch(warning -> warning.contains("new voters are ahead"))) {
            cluster.getMachines().forEach(machine -> machine.setWallOffsetMillis(0));
        }
    }
}
