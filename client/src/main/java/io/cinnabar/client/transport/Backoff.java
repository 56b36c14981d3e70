package io.cinnabar.client.transport;

import java.util.random.RandomGenerator;

/** Exponential backoff with jitter, so that those who failed together do not retry together. */
public record Backoff(long initialNanos, long maxNanos) {
    /** Returns 0 for no failures; otherwise between half and all of a limit that doubles with each failure. */
    public long drawDelayNanos(int failureCount, RandomGenerator random) {
        if (failureCount <= 0) {
            return 0;
        }
        long limitNanos = Math.min(maxNanos, initialNanos << Math.min(failureCount - 1, 20));
        return random.nextLong(limitNanos / 2, limitNanos + 1);
    }
}
