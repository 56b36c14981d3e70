package io.cinnabar.verification.simulation.client;

import io.cinnabar.consensus.StepLimit;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.storage.EntryType;
import io.cinnabar.verification.simulation.check.Invariant;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Checks that a cluster without faults becomes fully healthy. */
public final class ProgressChecker {
    public static final long TIMEOUT_NANOS = 60 * EventQueue.SECOND;

    private static final int MIN_COMMIT_COUNT = 10;

    /** The replicas' tolerance of 10 s, less a margin for the delay of a reading. */
    private static final long AGREEMENT_MILLIS = 8_000;

    private static final long BACKLOG_POLL_NANOS = 2 * EventQueue.SECOND;
    private static final long POLL_NANOS = 50 * EventQueue.MILLISECOND;
    private static final long RETRY_NANOS = EventQueue.SECOND;
    private static final long SLOW_RETRY_NANOS = 5 * EventQueue.SECOND;
    private static final DepartureId DEPARTURE = Workload.createDepartureId("progress");

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final long endNanos;

    private final long retryNanos;
    private final List<SimulatedMachine> intactMachines;

    private ProgressChecker(SimulatedCluster cluster, List<SimulatedMachine> machines, long retryNanos) {
        intactMachines = machines;
        this.retryNanos = retryNanos;
        this.cluster = cluster;
        context = cluster.getContext();
        endNanos = context.events().getNanos() + TIMEOUT_NANOS;
    }

    /** Waits until each of {@code machines} has answered a command and a read, votes, and has the oracle's digest. */
    public static void checkProgress(SimulatedCluster cluster, List<SimulatedMachine> machines) {
        ProgressChecker checker = new ProgressChecker(cluster, machines, RETRY_NANOS);
        machines.forEach(machine -> checker.checkRequests(() -> machine));
        checker.checkDigests(machines);
    }

    /** Waits until the log has grown, which it must also under a load that delays every new request for long. */
    public static void checkCommits(SimulatedCluster cluster, List<SimulatedMachine> machines) {
        ProgressChecker checker = new ProgressChecker(cluster, machines, RETRY_NANOS);
        SimulationContext context = cluster.getContext();
        long endIndex = context.oracle().getLastIndex() + MIN_COMMIT_COUNT;
        while (!context.events().runUntil(() -> context.oracle().getLastIndex() >= endIndex, RETRY_NANOS)) {
            if (context.events().getNanos() >= checker.endNanos) {
                throw Invariant.PROGRESS.createViolation(
                        "index=%d is not committed after %d s without new faults:%s",
                        endIndex, TIMEOUT_NANOS / EventQueue.SECOND, cluster.describeReplicas());
            }
            machines.forEach(checker::correctClocksIfRequested);
        }
    }

    /** Waits until one of {@code machines}, whose disks and links may be slow, has answered a command and a read. */
    public static void checkSales(SimulatedCluster cluster, List<SimulatedMachine> machines) {
        waitForBacklog(cluster.getContext());
        ProgressChecker checker = new ProgressChecker(cluster, machines, SLOW_RETRY_NANOS);
        checker.checkRequests(() -> checker.context.drawElement(machines));
    }

    /** A leader's window is a few KiB here, so on slow disks and links the commands of a stopped load commit for long. */
    public static void waitForBacklog(SimulationContext context) {
        long endNanos = context.events().getNanos() + 10 * TIMEOUT_NANOS;
        long startIndex;
        do {
            startIndex = context.oracle().getLastIndex();
            context.events().runFor(BACKLOG_POLL_NANOS);
        } while (context.events().getNanos() < endNanos
                && LongStream.rangeClosed(startIndex + 1, context.oracle().getLastIndex())
                        .anyMatch(index -> context.oracle().getEntry(index).type() == EntryType.COMMANDS));
    }

