package io.cinnabar.replica.status;

import java.util.concurrent.TimeUnit;

/**
 * Detects that execution has fallen behind the log, so that clients use another replica. It times how long one
 * committed index after another waits for its dispatch. Confined to the core thread.
 */
public final class LagMonitor {
    static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Lower than {@link #MAX_LAG_NANOS}, so that a replica at the limit does not alternate. */
    static final long RECOVERED_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private long sampleIndex;
    private long sampleNanos;
    private boolean isLagging;

    public void update(long commitIndex, long dispatchedIndex, long nowNanos) {
        if (dispatchedIndex < sampleIndex) {
            isLagging |= nowNanos - sampleNanos > MAX_LAG_NANOS;
            return;
        }
        isLagging &= dispatchedIndex < commitIndex && nowNanos - sampleNanos > RECOVERED_LAG_NANOS;
        sampleIndex = commitIndex;
        sampleNanos = nowNanos;
    }

    public boolean isLagging() {
        return isLagging;
    }
}
