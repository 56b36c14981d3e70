package io.cinnabar.verification.faults.history;

import io.cinnabar.protocol.Operation;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Records the history of one {@link CoachModel} and checks, while it grows, that it is linearizable. Linearizability is
 * a local property, so the whole history is linearizable if that of every coach is. Confined to one thread.
 *
 * <p>Real-time order is the order of the calls to this class; it uses no clock for that. It keeps every configuration
 * (a state, and the open calls that have taken effect) that explains the events so far, and linearizes a call only when
 * a return requires it. An invocation is processed once its outcome is known, which prunes wrong orders at once.
 */
public final class LinearizabilityChecker {
    private static final int REPORTED_EVENT_COUNT = 40;

    /** One operation, from its first attempt to its outcome. */
    public static final class Call {
        private final long number;
        private final Operation<?> operation;
        private final int replicaId;
        private boolean isFinished;
        private @Nullable Observation observation;
        private int bitIndex;

        private Call(long number, Operation<?> operation, int replicaId) {
            this.number = number;
            this.operation = operation;
            this.replicaId = replicaId;
        }

        private boolean changesState() {
            return observation instanceof Observation.Changed;
        }
    }

    private record Event(Call call, boolean isReturn, long wallClockMillis) {
        @Override
        public String toString() {
            String text = isReturn
                    ? "returned " + Objects.toString(call.observation, "not applied")
                    : (call.replicaId == 0 ? "invoked " : "invoked on replica " + call.replicaId + " ")
                            + call.operation;
            return "  %s call %d %s".formatted(Instant.ofEpochMilli(wallClockMillis), call.number, text);
        }
    }

    private record Configuration(CoachModel state, long linearizedMask) {}

    private final Findings findings;
    private final Deque<Event> uncheckedEvents = new ArrayDeque<>();
    private final Deque<Event> recentEvents = new ArrayDeque<>();
    private final List<Call> openCalls = new ArrayList<>();
    private Set<Configuration> configurations = Set.of(new Configuration(CoachModel.EMPTY, 0));
    private long openMask;
    private long callCount;

    public LinearizabilityChecker(Findings findings) {
        this.findings = findings;
    }

    /** Must precede the first attempt. {@code replicaId} is 0 for any replica. At most 64 calls may overlap. */
    public Call recordInvocation(Operation<?> operation, int replicaId) {
        Call call = new Call(++callCount, operation, replicaId);
        uncheckedEvents.add(new Event(call, false, System.currentTimeMillis()));
        return call;
    }

    /** A null {@code observation} means that the call failed and was certainly not applied. */
    public void recordReturn(Call call, @Nullable Observation observation) {
        call.isFinished = true;
        call.observation = observation;
        uncheckedEvents.add(new Event(call, true, System.currentTimeMillis()));
        while (!uncheckedEvents.isEmpty() && uncheckedEvents.getFirst().call.isFinished) {
            checkEvent(uncheckedEvents.removeFirst());
        }
    }

    private void checkEvent(Event event) {
        recentEvents.add(event);
        if (recentEvents.size() > REPORTED_EVENT_COUNT) {
            recentEvents.removeFirst();
        }
        Call call = event.call;
        if (call.observation == null || configurations.isEmpty()) {
            return;
        }
        if (!event.isReturn) {
            if (openMask == -1) {
                throw new IllegalStateException("more than 64 calls overlap");
            }
            call.bitIndex = Long.numberOfTrailingZeros(~openMask);
            openMask |= 1L << call.bitIndex;
            openCalls.add(call);
            return;
        }
        Set<Configuration> successors = new HashSet<>();
        for (Configuration configuration : configurations) {
            linearizeUntil(call, configuration.state, configuration.linearizedMask, successors);
        }
        if (successors.isEmpty()) {
            findings.reportViolation(
                    Promise.LINEARIZABLE,
                    "no order explains call %d, %s, from state %s after these events:%n%s"
                            .formatted(
                                    call.number,
                                    call.operation,
                                    configurations.iterator().next().state,
                                    recentEvents.stream().map(Event::toString).collect(Collectors.joining("\n"))));
        }
        configurations = successors;
        openMask &= ~(1L << call.bitIndex);
        openCalls.remove(call);
    }

    private void linearizeUntil(Call returning, CoachModel state, long linearizedMask, Set<Configuration> successors) {
        // Reads and rejections change nothing, so linearizing them as early as possible excludes no order.
        long mask = linearizedMask;
        for (Call call : openCalls) {
            if (!isLinearized(call, mask)
                    && !call.changesState()
                    && state.applyOperation(call.operation).observation().equals(call.observation)) {
                mask |= 1L << call.bitIndex;
            }
        }
        if (isLinearized(returning, mask)) {
            successors.add(new Configuration(state, mask & ~(1L << returning.bitIndex)));
            return;
        }
        for (Call call : openCalls) {
            if (!isLinearized(call, mask) && call.changesState()) {
                CoachModel.Step step = state.applyOperation(call.operation);
                if (step.observation().equals(call.observation)) {
                    linearizeUntil(returning, step.state(), mask | (1L << call.bitIndex), successors);
                }
            }
        }
    }

    private static boolean isLinearized(Call call, long linearizedMask) {
        return (linearizedMask & (1L << call.bitIndex)) != 0;
    }
}
