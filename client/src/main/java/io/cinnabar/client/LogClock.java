package io.cinnabar.client;

import java.util.concurrent.TimeUnit;

/** Estimates the cluster's log time from its replies and the local monotonic clock; never from the wall clock. */
final class LogClock {
    private long observedLogTime = Long.MIN_VALUE;
    private long observedAtNanos;

    boolean isKnown() {
        return observedLogTime != Long.MIN_VALUE;
    }

    /** Ignores a time that is not newer, since it comes from a replica that lags. */
    void observe(long logTime, long nowNanos) {
        if (logTime > observedLogTime) {
            observedLogTime = logTime;
            observedAtNanos = nowNanos;
        }
    }

    long estimateLogTime(long nowNanos) {
        return observedLogTime + TimeUnit.NANOSECONDS.toMillis(nowNanos - observedAtNanos);
    }
}
