package io.cinnabar.api.metrics;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an asynchronous call for any number of callers, at most once at a time. Those that arrive during one execution
 * share the next, so no result precedes its request. Thread-safe.
 */
public final class SharedCall<T> {
    private final Supplier<CompletableFuture<T>> call;
    private final Executor executor;

    // Guarded by this.
    private boolean isRunning;
    private @Nullable CompletableFuture<T> nextResult;

    /** {@code executor} starts {@code call} and completes the callers' futures. */
    public SharedCall(Supplier<CompletableFuture<T>> call, Executor executor) {
        this.call = call;
        this.executor = executor;
    }

    /** Returns a future of the caller's own, so a timeout on it affects no other caller. */
    public synchronized CompletableFuture<T> requestResult() {
        CompletableFuture<T> result = nextResult;
        if (result == null) {
            result = new CompletableFuture<>();
            nextResult = result;
        }
        if (!isRunning) {
            isRunning = true;
            executor.execute(this::startNextExecution);
        }
        return result.copy();
    }

    private void startNextExecution() {
        CompletableFuture<T> result = takeNextResult();
        if (result == null) {
            return;
        }
        CompletableFuture.completedFuture(call)
                .thenCompose(Supplier::get)
                .whenCompleteAsync(
                        (value, failure) -> {
                            if (failure == null) {
                                result.complete(value);
                            } else {
                                result.completeExceptionally(failure);
                            }
                            startNextExecution();
                        },
                        executor);
    }

    private synchronized @Nullable CompletableFuture<T> takeNextResult() {
        CompletableFuture<T> result = nextResult;
        nextResult = null;
        isRunning = result != null;
        return result;
    }
}