    private void checkRequests(Supplier<SimulatedMachine> machines) {
        repeatUntilResults(
                machines,
                machine -> Attempt.sendCommands(
                        context,
                        machine,
                        List.of(context.oracle().trackCommand(Workload.createLoadCommand(DEPARTURE), 10_000))));
        repeatUntilResults(
                machines, machine -> Attempt.sendReads(context, machine, List.of(new Query.GetDeparture(DEPARTURE))));
    }

    private void repeatUntilResults(Supplier<SimulatedMachine> machines, Function<SimulatedMachine, Attempt> sender) {
        while (true) {
            SimulatedMachine machine = machines.get();
            if (machine.isServing()) {
                Attempt attempt = sender.apply(machine);
                if (context.events().runUntil(attempt::isAnswered, retryNanos) && attempt.hasResults()) {
                    return;
                }
            }
            waitForNextPoll(machine, "answers no request");
        }
    }

    private void checkDigests(List<SimulatedMachine> machines) {
        long startIndex = context.oracle().getLastIndex();
        long requestNanos = 0;
        for (SimulatedMachine machine : machines) {
            while (!machine.isServing()
                    || !machine.getStatus().isFullMember()
                    || machine.getChecker().getMatchingDigestIndex() <= startIndex) {
                if (context.events().getNanos() >= requestNanos) {
                    requestNanos = context.events().getNanos() + RETRY_NANOS;
                    context.drawElement(machines).administer(AdminRequest.COMPUTE_DIGEST);
                }
                waitForNextPoll(machine, "does not vote or lacks the oracle's digest");
            }
        }
    }

    private void waitForNextPoll(SimulatedMachine machine, String problem) {
        if (context.events().getNanos() > endNanos) {
            throw Invariant.PROGRESS.createViolation(
                    "replicaId=%d %s after %d s without new faults:%s",
                    machine.getId(), problem, TIMEOUT_NANOS / EventQueue.SECOND, cluster.describeReplicas());
        }
        correctClocksIfRequested(machine);
        context.events().runFor(POLL_NANOS);
    }

    /** Does what the status asks of the operator. Without a failed replica, only a withheld step may need it. */
    private void correctClocksIfRequested(SimulatedMachine machine) {
        correctClocksIfStepIsWithheld(cluster);
        if (intactMachines.size() < cluster.getMachines().size()
                && !hasAgreeingMajority()
                && machine.isResponsive()
                && machine.getStatus().health().sales() == SalesState.CLOCK_UNSYNCHRONIZED) {
            cluster.getMachines().forEach(member -> member.setWallOffsetMillis(0));
        }
    }

    /** Corrects all clocks if the leader refuses requests, and a majority of the voters' clocks is beyond the step limit. */
    public static void correctClocksIfStepIsWithheld(SimulatedCluster cluster) {
        SimulatedMachine leader = cluster.findLeader();
        if (leader == null || leader.getStatus().health().sales() != SalesState.CLOCK_UNSYNCHRONIZED) {
            return;
        }
        long maxWallMillis = leader.getStatus().logTime() + StepLimit.WHILE_RUNNING.toMillis();
        List<Integer> aheadIds = cluster.listMachines(machine -> machine.getWallMillis() > maxWallMillis).stream()
                .map(SimulatedMachine::getId)
                .toList();
        if (leader.getMembership().getCurrentVoters().hasMajority(aheadIds::contains)) {
            cluster.getMachines().forEach(machine -> machine.setWallOffsetMillis(0));
        }
    }

    /** Returns whether the intact replicas include a majority whose wall clocks agree, which must end a refusal by itself. */
    private boolean hasAgreeingMajority() {
        long[] wallMillis = intactMachines.stream()
                .mapToLong(SimulatedMachine::getWallMillis)
                .sorted()
                .toArray();
        int lastOffset = cluster.getMachines().size() / 2;
        return IntStream.range(lastOffset, wallMillis.length)
                .anyMatch(index -> wallMillis[index] - wallMillis[index - lastOffset] <= AGREEMENT_MILLIS);
    }
}
