package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives each caller the result of a read that starts after its call. Callers that wait for a start share that read. Thread-safe. */
final class SharedRead<T> {
    /** Between the starts of overlapping reads, so that a burst of callers does not start all at once. */
    private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();

    private record Round<T>(CompletableFuture<T> result, Executor executor) {}

    private final int maxRunningCount;
    private final Function<Executor, CompletableFuture<T>> reader;

    // Guarded by this.
    private @Nullable Round<T> nextRound;
    private int runningCount;
    private long startNanos;

    /** {@code reader} runs on the executor of a round's first caller, and receives it. */
    SharedRead(int maxRunningCount, Function<Executor, CompletableFuture<T>> reader) {
        this.maxRunningCount = maxRunningCount;
        this.reader = reader;
    }

    /** The result completes on {@code executor}. */
    CompletableFuture<T> readValue(Executor executor) {
        Round<T> round;
        synchronized (this) {
            round = nextRound == null ? new Round<>(new CompletableFuture<>(), executor) : nextRound;
            nextRound = round;
        }
        startNextRound();
        return round.result.whenCompleteAsync((value, failure) -> {}, executor);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage passes every outcome to the round's result.
    private void startNextRound() {
        Round<T> round;
        synchronized (this) {
            round = nextRound;
            long nowNanos = System.nanoTime();
            if (round == null
                    || runningCount == maxRunningCount
                    || (runningCount > 0 && nowNanos - startNanos < MIN_INTERVAL_NANOS)) {
                return;
            }
            nextRound = null;
            runningCount++;
            startNanos = nowNanos;
        }
        completedFuture(round.executor)
                .thenComposeAsync(reader, round.executor)
                .whenComplete((value, failure) -> finishRound(round, value, failure));
    }

    private void finishRound(Round<T> round, T value, @Nullable Throwable failure) {
        synchronized (this) {
            runningCount--;
        }
        if (failure == null) {
            round.result.complete(value);
        } else {
            round.result.completeExceptionally(failure);
        }
        startNextRound();
    }
}
