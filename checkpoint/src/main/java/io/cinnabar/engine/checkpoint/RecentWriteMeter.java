package io.cinnabar.engine.checkpoint;

import java.time.Duration;

/**
 * Limits the garbage by the recent rate of new details. Garbage saves copying in proportion to that rate, so once the load
 * falls it is not worth its disk space. Confined to the core thread.
 */
final class RecentWriteMeter {
    /** A lull between two bursts must not start a compaction. */
    private static final double HALF_LIFE_NANOS = Duration.ofMinutes(1).toNanos();

    /** At a steady rate, this allows the details of about seven minutes. */
    private static final int GARBAGE_FACTOR = 5;

    /** Is NaN before the first sample. */
    private double recentBytes = Double.NaN;

    private long lastNanos;
    private long lastAppendedBytes;

    /** Makes the next sample the first of another store. */
    void reset() {
        recentBytes = Double.NaN;
    }

    /** Takes a sample. The first assumes the peak, since a replica that has just rejoined must not compact beside it. */
    long sampleGarbageLimit(long nowNanos, long appendedBytes, long liveBytes) {
        recentBytes = Double.isNaN(recentBytes)
                ? (double) liveBytes
                : recentBytes * StrictMath.pow(0.5, Math.max(0, nowNanos - lastNanos) / HALF_LIFE_NANOS)
                        + (double) (appendedBytes - lastAppendedBytes);
        // More than the state is never allowed, and would only delay the response to a lower load.
        recentBytes = Math.min(recentBytes, 2.0 * liveBytes / GARBAGE_FACTOR);
        lastNanos = nowNanos;
        lastAppendedBytes = appendedBytes;
        return (long) (GARBAGE_FACTOR * recentBytes);
    }
}
