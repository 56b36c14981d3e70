package io.cinnabar.client.named;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;

/**
 * Limits the moves and swaps that run at a time. Each holds a whole manifest and its report on the heap, and its commands in flight
 * delay other sales. The others start in order of arrival. Thread-safe.
 */
final class DisruptionQueue {
    static final int MAX_RUNNING_COUNT = 4;
    static final int MAX_WAITING_COUNT = 16 * 1024;

    private final TaskLimiter runs = new TaskLimiter(MAX_RUNNING_COUNT, MAX_WAITING_COUNT, "moves and swaps");

    /** Calls {@code run} at once, or later on {@code executor}. Fails with {@link RejectedExecutionException} if the queue is full. */
    <T> CompletableFuture<T> submitRun(Executor executor, Supplier<CompletableFuture<T>> run) {
        return runs.runTask(run, executor);
    }
}
