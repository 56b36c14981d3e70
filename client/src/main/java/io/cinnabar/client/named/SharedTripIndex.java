package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Runs one {@link TripIndexUpdate} at a time. All callers that arrive during it share the next. Thread-safe. */
final class SharedTripIndex {
    private static final long TOO_LARGE_BACKOFF_NANOS = Duration.ofMinutes(1).toNanos();

    private record Round(CompletableFuture<TripIndex> result, Executor executor) {}

    private final OperationSubmitter submitter;
    private final TripIndexUpdate.Scope scope;
    private volatile TripIndex latest = TripIndex.EMPTY;

    // Guarded by this.
    private @Nullable Round nextRound;
    private boolean isRunning;
    private long backoffEndNanos = System.nanoTime();

    SharedTripIndex(OperationSubmitter submitter, TripIndexUpdate.Scope scope) {
        this.submitter = submitter;
        this.scope = scope;
    }

    /** Returns an index that may be outdated. */
    TripIndex getLatest() {
        return latest;
    }

    /** Returns an index with every change that was acknowledged before this call. It completes on {@code executor}. */
    CompletableFuture<TripIndex> readCurrent(Executor executor) {
        Round round;
        boolean isIdle;
        synchronized (this) {
            if (System.nanoTime() - backoffEndNanos < 0) {
                return CompletableFuture.failedFuture(new TripIndexUpdate.TooLargeException(scope.maxBytes()));
            }
            round = nextRound == null ? new Round(new CompletableFuture<>(), executor) : nextRound;
            isIdle = !isRunning;
            isRunning = true;
            nextRound = isIdle ? null : round;
        }
        if (isIdle) {
            runRound(round);
        }
        return round.result.whenCompleteAsync((index, failure) -> {}, executor);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage passes every outcome to the round's result.
    private void runRound(Round round) {
        completedFuture(latest)
                .thenComposeAsync(
                        old -> TripIndexUpdate.updateIndex(submitter, round.executor, scope, old), round.executor)
                .whenComplete((index, failure) -> finishRound(round, index, failure));
    }

    private void finishRound(Round round, TripIndex index, @Nullable Throwable failure) {
        Round next;
        synchronized (this) {
            if (failure == null) {
                latest = index;
            } else if (Futures.unwrapFailure(failure) instanceof TripIndexUpdate.TooLargeException) {
                backoffEndNanos = System.nanoTime() + TOO_LARGE_BACKOFF_NANOS;
            }
            next = nextRound;
            nextRound = null;
            isRunning = next != null;
        }
        if (failure == null) {
            round.result.complete(index);
        } else {
            round.result.completeExceptionally(failure);
        }
        if (next != null) {
            runRound(next);
        }
    }
}
