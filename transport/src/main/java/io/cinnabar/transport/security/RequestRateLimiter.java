package io.cinnabar.transport.security;

/**
 * A token bucket that holds one second of requests. While a caller repeats a larger request, the balance accumulates up to
 * its size, so it waits as long as its parts would. Thread-safe.
 */
final class RequestRateLimiter {
    /** Exceeds the longest backoff of a client. */
    private static final long ACCUMULATION_TIMEOUT_NANOS = 5_000_000_000L;

    private int requestsPerSecond;
    private double balance;
    private long lastNanos;

    /** The size of the largest refused request above the burst, or 0. */
    private int pendingCount;

    private long pendingNanos;

    RequestRateLimiter(int requestsPerSecond, long nowNanos) {
        this.requestsPerSecond = requestsPerSecond;
        balance = requestsPerSecond;
        lastNanos = nowNanos;
    }

    /** Returns the highest {@code requestCount} for which {@link #tryAcquire} can succeed at its first attempt. */
    synchronized int getBurstCount() {
        return requestsPerSecond;
    }

    /** Keeps the balance, so a change of the tokens file grants no further burst. */
    synchronized void setRate(int newRequestsPerSecond) {
        requestsPerSecond = newRequestsPerSecond;
    }

    synchronized boolean tryAcquire(int requestCount, long nowNanos) {
        long elapsedNanos = Math.max(0, nowNanos - lastNanos);
        lastNanos += elapsedNanos;
        if (lastNanos - pendingNanos > ACCUMULATION_TIMEOUT_NANOS) {
            pendingCount = 0;
        }
        balance = Math.min(Math.max(requestsPerSecond, pendingCount), balance + elapsedNanos / 1e9 * requestsPerSecond);
        boolean isAdmitted = balance >= requestCount;
        if (requestCount > requestsPerSecond && requestCount >= pendingCount) {
            pendingCount = isAdmitted ? 0 : requestCount;
            pendingNanos = lastNanos;
        }
        if (isAdmitted) {
            balance -= requestCount;
        }
        return isAdmitted;
    }
}
