package io.cinnabar.replica.request;

/**
 * Delays this replica's commands so that those of all replicas together enter the log at a limited rate. Confined to the
 * core thread.
 */
public final class LogThrottle {

    /** The part of the rate that this replica gets whatever the others send. */
    private static final double MIN_SHARE = 1 / 8.0;

    private static final double MAX_BURST_SECONDS = 0.1;
    private static final double NANOS_PER_SECOND = 1e9;

    private long bytesPerSecond = Long.MAX_VALUE;
    private double creditBytes;
    private double peerBytes;
    private long refillNanos;
    private boolean hasDelayed;

    public void setRate(long newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
    }

    /** Returns whether a command had to wait since the previous call. */
    public boolean pollDelay() {
        boolean result = hasDelayed;
        hasDelayed = false;
        return result;
    }

    void refill(long nowNanos) {
        double addedBytes = Math.clamp((nowNanos - refillNanos) / NANOS_PER_SECOND, 0, 1) * bytesPerSecond;
        refillNanos = nowNanos;
        double chargedBytes = Math.min(peerBytes, addedBytes * (1 - MIN_SHARE));
        // The log of a backlog must not delay commands for as long as it took to write.
        peerBytes = Math.min(peerBytes - chargedBytes, (double) bytesPerSecond);
        creditBytes = Math.min(creditBytes + addedBytes - chargedBytes, MAX_BURST_SECONDS * bytesPerSecond);
    }

    /** Returns whether a payload may be sent now. {@link #chargeOwnBytes} follows. */
    boolean tryPass() {
        boolean mayPass = creditBytes >= 0;
        hasDelayed |= !mayPass;
        return mayPass;
    }

    void chargeOwnBytes(int byteCount) {
        creditBytes -= byteCount;
    }

    void chargePeerBytes(int byteCount) {
        peerBytes += byteCount;
    }
}
