package io.cinnabar.recovery.source;

import io.cinnabar.engine.checkpoint.TokenBucket;

/**
 * Gives a recovering peer the capacity that this replica's own clients leave. A shortage of disk, link or cores all
 * raise the commit latency, so that is the one signal: responses are unlimited while it is normal, and slow to a floor
 * while it is not. See journal/rejoin-survivors.md. Confined to the core thread.
 */
final class Pacer {
    /** At this rate four sources still send a state of 2.5 GB within 30 s. */
    static final long MIN_BYTES_PER_SECOND = 24L << 20;

    private static final double MAX_LATENCY_RATIO = 2;

    private final TokenBucket bucket = new TokenBucket();
    private boolean isYielding;

    void tick(long nowNanos, double latencyRatio) {
        isYielding = latencyRatio > MAX_LATENCY_RATIO;
        bucket.refill(nowNanos, MIN_BYTES_PER_SECOND);
    }

    boolean isSendAllowed() {
        return !isYielding || bucket.hasCredit();
    }

    /** Charges a response after it is built, when its size is known, so the balance may become negative. */
    void recordSent(long byteCount) {
        if (isYielding) {
            bucket.charge(byteCount);
        }
    }
}
