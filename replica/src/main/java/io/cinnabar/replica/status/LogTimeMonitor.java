package io.cinnabar.replica.status;

import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Detects that the replica's log time has fallen behind the monotonic clock, as after a pause or a partition. Clients
 * derive deadlines from that time. Only {@link #isCurrent} is thread-safe; the rest is confined to the core thread.
 */
public final class LogTimeMonitor {
    /** The id of this monitor's read index requests. Those of {@code ReadPipeline} are positive. */
    public static final long READ_ID = -1;

    private static final long MAX_LAG_MILLIS = 1000;

    /** Log time runs at most 1% slow, so it gains on a clock that omits 2% of the time. */
    private static final int DRIFT_DIVISOR = 50;

    private static final long NO_INDEX = Long.MAX_VALUE;

    /** The greatest lead of log time over that clock since the last read index. */
    private volatile long maxOffsetMillis = Long.MIN_VALUE;

    private volatile boolean needsConfirmation;
    private boolean isConfirming;
    private long readIndex = NO_INDEX;

    /** Evaluated on the caller's thread, because after a pause that thread may run before the core thread. */
    public boolean isCurrent(long logTime, long nowNanos) {
        if (computeOffsetMillis(logTime, nowNanos) + MAX_LAG_MILLIS >= maxOffsetMillis) {
            return true;
        }
        needsConfirmation = true;
        return false;
    }

    /** Log time can omit part of an outage, so a read index decides whether a lag is the replica's own. */
    public void update(long logTime, long dispatchedIndex, long nowNanos, LongConsumer readIndexRequester) {
        long offsetMillis = computeOffsetMillis(logTime, nowNanos);
        if (dispatchedIndex >= readIndex) {
            maxOffsetMillis = offsetMillis;
            endConfirmation();
        } else if (offsetMillis > maxOffsetMillis) {
            maxOffsetMillis = offsetMillis;
        }
        if (needsConfirmation && !isConfirming) {
            isConfirming = true;
            readIndexRequester.accept(READ_ID);
        }
    }

    public void onReadIndex(long index) {
        readIndex = index;
    }

    /** Ends the confirmation. The next call of {@link #isCurrent} that finds a lag starts another. */
    public void endConfirmation() {
        readIndex = NO_INDEX;
        isConfirming = false;
        needsConfirmation = false;
    }

    private static long computeOffsetMillis(long logTime, long nowNanos) {
        long nowMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos);
        return logTime - (nowMillis - nowMillis / DRIFT_DIVISOR);
    }
}
