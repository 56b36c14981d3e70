package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.client.named.DefinitionReadScheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Limits the definitions that one event loop reads at a time. The largest takes a millisecond to decode, so thousands
 * at once would fill the heap with results and block the loop. Confined to that loop.
 */
final class DefinitionReadQueue implements DefinitionReadScheduler {
    /** The last request that starts may exceed it. */
    static final int MAX_STARTED_COUNT = 32;

    /** In definitions. The connection limit does not bound them, because a request outlives a closed connection. */
    static final int MAX_WAITING_COUNT = 16 * 1024;

    static final Duration MAX_WAIT = Duration.ofSeconds(5);

    private record WaitingRequest(
            int definitionCount,
            long sequenceNumber,
            long deadlineNanos,
            Supplier<CompletableFuture<Void>> reads,
            CompletableFuture<Void> result) {}

    private final LongSupplier nanoClock;
    private final SequencedSet<WaitingRequest> requestsByArrival = new LinkedHashSet<>();

    /** The request with the fewest definitions is first, so a plain sale does not wait behind long journeys. */
    private final NavigableSet<WaitingRequest> requestsByPriority = new TreeSet<>(
            Comparator.comparingInt(WaitingRequest::definitionCount).thenComparingLong(WaitingRequest::sequenceNumber));

    private long nextSequenceNumber;
    private int waitingCount;
    private int startedCount;

    /** Prevents recursion if reads complete at once. */
    private boolean isDispatching;

    DefinitionReadQueue(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    @Override
    public CompletableFuture<Void> scheduleReads(int definitionCount, Supplier<CompletableFuture<Void>> reads) {
        WaitingRequest request = new WaitingRequest(
                definitionCount,
                nextSequenceNumber++,
                nanoClock.getAsLong() + MAX_WAIT.toNanos(),
                reads,
                new CompletableFuture<>());
        requestsByArrival.add(request);
        requestsByPriority.add(request);
        waitingCount += definitionCount;
        dispatchRequests();
        return request.result();
    }

    private void dispatchRequests() {
        if (isDispatching) {
            return;
        }
        isDispatching = true;
        while (!requestsByArrival.isEmpty()) {
            if (nanoClock.getAsLong() - requestsByArrival.getFirst().deadlineNanos() > 0) {
                refuseRequest(requestsByArrival.getFirst(), "the request timed out behind other reads of definitions");
            } else if (startedCount < MAX_STARTED_COUNT) {
                startRequest(requestsByPriority.getFirst());
            } else if (waitingCount > MAX_WAITING_COUNT) {
                refuseRequest(requestsByPriority.getLast(), "too many requests wait for definitions");
            } else {
                break;
            }
        }
        isDispatching = false;
    }

    private void startRequest(WaitingRequest request) {
        removeRequest(request);
        startedCount += request.definitionCount();
        request.reads().get().whenComplete((unused, failure) -> {
            startedCount -= request.definitionCount();
            if (failure == null) {
                request.result().complete(null);
            } else {
                request.result().completeExceptionally(failure);
            }
            dispatchRequests();
        });
    }

    private void refuseRequest(WaitingRequest request, String reason) {
        removeRequest(request);
        request.result().completeExceptionally(new ProblemException(ProblemType.OVERLOADED, reason));
    }

    private void removeRequest(WaitingRequest request) {
        requestsByArrival.remove(request);
        requestsByPriority.remove(request);
        waitingCount -= request.definitionCount();
    }
}
