package io.cinnabar.benchmark.metrics;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The intervals of a run, each 100 ms long and keyed by its start. Thread-safe. */
public final class Timeline {
    public static final long INTERVAL_NANOS = 100 * EpochClock.NANOS_PER_MILLI;

    private static final int INTERVALS_PER_SECOND = (int) (EpochClock.NANOS_PER_SECOND / INTERVAL_NANOS);

    private final NavigableMap<Long, Interval> intervals = new TreeMap<>();

    static long getIntervalStart(long nanos) {
        return nanos - nanos % INTERVAL_NANOS;
    }

    public synchronized void add(long startNanos, Interval interval) {
        intervals.computeIfAbsent(startNanos, _ -> new Interval()).merge(interval);
    }

    /** Returns the sum of the intervals in {@code window}. */
    public Interval summarize(Window window) {
        Interval sum = new Interval();
        for (long nanos = window.startNanos(); nanos < window.endNanos(); nanos += INTERVAL_NANOS) {
            // One lock for each interval, so that a long summary does not stall a load thread.
            mergeInto(sum, nanos);
        }
        return sum;
    }

    public double getThroughput(Window window) {
        return window.toRate(summarize(window).getThroughputCount());
    }

    /** Returns the lowest throughput of any second in {@code window}, sliding by 100 ms, over the offered rate. */
    public double getWorstSecondShare(Window window) {
        long intervalCount = (window.endNanos() - window.startNanos()) / INTERVAL_NANOS;
        if (intervalCount < INTERVALS_PER_SECOND) {
            return window.toRate(summarize(window).getThroughputCount()) / window.offeredRate();
        }
        long secondCount = 0;
        double worstShare = Double.MAX_VALUE;
        for (int index = 0; index < intervalCount; index++) {
            long nanos = window.startNanos() + index * INTERVAL_NANOS;
            secondCount += getThroughputCount(nanos);
            if (index >= INTERVALS_PER_SECOND) {
                secondCount -= getThroughputCount(nanos - EpochClock.NANOS_PER_SECOND);
            }
            if (index >= INTERVALS_PER_SECOND - 1) {
                long endNanos = nanos + INTERVAL_NANOS;
                double offeredRate = window.computeOfferedRate(endNanos - EpochClock.NANOS_PER_SECOND, endNanos);
                worstShare = Math.min(worstShare, secondCount / offeredRate);
            }
        }
        return worstShare;
    }

    public synchronized Map<Long, Interval.Encoded> encode() {
        Map<Long, Interval.Encoded> encoded = new TreeMap<>();
        intervals.forEach((startNanos, interval) -> encoded.put(startNanos, interval.encode()));
        return encoded;
    }

    private synchronized void mergeInto(Interval sum, long startNanos) {
        Interval interval = intervals.get(startNanos);
        if (interval != null) {
            sum.merge(interval);
        }
    }

    private synchronized long getThroughputCount(long startNanos) {
        Interval interval = intervals.get(startNanos);
        return interval == null ? 0 : interval.getThroughputCount();
    }
}
