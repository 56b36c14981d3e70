package io.cinnabar.transport.security;

/** A token bucket that holds one second of requests. A batch may overdraw it, so that none is too large to pass. Thread-safe. */
final class RequestRateLimiter {
    private final int requestsPerSecond;
    private double balance;
    private long lastNanos;

    RequestRateLimiter(int requestsPerSecond, long nowNanos) {
        this.requestsPerSecond = requestsPerSecond;
        balance = requestsPerSecond;
        lastNanos = nowNanos;
    }

    synchronized boolean tryAcquire(int requestCount, long nowNanos) {
        long elapsedNanos = Math.max(0, nowNanos - lastNanos);
        balance = Math.min(requestsPerSecond, balance + elapsedNanos / 1e9 * requestsPerSecond);
        lastNanos += elapsedNanos;
        if (balance < 1) {
            return false;
        }
        balance -= requestCount;
        return true;
    }
}
