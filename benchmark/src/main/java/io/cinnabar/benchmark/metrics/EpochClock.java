package io.cinnabar.benchmark.metrics;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A monotonic clock in nanoseconds since the epoch, so that timelines from several machines line up. */
public final class EpochClock {
    public static final long NANOS_PER_MILLI = 1_000_000;
    public static final long NANOS_PER_SECOND = 1_000_000_000;

    @SuppressWarnings("TimeInStaticInitializer") // Read once, so that a step of the wall clock cannot distort a run.
    private static final long OFFSET_NANOS =
            Duration.between(Instant.EPOCH, Instant.now()).toNanos() - System.nanoTime();

    private EpochClock() {}

    public static long getNanos() {
        return System.nanoTime() + OFFSET_NANOS;
    }

    public static double toSeconds(long nanos) {
        return (double) nanos / NANOS_PER_SECOND;
    }

    public static double toMillis(long nanos) {
        return (double) nanos / NANOS_PER_MILLI;
    }

    public static void sleep(Duration duration) {
        sleepUntil(getNanos() + duration.toNanos());
    }

    public static void sleepUntil(long deadlineNanos) {
        for (long remaining = deadlineNanos - getNanos(); remaining > 0; remaining = deadlineNanos - getNanos()) {
            LockSupport.parkNanos(remaining);
        }
    }

    /** Polls {@code condition}, and throws {@link IllegalStateException} if it is still false after the timeout. */
    public static void waitUntil(
            String description, Duration timeout, Duration pollInterval, BooleanSupplier condition) {
        long deadlineNanos = getNanos() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (getNanos() > deadlineNanos) {
                throw new IllegalStateException(
                        "timeout of %d s while waiting until %s".formatted(timeout.toSeconds(), description));
            }
            sleep(pollInterval);
        }
    }
}
