package io.cinnabar.recovery.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class PacerTests {
    private final Pacer pacer = new Pacer(0);
    private long nowNanos;

    @Test
    void rateFallsToTheFloorUnderLoadAndRecovers() {
        assertThat(sendForOneSecond(1)).isCloseTo(Pacer.MAX_BYTES_PER_SECOND, withinPercentage(5));
        sendForOneSecond(5);
        assertThat(sendForOneSecond(5)).isCloseTo(Pacer.MAX_BYTES_PER_SECOND / 5, withinPercentage(5));
        sendForOneSecond(10);
        assertThat(sendForOneSecond(10)).isCloseTo(Pacer.MIN_BYTES_PER_SECOND, withinPercentage(5));
        sendForOneSecond(1);
        assertThat(sendForOneSecond(1)).isCloseTo(Pacer.MAX_BYTES_PER_SECOND, withinPercentage(5));
    }

    @Test
    void initialBytesOfEachRecoveryYieldOnlyToAHighLatency() {
        for (int recovery = 0; recovery < 2; recovery++) {
            assertThat(sendForOneSecond(5)).isCloseTo(Pacer.MAX_BYTES_PER_SECOND, withinPercentage(5));
            pacer.endRecovery();
        }
        sendForOneSecond(10);
        assertThat(sendForOneSecond(10)).isCloseTo(Pacer.MIN_BYTES_PER_SECOND, withinPercentage(5));
    }

    private long sendForOneSecond(double latencyRatio) {
        long sentBytes = 0;
        for (int tickCount = 0; tickCount < 500; tickCount++) {
            nowNanos += 2_000_000;
            pacer.tick(nowNanos, latencyRatio);
            while (pacer.isSendAllowed()) {
                pacer.recordSent((448 << 10));
                sentBytes += (448 << 10);
            }
        }
        return sentBytes;
    }
}
