package io.cinnabar.replica.status;

import io.cinnabar.cluster.CurrentMembership;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether the log grows too fast for one replica to send it to all the others. The rate does not depend on
 * which replicas the clients choose, so their reaction cannot make it oscillate. Confined to the core thread, except
 * where stated.
 */
public final class LogRateMonitor {
    /** With packed payloads, about what a link of 1 Gbit/s carries. See journal/write-path.md. */
    static final long MAX_SENT_BYTES_PER_SECOND = 128_000_000;

    private static final double RELEASE_FACTOR = 0.75;
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final CurrentMembership membership;
    private long windowStartNanos;
    private long byteCount;
    private volatile boolean isHigh;

    public LogRateMonitor(CurrentMembership membership) {
        this.membership = membership;
    }

    public void recordEntry(int unpackedBytes) {
        byteCount += unpackedBytes;
    }

    public void tick(long nowNanos) {
        long elapsedNanos = Math.abs(nowNanos - windowStartNanos);
        if (elapsedNanos >= WINDOW_NANOS) {
            int peerCount = membership.getMembers().size() - 1;
            double sentBytesPerSecond = (double) byteCount * peerCount * TimeUnit.SECONDS.toNanos(1) / elapsedNanos;
            isHigh = sentBytesPerSecond > MAX_SENT_BYTES_PER_SECOND * (isHigh ? RELEASE_FACTOR : 1);
            windowStartNanos = nowNanos;
            byteCount = 0;
        }
    }

    /** Thread-safe. */
    public boolean isHigh() {
        return isHigh;
    }
}
