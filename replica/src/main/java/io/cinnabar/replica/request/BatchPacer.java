package io.cinnabar.replica.request;

/**
 * Decides when a stage sends what has accumulated: at once if nothing that it sent is outstanding, and otherwise after
 * an interval. A batch costs system calls and wake-ups whatever its size, so this bounds their rate under load without
 * delaying an idle system, and a long round trip is still pipelined. It needs no timer, because the end of the
 * outstanding work and every other input cause a flush. Confined to the core thread.
 */
final class BatchPacer {
    /** The interval is this part of the commit latency, so it grows when the network or the processors are busy. */
    private static final int LATENCY_DIVISOR = 4;

    private final long maxIntervalNanos;
    private final LatencyMonitor latencyMonitor;
    private long sendNanos;

    BatchPacer(long maxIntervalNanos, LatencyMonitor latencyMonitor) {
        this.maxIntervalNanos = maxIntervalNanos;
        this.latencyMonitor = latencyMonitor;
    }

    /** Returns whether to send now, and if so starts the next interval. */
    boolean tryStartBatch(boolean hasOutstandingWork, long nowNanos) {
        long intervalNanos = Math.min(maxIntervalNanos, latencyMonitor.getRecentNanos() / LATENCY_DIVISOR);
        if (hasOutstandingWork && nowNanos - sendNanos < intervalNanos) {
            return false;
        }
        sendNanos = nowNanos;
        return true;
    }
}
