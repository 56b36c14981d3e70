package io.cinnabar.replica.request;

import io.cinnabar.engine.checkpoint.TokenBucket;
import java.util.concurrent.TimeUnit;

/**
 * Slows a saturated leader's log while a peer rejoins. That peer executes about as fast as the others, so at their
 * full speed its backlog would never shrink. See journal/rejoin-overload.md. Confined to the core thread.
 */
public final class CatchUpThrottle {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The leader is saturated once it has refused commands in so many consecutive windows. */
    private static final int SATURATED_WINDOW_COUNT = 6;

    /** Just above the 80% that a rejoin must leave. */
    private static final double SATURATED_RATE_SHARE = 0.82;

    /** The receiver's work can lower the saturated rate, but a stall must not be taken for that. */
    private static final double MIN_PEAK_RATE_SHARE = 0.6;

    private static final double REACHED_LIMIT_SHARE = 0.95;
    private static final long MIN_SATURATED_BYTES_PER_SECOND = 1 << 20;

    /** A rejoin that takes longer is limited by something else. */
    private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final TokenBucket bucket = new TokenBucket();
    private long windowStartNanos;
    private long windowBytes;
    private long windowRefusalCount;

    // The consecutive windows with refusals in which no limit was reached.
    private int saturatedWindowCount;
    private double saturatedRateSum;

    /** The moving average of the windows without overload. */
    private double normalRate;

    /** The consecutive windows in which the limit was reached. */
    private int limitedWindowCount;

    private double saturatedRate;
    private double peakRate;
    private boolean wasPeerRecovering;
    private long idlePeersNanos;

    /** The limit in bytes a second, or 0 for none. */
    private long maxRate;

    /** Updates the limit. {@code refusalCount} is how often this replica has refused commands as too many, so far. */
    public void tick(long nowNanos, long refusalCount, boolean isPeerRecovering) {
        if (Math.abs(nowNanos - windowStartNanos) >= WINDOW_NANOS) {
            endWindow(windowBytes * 1e9 / (nowNanos - windowStartNanos), refusalCount > windowRefusalCount);
            windowStartNanos = nowNanos;
            windowBytes = 0;
            windowRefusalCount = refusalCount;
        }
        if (isPeerRecovering != wasPeerRecovering) {
            // The saturated rate differs with and without the peer's work.
            wasPeerRecovering = isPeerRecovering;
            restartMeasurement();
        }
        idlePeersNanos = isPeerRecovering ? idlePeersNanos : nowNanos;
        maxRate = saturatedRate > 0 && isPeerRecovering && nowNanos - idlePeersNanos < MAX_DURATION_NANOS
                ? (long) computeMaxRate()
                : 0;
    }

    boolean canAppend(long nowNanos) {
        if (maxRate == 0) {
            return true;
        }
        bucket.refill(nowNanos, maxRate);
        return bucket.hasCredit();
    }

    void recordAppend(int byteCount) {
        windowBytes += byteCount;
        if (maxRate != 0) {
            bucket.charge(byteCount);
        }
    }

    private double computeMaxRate() {
        return Math.max(SATURATED_RATE_SHARE * Math.max(saturatedRate, normalRate), MIN_PEAK_RATE_SHARE * peakRate);
    }

    private void endWindow(double rate, boolean hasRefused) {
        boolean isOverloaded = hasRefused && rate >= MIN_SATURATED_BYTES_PER_SECOND;
        boolean isLimited = maxRate != 0 && rate > REACHED_LIMIT_SHARE * maxRate;
        limitedWindowCount = isLimited ? limitedWindowCount + 1 : 0;
        normalRate += hasRefused ? 0 : (rate - normalRate) / SATURATED_WINDOW_COUNT;
        // A limit below the normal rate causes refusals itself, so only lifting it shows whether a slowdown has ended.
        if (!isOverloaded || (saturatedRate < normalRate && limitedWindowCount >= SATURATED_WINDOW_COUNT)) {
            saturatedRate = 0;
            peakRate = 0;
        }
        if (!isOverloaded || isLimited) {
            restartMeasurement();
            return;
        }
        saturatedRateSum += rate;
        if (++saturatedWindowCount == SATURATED_WINDOW_COUNT) {
            saturatedRate = saturatedRateSum / SATURATED_WINDOW_COUNT;
            peakRate = Math.max(peakRate, saturatedRate);
            restartMeasurement();
        }
    }

    private void restartMeasurement() {
        saturatedWindowCount = 0;
        saturatedRateSum = 0;
    }
}
