package io.cinnabar.client;

import java.util.concurrent.TimeUnit;

/**
 * Decides how long requests accumulate after a frame has left. A frame costs packets and system calls whatever its size,
 * so the interval grows with the latency and with the replica's other clients: congestion then lowers the packet rate
 * that causes it. Confined to the client's I/O thread.
 */
final class FramePacer {
    private static final long MAX_OVERLAP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int OVERLAP_LATENCY_DIVISOR = 8;

    /** The frames that a replica's clients together aim to have in flight. */
    private static final double SHARED_FRAME_COUNT = 96;

    private static final long MAX_SHARED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private long previousLatencyNanos;
    private long sharedIntervalNanos;

    void recordResults(long latencyNanos, int activeClientCount) {
        // The lower of two samples ignores a single stall, and unlike a mean forgets a longer one as soon as it ends.
        long recentNanos = Math.min(latencyNanos, previousLatencyNanos);
        previousLatencyNanos = latencyNanos;
        double latencyFactor = Math.min(1, activeClientCount / SHARED_FRAME_COUNT);
        sharedIntervalNanos = latencyFactor * OVERLAP_LATENCY_DIVISOR <= 1
                ? 0
                : Math.min(MAX_SHARED_INTERVAL_NANOS, (long) (latencyFactor * recentNanos));
    }

    /** Returns whether the replica has so many clients that this one should send only at the times of its group. */
    boolean isShared() {
        return sharedIntervalNanos > 0;
    }

    /** Returns 0 for a client that has nothing in flight and few others beside it. */
    long getDelayNanos(boolean hasRequestsInFlight, long meanLatencyNanos, long clockNanos) {
        if (isShared()) {
            // Multiples of a power of two coincide for the clients of one machine, whose packets then travel together.
            long intervalNanos = Long.highestOneBit(sharedIntervalNanos * 3 / 2);
            return intervalNanos - Math.floorMod(clockNanos, intervalNanos);
        }
        return hasRequestsInFlight
                ? Math.min(MAX_OVERLAP_INTERVAL_NANOS, meanLatencyNanos / OVERLAP_LATENCY_DIVISOR)
                : 0;
    }
}
