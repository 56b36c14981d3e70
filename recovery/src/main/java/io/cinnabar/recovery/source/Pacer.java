package io.cinnabar.recovery.source;

import io.cinnabar.engine.checkpoint.TokenBucket;

/**
 * A token bucket whose rate follows the source's own commit latency: it falls while the latency is raised and rises
 * again when it is not, between a floor and a ceiling. Confined to the core thread.
 */
final class Pacer {
    static final long MIN_BYTES_PER_SECOND = 48L << 20;
    static final long MAX_BYTES_PER_SECOND = 1L << 30;

    /** Above this ratio a queue is building up, and the rate falls to the floor. */
    private static final double OVERLOAD_LATENCY_RATIO = 8;

    /** An open snapshot alone can cause this ratio, so the rate falls only to a share of the ceiling. */
    private static final double RAISED_LATENCY_RATIO = 2;

    private static final double RAISED_LATENCY_RATE_SHARE = 0.2;

    /**
     * The bytes of this long at the ceiling yield only to overload, because slowing a short transfer only prolongs its
     * disturbance. See journal/rejoin-transfer.md.
     */
    private static final double INITIAL_SECONDS = 1;

    private static final long ADJUSTMENT_INTERVAL_NANOS = 25_000_000;
    private static final double DECREASE_FACTOR = 0.8;
    private static final double INCREASE_FACTOR = 1.2;

    private final TokenBucket bucket = new TokenBucket();

    private double bytesPerSecond;
    private long sentBytes;
    private long adjustmentNanos;
    private boolean isUsedSinceAdjustment;

    Pacer(long nowNanos) {
        bytesPerSecond = MAX_BYTES_PER_SECOND;
        bucket.refill(nowNanos, (long) bytesPerSecond);
        adjustmentNanos = nowNanos;
    }

    void tick(long nowNanos, double latencyRatio) {
        bucket.refill(nowNanos, (long) bytesPerSecond);
        if (nowNanos - adjustmentNanos >= ADJUSTMENT_INTERVAL_NANOS) {
            // Latency that rises while nothing is sent has another cause.
            double targetRate = isUsedSinceAdjustment ? getTargetRate(latencyRatio) : MAX_BYTES_PER_SECOND;
            bytesPerSecond = Math.clamp(targetRate, bytesPerSecond * DECREASE_FACTOR, bytesPerSecond * INCREASE_FACTOR);
            adjustmentNanos = nowNanos;
            isUsedSinceAdjustment = !bucket.hasCredit();
        }
    }

    double getBytesPerSecond() {
        return bytesPerSecond;
    }

    boolean isSendAllowed() {
        return bucket.hasCredit();
    }

    /** Charges a response after it is built, when its size is known, so the balance may become negative. */
    void recordSent(long byteCount) {
        bucket.charge(byteCount);
        sentBytes += byteCount;
        isUsedSinceAdjustment = true;
    }

    /** Returns the bytes sent since {@link #endRecovery}. */
    long getSentBytes() {
        return sentBytes;
    }

    void endRecovery() {
        sentBytes = 0;
    }

    private double getTargetRate(double latencyRatio) {
        if (latencyRatio > OVERLOAD_LATENCY_RATIO) {
            return MIN_BYTES_PER_SECOND;
        }
        boolean isYielding = latencyRatio > RAISED_LATENCY_RATIO && sentBytes >= MAX_BYTES_PER_SECOND * INITIAL_SECONDS;
        return isYielding
                ? Math.max(MIN_BYTES_PER_SECOND, RAISED_LATENCY_RATE_SHARE * MAX_BYTES_PER_SECOND)
                : MAX_BYTES_PER_SECOND;
    }
}
