package io.cinnabar.server.replica;

import java.util.concurrent.TimeUnit;

/**
 * The bytes that a path can have in flight without building a queue. Like LEDBAT, it takes the one-way delay above the
 * recent minimum as the queue, which needs no common clock and ignores the reverse path.
 */
final class PathWindow {
    /** Control messages share the network's queue with payloads, so this also bounds their delay. */
    static final long TARGET_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    static final long MAX_BYTES = 8 << 20;

    /** The minimum covers one to two periods, so it follows a longer route and the drift of the clocks. */
    static final long BASE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int DECREASE_DIVISOR = 2;
    private static final int INCREASE_DIVISOR = 4;

    private long limitBytes = MAX_BYTES;
    private long periodStartNanos;
    private long periodMinDelayNanos = Long.MAX_VALUE;
    private long previousMinDelayNanos = Long.MAX_VALUE;

    /** An empty path is always open, so that it keeps being measured. */
    boolean isOpen(long inFlightBytes) {
        return inFlightBytes <= limitBytes;
    }

    void close() {
        limitBytes = 0;
    }

    /** Halves the window in a round trip with a queue above the target, and otherwise raises it by a quarter. */
    void recordDelivery(long inFlightBytes, long deliveredBytes, long delayNanos, long nowNanos) {
        if (Math.abs(nowNanos - periodStartNanos) > BASE_PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            previousMinDelayNanos = periodMinDelayNanos;
            periodMinDelayNanos = Long.MAX_VALUE;
        }
        periodMinDelayNanos = Math.min(periodMinDelayNanos, delayNanos);
        boolean isQueued = delayNanos - Math.min(periodMinDelayNanos, previousMinDelayNanos) > TARGET_QUEUE_NANOS;
        long newLimitBytes = isQueued
                ? Math.min(limitBytes, inFlightBytes) - deliveredBytes / DECREASE_DIVISOR
                : limitBytes + deliveredBytes / INCREASE_DIVISOR;
        limitBytes = Math.clamp(newLimitBytes, 0, MAX_BYTES);
    }
}
