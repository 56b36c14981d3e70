package io.cinnabar.replica.payload;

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

    private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int DECREASE_DIVISOR = 2;
    private static final int INCREASE_DIVISOR = 4;

    private long limitBytes = MAX_BYTES;
    private long queueNanos;
    private long deliveryNanos;
    private long periodStartNanos;
    private long periodMinDelayNanos = Long.MAX_VALUE;
    private long previousMinDelayNanos = Long.MAX_VALUE;

    /** An empty path is always open, so that it keeps being measured. */
    boolean isOpen(long inFlightBytes) {
        return inFlightBytes <= limitBytes;
    }

    /** Returns the queue that the last delivery met, or 0 if the path has been idle since. */
    long getQueueNanos(long nowNanos) {
        return nowNanos - deliveryNanos > MAX_SAMPLE_AGE_NANOS ? 0 : queueNanos;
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
        queueNanos = delayNanos - Math.min(periodMinDelayNanos, previousMinDelayNanos);
        deliveryNanos = nowNanos;
        long newLimitBytes = queueNanos > TARGET_QUEUE_NANOS
                ? Math.min(limitBytes, inFlightBytes) - deliveredBytes / DECREASE_DIVISOR
                : limitBytes + deliveredBytes / INCREASE_DIVISOR;
        limitBytes = Math.clamp(newLimitBytes, 0, MAX_BYTES);
    }
}
