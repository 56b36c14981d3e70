package io.cinnabar.client.named;

import java.time.Duration;

/**
 * The number of reads that a long sequence submits at once. Each must complete within the request timeout, also at a
 * retailer's rate limit, which the client does not know. Not thread-safe.
 */
final class ReadBatchSize {
    private static final int INITIAL_COUNT = 4;

    /** Bounds the memory of the results, and the time for which decoding them occupies the executor. */
    private static final int MAX_COUNT = 256;

    private static final long TARGET_NANOS = Duration.ofSeconds(1).toNanos();

    private int count = INITIAL_COUNT;

    int getCount() {
        return count;
    }

    /** Adapts the count to the time that the last batch took. */
    void recordDuration(long elapsedNanos) {
        if (elapsedNanos < TARGET_NANOS) {
            count = Math.min(MAX_COUNT, 2 * count);
        } else if (elapsedNanos > 2 * TARGET_NANOS) {
            count = Math.max(1, count / 2);
        }
    }
}
