package io.cinnabar.replica.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogThrottleTests {
    private static final int BYTES_PER_SECOND = 800_000;

    @ParameterizedTest
    @CsvSource({"0, 800000", "500000, 300000", "800000, 100000", "8000000, 100000"})
    void replicaGetsWhatThePeersLeaveButNeverNothing(int peerBytesPerSecond, long expectedBytesPerSecond) {
        LogThrottle throttle = new LogThrottle();
        throttle.setRate(BYTES_PER_SECOND);
        long sentBytes = 0;

        for (long millis = 0; millis < 10_000; millis++) {
            throttle.chargePeerBytes(peerBytesPerSecond / 1000);
            throttle.refill(millis * 1_000_000);
            while (throttle.tryPass()) {
                throttle.chargeOwnBytes(3000);
                sentBytes += 3000;
            }
        }

        assertThat(sentBytes / 10).isCloseTo(expectedBytesPerSecond, withinPercentage(1));
        assertThat(throttle.pollDelay()).isTrue();
        assertThat(throttle.pollDelay()).isFalse();
    }
}
