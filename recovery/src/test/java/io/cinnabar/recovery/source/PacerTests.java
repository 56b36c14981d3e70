package io.cinnabar.recovery.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class PacerTests {
    private static final long RESPONSE_BYTES = 448 << 10;
    private static final int TICKS_PER_SECOND = 1000;

    private final Pacer pacer = new Pacer();
    private long nowNanos;

    @Test
    void responsesSlowToTheFloorOnlyWhileTheLatencyIsRaised() {
        long offeredBytes = TICKS_PER_SECOND * RESPONSE_BYTES;

        assertThat(sendForOneSecond(1.5)).isEqualTo(offeredBytes);
        assertThat(sendForOneSecond(3)).isCloseTo(Pacer.MIN_BYTES_PER_SECOND, withinPercentage(5));
        assertThat(sendForOneSecond(100)).isCloseTo(Pacer.MIN_BYTES_PER_SECOND, withinPercentage(5));
        assertThat(sendForOneSecond(1)).isEqualTo(offeredBytes);
    }

    /** Offers one response in each tick, and returns the bytes that were allowed. */
    private long sendForOneSecond(double latencyRatio) {
        long sentBytes = 0;
        for (int tick = 0; tick < TICKS_PER_SECOND; tick++) {
            nowNanos += 1_000_000_000 / TICKS_PER_SECOND;
            pacer.tick(nowNanos, latencyRatio);
            if (pacer.isSendAllowed()) {
                pacer.recordSent(RESPONSE_BYTES);
                sentBytes += RESPONSE_BYTES;
            }
        }
        return sentBytes;
    }
}
