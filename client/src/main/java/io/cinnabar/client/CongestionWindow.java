package io.cinnabar.client;

import io.cinnabar.client.transport.Backoff;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Limits what a client sends to all replicas together while they refuse for overload, as TCP does after losses. Without
 * it, the refused frames of many clients fill the links that replication needs. Confined to the client's I/O thread.
 */
final class CongestionWindow {
    private static final long MAX_BYTES = 1L << 40;
    private static final long FIRST_REDUCED_BYTES = 128 * 1024;
    private static final int GROWTH_DIVISOR = 4;
    private static final int MAX_FAILURE_COUNT = 7;
    private static final Backoff BACKOFF = new Backoff(TimeUnit.MILLISECONDS.toNanos(50), TimeUnit.SECONDS.toNanos(2));

    private final RandomGenerator random;
    private long windowBytes = MAX_BYTES;
    private long pauseEndNanos;

    /** Rises with each refusal that leaves nothing in flight, and falls with each result. */
    private int failureCount;

    CongestionWindow(RandomGenerator random) {
        this.random = random;
    }

    boolean isOpen(long inFlightBytes, long nowNanos) {
        return inFlightBytes < windowBytes && nowNanos >= pauseEndNanos;
    }

    long getPauseEndNanos() {
        return pauseEndNanos;
    }

    /** {@code inFlightBytes} excludes the refused frame. */
    void recordOverload(long inFlightBytes, long nowNanos) {
        long minBytes = 1 + Math.min(FIRST_REDUCED_BYTES, windowBytes / 2);
        windowBytes = Math.min(windowBytes, Math.max(minBytes, inFlightBytes));
        if (inFlightBytes == 0) {
            // The first refusal may be one replica's own trouble, so the frame moves on at once.
            pauseEndNanos = nowNanos + BACKOFF.drawDelayNanos(failureCount, random);
            failureCount = Math.min(failureCount + 1, MAX_FAILURE_COUNT);
        }
    }

    void recordResults(int requestBytes) {
        failureCount = Math.max(0, failureCount - 1);
        pauseEndNanos = 0;
        windowBytes = Math.min(MAX_BYTES, windowBytes + 1 + requestBytes / GROWTH_DIVISOR);
    }
}
