package io.cinnabar.client;

import java.util.concurrent.TimeUnit;

/**
 * Limits a client's requests to about what an overloaded cluster answers in one period, so that the excess fails at once.
 * A longer backlog would time out as a whole, with each request sent just too late. Only results drive it, so during an
 * outage requests still wait. So they do during a slowdown of a few seconds, such as a rejoin: the permitted backlog starts at
 * half of the request timeout, and falls by the time for which it stands. Confined to the client's I/O thread.
 */
final class BacklogLimit {
    static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A caller that keeps at most this many requests in flight is never refused. */
    static final int MIN_COUNT = 2048;

    private final int maxCount;
    private final long maxBacklogNanos;
    private long backlogNanos;
    private int count;
    private long periodStartNanos;
    private long lastResultNanos;
    private long resultCount;
    private boolean hasStandingBacklog;

    BacklogLimit(int maxCount, long requestTimeoutNanos) {
        this.maxBacklogNanos = Math.max(PERIOD_NANOS, requestTimeoutNanos / 2);
        this.backlogNanos = maxBacklogNanos;
        this.maxCount = maxCount;
        this.count = maxCount;
    }

    int getCount() {
        return count;
    }

    /** Returns whether the cluster has recently been unable to keep up. */
    boolean isReduced() {
        return count < maxCount;
    }

    /** Follows the end of the last request, since no result would raise the limit before a later burst. */
    void reset() {
        count = maxCount;
        hasStandingBacklog = false;
    }

    /** {@code hasBacklog} tells whether requests were waiting for a replica with room. */
    void recordResults(int requestCount, boolean hasBacklog, long nowNanos) {
        boolean followsPause = nowNanos - lastResultNanos > 2 * PERIOD_NANOS;
        lastResultNanos = nowNanos;
        resultCount += requestCount;
        hasStandingBacklog &= hasBacklog && !followsPause;
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            long elapsedNanos = nowNanos - periodStartNanos;
            backlogNanos = hasStandingBacklog
                    ? Math.max(PERIOD_NANOS, backlogNanos - elapsedNanos)
                    : Math.min(maxBacklogNanos, backlogNanos + elapsedNanos);
            long newCount =
                    hasStandingBacklog ? (long) ((double) resultCount * backlogNanos / elapsedNanos) : 2L * count;
            count = (int) Math.min(maxCount, Math.max(MIN_COUNT, newCount));
            periodStartNanos = nowNanos;
            resultCount = 0;
            hasStandingBacklog = true;
        }
    }
}
