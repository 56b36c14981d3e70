package io.cinnabar.api.connection;

import io.cinnabar.protocol.wire.ReplicaLoad;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Measures one event loop's part of {@link ReplicaLoad#activeClientCount}. Confined to that event loop. */
final class ActiveClientMeter {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(ReplicaLoad.PERIOD_MILLIS);

    private final AtomicInteger totalCount;
    private int publishedCount;
    private long requestingCount;
    private long startNanos;

    /** {@code totalCount} is the sum over all event loops. */
    ActiveClientMeter(AtomicInteger totalCount, long nowNanos) {
        this.totalCount = totalCount;
        startNanos = nowNanos;
    }

    /** Counts a request, unless its connection's previous one was in the same period. */
    void recordRequest(long previousRequestNanos, long nowNanos) {
        if (Math.floorDiv(previousRequestNanos, PERIOD_NANOS) != Math.floorDiv(nowNanos, PERIOD_NANOS)) {
            requestingCount++;
        }
    }

    /** Replaces this event loop's part of the total by the mean since the last call. */
    void publishCount(long nowNanos) {
        int count = (int) (requestingCount * PERIOD_NANOS / Math.max(PERIOD_NANOS, nowNanos - startNanos));
        totalCount.addAndGet(count - publishedCount);
        publishedCount = count;
        requestingCount = 0;
        startNanos = nowNanos;
    }
}
