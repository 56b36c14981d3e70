package io.cinnabar.transport.security;

/** A token bucket that holds one second of requests. Thread-safe. */
final class RequestRateLimiter {
    private int requestsPerSecond;
    private double balance;
    private long lastNanos;

    RequestRateLimiter(int requestsPerSecond, long nowNanos) {
        this.requestsPerSecond = requestsPerSecond;
        balance = requestsPerSecond;
        lastNanos = nowNanos;
    }

    /** Returns the highest {@code requestCount} for which {@link #tryAcquire} can succeed. */
    synchronized int getBurstCount() {
        return requestsPerSecond;
    }

    /** Keeps the balance, so a change of the tokens file grants no further burst. */
    synchronized void setRate(int newRequestsPerSecond) {
        requestsPerSecond = newRequestsPerSecond;
    }

    synchronized boolean tryAcquire(int requestCount, long nowNanos) {
        long elapsedNanos = Math.max(0, nowNanos - lastNanos);
        balance = Math.min(requestsPerSecond, balance + elapsedNanos / 1e9 * requestsPerSecond);
        lastNanos += elapsedNanos;
        if (balance < requestCount) {
            return false;
        }
        balance -= requestCount;
        return true;
    }
}
