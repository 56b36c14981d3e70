package io.cinnabar.client;

import java.util.concurrent.TimeUnit;

/** Estimates the cluster's log time from its replies and the local monotonic clock; never from the wall clock. */
final class LogClock {
    /** Log time may run 1% fast or slow, so an estimate of this age can be wrong by 1.2 s. */
    private static final long MAX_AGE_NANOS = TimeUnit.MINUTES.toNanos(2);

    private long anchorLogTime = Long.MIN_VALUE;
    private long anchorNanos;

    boolean isKnown() {
        return anchorLogTime != Long.MIN_VALUE;
    }

    boolean isRecent(long nowNanos) {
        return isKnown() && nowNanos - anchorNanos <= MAX_AGE_NANOS;
    }

    /** Observes the time of a handshake or a pong. It is only a lower bound: the replica may have been cut off. */
    void observeLowerBound(long logTime, long nowNanos) {
        if (!isRecent(nowNanos) || logTime > estimateLogTime(nowNanos)) {
            setAnchor(logTime, nowNanos);
        }
    }

    /** Observes the time of a result, which was current at some moment between {@code sendNanos} and now. */
    void observeResult(long logTime, long sendNanos, long nowNanos) {
        long upperBound = logTime + TimeUnit.NANOSECONDS.toMillis(nowNanos - sendNanos);
        setAnchor(isKnown() ? Math.max(logTime, Math.min(estimateLogTime(nowNanos), upperBound)) : logTime, nowNanos);
    }

    /** {@code nanos} may be in the past. */
    long estimateLogTime(long nanos) {
        return anchorLogTime + TimeUnit.NANOSECONDS.toMillis(nanos - anchorNanos);
    }

    private void setAnchor(long logTime, long nowNanos) {
        anchorLogTime = logTime;
        anchorNanos = nowNanos;
    }
}
