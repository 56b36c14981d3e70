package io.cinnabar.client.feed;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Limits how many asynchronous tasks are incomplete. The others wait unstarted, in order of arrival. Thread-safe. */
final class TaskLimiter {
    private final Queue<CompletableFuture<Boolean>> waitingTasks = new ArrayDeque<>();
    private int permitCount;

    TaskLimiter(int maxTaskCount) {
        permitCount = maxTaskCount;
    }

    /** Starts {@code task} on the calling thread, or later on {@code executor}, and returns its outcome. */
    <T> CompletableFuture<T> runTask(Supplier<CompletableFuture<T>> task, Executor executor) {
        CompletableFuture<Boolean> permit = acquirePermit();
        CompletableFuture<T> outcome = permit.isDone()
                ? permit.thenCompose(unused -> task.get())
                : permit.thenComposeAsync(unused -> task.get(), executor);
        return outcome.whenComplete((value, failure) -> releasePermit());
    }

    private synchronized CompletableFuture<Boolean> acquirePermit() {
        if (permitCount > 0) {
            permitCount--;
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> permit = new CompletableFuture<>();
        waitingTasks.add(permit);
        return permit;
    }

    private void releasePermit() {
        CompletableFuture<Boolean> next;
        synchronized (this) {
            next = waitingTasks.poll();
            permitCount += next == null ? 1 : 0;
        }
        if (next != null) {
            next.complete(true);
        }
    }
}
