package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Keeps a {@link TripIndex} current. Checks of its revisions overlap, but one {@link TripIndexUpdate} runs at a time. Thread-safe. */
final class SharedTripIndex {
    private static final long TOO_LARGE_BACKOFF_NANOS = Duration.ofMinutes(1).toNanos();

    /** With only one, a search would wait for the rest of the running check before its own. */
    private static final int MAX_RUNNING_CHECK_COUNT = 8;

    private final OperationSubmitter submitter;
    private final TripIndexUpdate.Scope scope;
    private final SharedRead<TripIndex> checks = new SharedRead<>(MAX_RUNNING_CHECK_COUNT, this::checkIndex);
    private final SharedRead<TripIndex> updates = new SharedRead<>(1, this::updateIndex);
    private volatile TripIndex latest = TripIndex.EMPTY;
    private volatile long backoffEndNanos = System.nanoTime();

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
        return System.nanoTime() - backoffEndNanos < 0
                ? CompletableFuture.failedFuture(new TripIndexUpdate.TooLargeException(scope.maxBytes()))
                : checks.readValue(executor);
    }

    private CompletableFuture<TripIndex> checkIndex(Executor executor) {
        return TripIndexUpdate.readRevisions(submitter).thenCompose(revisions -> {
            TripIndex index = latest;
            return index.findChangedPartitions(revisions).isEmpty()
                    ? completedFuture(index)
                    : updates.readValue(executor);
        });
    }

    private CompletableFuture<TripIndex> updateIndex(Executor executor) {
        return TripIndexUpdate.updateIndex(submitter, executor, scope, latest).whenComplete((index, failure) -> {
            if (failure == null) {
                latest = index;
            } else if (Futures.unwrapFailure(failure) instanceof TripIndexUpdate.TooLargeException) {
                backoffEndNanos = System.nanoTime() + TOO_LARGE_BACKOFF_NANOS;
            }
        });
    }
}
