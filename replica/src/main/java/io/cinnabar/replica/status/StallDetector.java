package io.cinnabar.replica.status;

/** Detects that pending work has made no progress for a timeout. Not thread-safe. */
final class StallDetector {
    private final long timeoutNanos;
    private boolean wasPending;
    private long lastPosition;
    private long progressNanos;

    StallDetector(long timeoutNanos) {
        this.timeoutNanos = timeoutNanos;
    }

    /** Returns whether the work is stalled. Any change of {@code position} is progress. */
    boolean checkStall(boolean isPending, long position, long nowNanos) {
        if (!isPending || !wasPending || position != lastPosition) {
            progressNanos = nowNanos;
        }
        wasPending = isPending;
        lastPosition = position;
        return nowNanos - progressNanos >= timeoutNanos;
    }
}
