package io.cinnabar.benchmark.load;

import io.cinnabar.benchmark.metrics.EpochClock;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * Sends one source's requests at their intended times, whether or not earlier ones have been answered. At the limit of
 * requests in flight it falls behind, and since latency counts from the intended time, the delay is still measured.
 */
final class LoadThread implements AutoCloseable {
    /** A wake-up costs as much as several commands. The wait counts as latency. */
    private static final long MIN_PARK_NANOS = 250_000;

    /** Replies are timed when they arrive, so at a low rate this thread can leave a small machine's core to the client. */
    private static final long MAX_PARK_NANOS = 1_000_000;

    /** Sending and handling replies alternate in steps of this size, so that neither starves the other. */
    private static final int STEP_COUNT = 256;

    private final RequestSource<?, ?> source;
    private final CompletableFuture<Void> termination;
    private volatile Schedule schedule = Schedule.createIdle();
    private volatile boolean isClosed;

    /**
     * Request {@code n} of {@code requestCount} is due at {@code startNanos + n * intervalNanos}.
     *
     * @param completion completes when all have been sent and no request is in flight
     */
    record Schedule(
            LongConsumer sender,
            long startNanos,
            double intervalNanos,
            long requestCount,
            int maxInFlightCount,
            CompletableFuture<Void> completion) {
        long getDueNanos(long requestIndex) {
            return startNanos + (long) (requestIndex * intervalNanos);
        }

        static Schedule createIdle() {
            return createBurst(_ -> {}, 0, 0);
        }

        static Schedule createBurst(LongConsumer sender, long requestCount, int maxInFlightCount) {
            return new Schedule(
                    sender, EpochClock.getNanos(), 0, requestCount, maxInFlightCount, new CompletableFuture<>());
        }

        static Schedule createPaced(LongConsumer sender, long startNanos, double intervalNanos, int maxInFlightCount) {
            return new Schedule(
                    sender, startNanos, intervalNanos, Long.MAX_VALUE, maxInFlightCount, new CompletableFuture<>());
        }
    }

    LoadThread(String name, RequestSource<?, ?> source) {
        this.source = source;
        termination = CompletableFuture.runAsync(
                this::run, task -> Thread.ofPlatform().name(name).daemon().start(task));
    }

    RequestSource<?, ?> getSource() {
        return source;
    }

    /** Replaces the schedule, and returns a future that completes with it, or fails if this thread does. */
    CompletableFuture<?> setSchedule(Schedule newSchedule) {
        schedule = newSchedule;
        return CompletableFuture.anyOf(newSchedule.completion(), termination);
    }

    /** Throws the exception that ended this thread, if any. Thread-safe. */
    void requireNoFailure() {
        termination.getNow(null);
    }

    @Override
    public void close() {
        isClosed = true;
        try {
            termination.join();
        } catch (CompletionException e) {
            // The caller may be throwing this very instance, which try-with-resources cannot add to itself.
            throw new CompletionException(e.getCause());
        } finally {
            source.closeSession();
        }
    }

    private void run() {
        Schedule current = schedule;
        long sentCount = 0;
        while (!isClosed) {
            if (current != schedule) {
                current = schedule;
                sentCount = 0;
            }
            long nowNanos = EpochClock.getNanos();
            int replyCount = source.processReplies(nowNanos, 2 * STEP_COUNT);
            int sendCount = sendDueRequests(current, sentCount, nowNanos);
            sentCount += sendCount;
            if (sentCount == current.requestCount() && source.getInFlightCount() == 0) {
                current.completion().complete(null);
            }
            if (replyCount < STEP_COUNT && sendCount < STEP_COUNT) {
                long idleNanos = current.getDueNanos(sentCount) - EpochClock.getNanos();
                LockSupport.parkNanos(Math.clamp(idleNanos, MIN_PARK_NANOS, MAX_PARK_NANOS));
            }
        }
    }

    private int sendDueRequests(Schedule current, long sentCount, long nowNanos) {
        int freeCount = current.maxInFlightCount() - source.getInFlightCount();
        long maxCount = Math.min(Math.min(STEP_COUNT, freeCount), current.requestCount() - sentCount);
        int count = 0;
        for (; count < maxCount; count++) {
            long intendedNanos = current.getDueNanos(sentCount + count);
            if (intendedNanos > nowNanos) {
                break;
            }
            current.sender().accept(intendedNanos);
        }
        return count;
    }
}
