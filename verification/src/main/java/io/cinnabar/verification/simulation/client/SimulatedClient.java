package io.cinnabar.verification.simulation.client;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.check.TrackedCommand;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends one batch at a time to a random replica, and repeats unanswered commands with the same request ids. */
public final class SimulatedClient {
    private static final int MAX_BATCH_COUNT = 6;
    private static final int MAX_ATTEMPT_COUNT = 12;
    private static final double READ_PROBABILITY = 0.35;
    private static final double RESPONSE_LOSS_PROBABILITY = 0.03;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final Workload workload;
    private final long intervalNanos;
    private final long timeoutNanos;
    private List<TrackedCommand> commands = List.of();
    private @Nullable Attempt currentAttempt;
    private List<TrackedCommand> deferredCommands = List.of();
    private @Nullable String retailer;
    private int attemptCount;
    private boolean isStopped;

    /** Starts the client, which waits about {@code intervalNanos} between attempts. */
    public SimulatedClient(SimulatedCluster cluster, Workload workload, long intervalNanos) {
        this.cluster = cluster;
        this.workload = workload;
        this.intervalNanos = intervalNanos;
        context = cluster.getContext();
        timeoutNanos = context.drawLogUniform(50 * EventQueue.MILLISECOND, EventQueue.SECOND);
        scheduleAttempt();
    }

    public void stop() {
        isStopped = true;
    }

    private void scheduleAttempt() {
        context.events().schedule(context.random().nextLong(2 * intervalNanos), this::sendAttempt);
    }

    private void sendAttempt() {
        if (isStopped) {
            return;
        }
        if (context.oracle().getLastIndex() == 0) {
            scheduleAttempt(); // A deadline needs the log time.
            return;
        }
        SimulatedMachine machine = context.drawElement(cluster.getMachines());
        int count = context.random().nextInt(1, MAX_BATCH_COUNT + 1);
        Attempt attempt;
        if (!commands.isEmpty()) {
            context.counters().increment(Counter.RETRIES);
            attempt = Attempt.sendCommands(context, machine, commands, retailer);
        } else if (!deferredCommands.isEmpty()) {
            attempt = sendFirstAttempt(machine, deferredCommands);
        } else if (context.drawChance(READ_PROBABILITY)) {
            attempt = Attempt.sendReads(
                    context,
                    machine,
                    Stream.generate(workload::drawQuery).limit(1 + count / 2).toList());
        } else {
            long windowMillis = context.drawLogUniform(500, 10_000);
            attempt = sendFirstAttempt(
                    machine,
                    Stream.generate(() -> workload.drawTrackedCommand(windowMillis))
                            .limit(count)
                            .toList());
        }
        currentAttempt = attempt;
        if (!context.drawChance(RESPONSE_LOSS_PROBABILITY)) {
            attempt.setAnswerListener(() -> finishAttempt(attempt, attempt.hasResults()));
        }
        context.events().schedule(timeoutNanos, () -> finishAttempt(attempt, false));
    }

    /** Sends some batches as a retailer. A late retry keeps its caller, and is deferred to the next batch if that differs. */
    private Attempt sendFirstAttempt(SimulatedMachine machine, List<TrackedCommand> candidates) {
        // Entries name their caller from version 7 on, and no release with the role retail writes an earlier version.
        boolean prefersRetail = context.oracle().getFormatVersion() >= FormatVersion.V7
                && context.oracle().getLastIndex() % 3 == 0
                && candidates.stream()
                        .noneMatch(command -> command.getCommand().getOpcode().isAdministrative());
        boolean isRetail = candidates.getFirst().resolveIsRetail(prefersRetail);
        Map<Boolean, List<TrackedCommand>> byCaller =
                candidates.stream().collect(Collectors.groupingBy(command -> command.resolveIsRetail(prefersRetail)));
        commands = byCaller.getOrDefault(isRetail, List.of());
        deferredCommands = byCaller.getOrDefault(!isRetail, List.of());
        retailer = isRetail ? CallerNames.formatRetailer("agency", 4) : null;
        attemptCount = 0;
        return Attempt.sendCommands(context, machine, commands, retailer);
    }

    private void finishAttempt(Attempt attempt, boolean hasResults) {
        if (!attempt.equals(currentAttempt)) {
            return;
        }
        currentAttempt = null;
        for (int index = 0; hasResults && index < commands.size(); index++) {
            Object reply = attempt.decodeResult(index, commands.get(index).getOperation());
            if (reply != null) {
                workload.recordResult(TrackedCommand.unwrapResult(reply));
            }
        }
        if (hasResults || ++attemptCount >= MAX_ATTEMPT_COUNT) {
            commands = List.of();
        }
        scheduleAttempt();
    }
}
