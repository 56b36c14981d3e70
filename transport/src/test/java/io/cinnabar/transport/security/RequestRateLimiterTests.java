package io.cinnabar.transport.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestRateLimiterTests {
    private static final long SECOND = 1_000_000_000;

    private final RequestRateLimiter limiter = new RequestRateLimiter(10, 0);

    @Test
    void idleTimeSavesOnlyOneSecondOfRequests() {
        assertThat(IntStream.range(0, 50).filter(_ -> limiter.tryAcquire(1, 60 * SECOND)))
                .hasSize(10);
    }

    @Test
    void largeBatchPassesAndIsPaidForAfterwards() {
        assertThat(limiter.tryAcquire(40, 0)).isTrue();
        assertThat(limiter.tryAcquire(1, 3 * SECOND)).isFalse();
        assertThat(limiter.tryAcquire(1, 4 * SECOND)).isTrue();
    }
}
