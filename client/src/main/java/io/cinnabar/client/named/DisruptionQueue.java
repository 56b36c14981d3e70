package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.Queue;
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

    private final Queue<CompletableFuture<Boolean>> waitingPermits = new ArrayDeque<>();
    private int runningCount;

    /** Calls {@code run} at once, or later on {@code executor}. Fails with {@link RejectedExecutionException} if the queue is full. */
    <T> CompletableFuture<T> submitRun(Executor executor, Supplier<CompletableFuture<T>> run) {
        CompletableFuture<Boolean> permit = new CompletableFuture<>();
        boolean isWaiting;
        synchronized (this) {
            if (waitingPermits.size() == MAX_WAITING_COUNT) {
                return CompletableFuture.failedFuture(new RejectedExecutionException(
                        "waitingCount=%d moves and swaps are queued".formatted(MAX_WAITING_COUNT)));
            }
            isWaiting = runningCount == MAX_RUNNING_COUNT;
            if (isWaiting) {
                waitingPermits.add(permit);
            } else {
                runningCount++;
            }
        }
        CompletableFuture<T> result = isWaiting
                ? permit.thenComposeAsync(unused -> run.get(), executor)
                : completedFuture(true).thenCompose(unused -> run.get());
        return result.whenComplete((value, failure) -> releasePermit());
    }

    private void releasePermit() {
        CompletableFuture<Boolean> next;
        synchronized (this) {
            next = waitingPermits.poll();
            runningCount -= next == null ? 1 : 0;
        }
        if (next != null) {
            next.complete(true);
        }
    }
}
