package io.cinnabar.replica.request;

/** Compares the recent commit latency with the normal one, so that background work can yield. Core thread only. */
public final class LatencyMonitor {
    private static final long WINDOW_NANOS = 50_000_000;
    private static final int RECENT_SAMPLE_COUNT = 16;

    // The normal latency follows a fall within a second, and a rise only over many seconds.
    private static final double FALL_WEIGHT = 0.05;
    private static final double RISE_WEIGHT = 0.004;

    /** A window counts as at most this multiple of the normal latency, which therefore needs 9 s to double. */
    private static final double MAX_COUNTED_RATIO = 2;

    /** After 500 ms without a commit, the majority may be waiting for the very recovery that would be slowed down. */
    private static final int MAX_EMPTY_WINDOW_COUNT = 10;

    private long windowStartNanos;
    private long emptyWindowCount;
    private long totalNanos;
    private int sampleCount;
    private long recentNanos;
    private double normalNanos;
    private double ratio = 1;

    void recordLatency(long nanos) {
        totalNanos += nanos;
        sampleCount++;
        recentNanos += (nanos - recentNanos) / RECENT_SAMPLE_COUNT;
    }

    /** Returns the moving average of the last few latencies. */
    public long getRecentNanos() {
        return recentNanos;
    }

    /**
     * Ends the measurement window if it is due.
     *
     * @param uncommittedNanos how long the oldest uncommitted payload has waited, or 0
     */
    public void tick(long nowNanos, long uncommittedNanos) {
        if (Math.abs(nowNanos - windowStartNanos) < WINDOW_NANOS) {
            return;
        }
        if (totalNanos > 0) {
            double meanNanos = (double) totalNanos / sampleCount;
            updateNormalLatency(meanNanos);
            ratio = meanNanos / normalNanos;
            emptyWindowCount = 0;
        } else if (normalNanos == 0 || ++emptyWindowCount > MAX_EMPTY_WINDOW_COUNT) {
            ratio = 1;
        } else {
            // In a severe stall, whole windows pass without a commit.
            ratio = Math.max(1, (double) uncommittedNanos / normalNanos);
        }
        windowStartNanos = nowNanos;
        totalNanos = 0;
        sampleCount = 0;
    }

    /** Returns the last window's mean latency divided by the normal one, or 1 without traffic. */
    public double getRatio() {
        return ratio;
    }

    private void updateNormalLatency(double meanNanos) {
        if (normalNanos == 0) {
            normalNanos = meanNanos;
        }
        double weight = meanNanos < normalNanos ? FALL_WEIGHT : RISE_WEIGHT;
        normalNanos += weight * (Math.min(meanNanos, MAX_COUNTED_RATIO * normalNanos) - normalNanos);
    }
}
