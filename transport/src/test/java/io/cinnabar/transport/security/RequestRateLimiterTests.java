package io.cinnabar.transport.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.CallerNames;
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
    void aBatchNeverOverdrawsTheBalance() {
        assertThat(limiter.tryAcquire(11, 60 * SECOND)).isFalse();
        assertThat(limiter.tryAcquire(8, 60 * SECOND)).isTrue();
        assertThat(limiter.tryAcquire(3, 60 * SECOND)).isFalse();
        assertThat(limiter.tryAcquire(3, 61 * SECOND)).isTrue();
    }

    @Test
    void aRepeatedBatchAboveTheBurstWaitsAsLongAsItsParts() {
        for (int seconds = 60; seconds < 67; seconds++) {
            assertThat(limiter.tryAcquire(80, seconds * SECOND)).isFalse();
        }

        assertThat(limiter.tryAcquire(80, 67 * SECOND)).isTrue();
        assertThat(limiter.tryAcquire(1, 67 * SECOND)).isFalse();
        assertThat(limiter.tryAcquire(11, 70 * SECOND)).isFalse();
    }

    @Test
    void anAbandonedBatchLeavesNoLargerBurst() {
        assertThat(limiter.tryAcquire(80, 0)).isFalse();

        assertThat(IntStream.range(0, 50).filter(_ -> limiter.tryAcquire(1, 6 * SECOND)))
                .hasSize(10);
    }

    @Test
    void aReloadOfTheTokensKeepsTheBalance() {
        RetailerRates rates = new RetailerRates();
        String callerName = CallerNames.formatRetailer("shop", 0);
        rates.setRate("shop", 10);
        RequestRateLimiter first = rates.findLimiter(callerName);
        assertThat(first.tryAcquire(10, 0)).isTrue();

        rates.setRate("shop", 20);

        assertThat(rates.findLimiter(callerName)).isSameAs(first);
        assertThat(first.getBurstCount()).isEqualTo(20);
    }
}
