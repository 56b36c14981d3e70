package io.cinnabar.client.named;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Limits how many asynchronous tasks are incomplete. The others wait unstarted, in order of arrival. Thread-safe. */
public final class TaskLimiter {
    private final Queue<CompletableFuture<Boolean>> waitingTasks = new ArrayDeque<>();
    private final int maxWaitingCount;
    private final String taskDescription;
    private int permitCount;

    /** Any number of tasks may wait. */
    public TaskLimiter(int maxTaskCount) {
        this(maxTaskCount, Integer.MAX_VALUE, "tasks");
    }

    /** A task beyond {@code maxWaitingCount} fails with {@link RejectedExecutionException}. */
    TaskLimiter(int maxTaskCount, int maxWaitingCount, String taskDescription) {
        this.maxWaitingCount = maxWaitingCount;
        this.taskDescription = taskDescription;
        permitCount = maxTaskCount;
    }

    /** Starts {@code task} on the calling thread, or later on {@code executor}, and returns its outcome. */
    public <T> CompletableFuture<T> runTask(Supplier<CompletableFuture<T>> task, Executor executor) {
        CompletableFuture<Boolean> permit = acquirePermit();
        if (permit == null) {
            return CompletableFuture.failedFuture(new RejectedExecutionException(
                    "waitingCount=%d %s are queued".formatted(maxWaitingCount, taskDescription)));
        }
        CompletableFuture<T> outcome = permit.isDone()
                ? permit.thenCompose(unused -> task.get())
                : permit.thenComposeAsync(unused -> task.get(), executor);
        return outcome.whenComplete((value, failure) -> releasePermit());
    }

    private synchronized @Nullable CompletableFuture<Boolean> acquirePermit() {
        if (permitCount > 0) {
            permitCount--;
            return CompletableFuture.completedFuture(true);
        }
        if (waitingTasks.size() == maxWaitingCount) {
            return null;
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
