package io.cinnabar.replica.status;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts durations in fixed buckets that are 19% wide, from 125 microseconds to 8 seconds. One update records a whole
 * batch, which a Prometheus histogram cannot do, and counts can be subtracted and added across replicas. Thread-safe.
 */
public final class LatencyHistogram {
    public static final int BUCKETS_PER_DOUBLING = 4;

    /** One more bucket follows the last bound. */
    public static final int BOUND_COUNT = 16 * BUCKETS_PER_DOUBLING + 1;

    private static final long[] UPPER_BOUND_NANOS = new long[BOUND_COUNT];

    static {
        for (int index = 0; index < BOUND_COUNT; index++) {
            UPPER_BOUND_NANOS[index] = Math.round(125_000 * Math.pow(2, (double) index / BUCKETS_PER_DOUBLING));
        }
    }

    private final AtomicLongArray counts = new AtomicLongArray(BOUND_COUNT + 1);
    private final AtomicLong totalMicros = new AtomicLong();

    public static double getUpperBoundSeconds(int bucketIndex) {
        return UPPER_BOUND_NANOS[bucketIndex] / 1e9;
    }

    public void recordDuration(long nanos, int count) {
        int index = Arrays.binarySearch(UPPER_BOUND_NANOS, nanos);
        counts.addAndGet(index < 0 ? -index - 1 : index, count);
        totalMicros.addAndGet(Math.max(0, nanos) * count / 1000);
    }

    public long getCount(int bucketIndex) {
        return counts.get(bucketIndex);
    }

    public double getTotalSeconds() {
        return totalMicros.get() / 1e6;
    }
}
