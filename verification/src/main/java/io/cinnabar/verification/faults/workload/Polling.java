package io.cinnabar.verification.faults.workload;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits of a fault run. The timeout is generous: it detects a cluster that is stuck, not one that is slow. */
public final class Polling {
    public static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

    /** The cluster did not reach an expected state. */
    public static final class NoProgressException extends RuntimeException {
        private static final long serialVersionUID = 1;

        NoProgressException(String expectedState) {
            super("timed out after %d s waiting until %s".formatted(PROGRESS_TIMEOUT.toSeconds(), expectedState));
        }
    }

    private Polling() {}

    public static void waitUntil(String expectedState, BooleanSupplier condition) {
        waitForValue(expectedState, () -> Optional.of(true).filter(_ -> condition.getAsBoolean()));
    }

    public static <T> T waitForValue(String expectedState, Supplier<Optional<T>> source) {
        long deadlineNanos = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            Optional<T> value = source.get();
            if (value.isPresent()) {
                return value.get();
            }
            sleepMillis(10);
        }
        throw new NoProgressException(expectedState);
    }

    /** Repeats {@code request}, which must be idempotent, until it has a result. */
    public static <T> T waitForResult(String expectedState, Supplier<CompletableFuture<T>> request) {
        return waitForValue(
                expectedState,
                () -> request.get()
                        .handle((result, _) -> Optional.ofNullable(result))
                        .join());
    }

    public static void sleepMillis(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while sleeping", e);
        }
    }
}
