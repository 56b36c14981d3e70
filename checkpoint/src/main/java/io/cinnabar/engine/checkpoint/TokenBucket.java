package io.cinnabar.engine.checkpoint;

/** Paces steps whose size is known only afterwards: a step may start while there is no debt. Not thread-safe. */
public final class TokenBucket {
    /** Limits the burst after an idle period or a late tick. */
    private static final double MAX_CREDIT_SECONDS = 0.01;

    private static final double NANOS_PER_SECOND = 1e9;

    private double balanceBytes;
    private long lastRefillNanos;
    private boolean isStarted;

    public void refill(long nowNanos, long bytesPerSecond) {
        double elapsedSeconds = isStarted ? (nowNanos - lastRefillNanos) / NANOS_PER_SECOND : 0;
        balanceBytes = Math.min(balanceBytes + elapsedSeconds * bytesPerSecond, MAX_CREDIT_SECONDS * bytesPerSecond);
        lastRefillNanos = nowNanos;
        isStarted = true;
    }

    public boolean hasCredit() {
        return balanceBytes >= 0;
    }

    public void charge(long byteCount) {
        balanceBytes -= (double) byteCount;
    }
}
