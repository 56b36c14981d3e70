package io.cinnabar.recovery.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.RouteChoice;
import org.junit.jupiter.api.Test;

class PacerTests {
    private final RecoverySettings settings = RecoverySettings.createDefault(RouteChoice.AUTO);
    private final Pacer pacer = new Pacer(settings, 0);
    private long nowNanos;

    @Test
    void rateFallsToTheFloorUnderLoadAndRecovers() {
        assertThat(sendForOneSecond(1)).isCloseTo(settings.maxSourceBytesPerSecond(), withinPercentage(5));
        sendForOneSecond(5);
        assertThat(sendForOneSecond(5)).isCloseTo(settings.maxSourceBytesPerSecond() / 5, withinPercentage(5));
        sendForOneSecond(10);
        assertThat(sendForOneSecond(10)).isCloseTo(settings.minSourceBytesPerSecond(), withinPercentage(5));
        sendForOneSecond(1);
        assertThat(sendForOneSecond(1)).isCloseTo(settings.maxSourceBytesPerSecond(), withinPercentage(5));
    }

    @Test
    void initialBytesOfEachRecoveryYieldOnlyToAHighLatency() {
        for (int recovery = 0; recovery < 2; recovery++) {
            assertThat(sendForOneSecond(5)).isCloseTo(settings.maxSourceBytesPerSecond(), withinPercentage(5));
            pacer.endRecovery();
        }
        sendForOneSecond(10);
        assertThat(sendForOneSecond(10)).isCloseTo(settings.minSourceBytesPerSecond(), withinPercentage(5));
    }

    private long sendForOneSecond(double latencyRatio) {
        long sentBytes = 0;
        for (int tickCount = 0; tickCount < 500; tickCount++) {
            nowNanos += 2_000_000;
            pacer.tick(nowNanos, latencyRatio);
            while (pacer.isSendAllowed()) {
                pacer.recordSent(settings.chunkBytes());
                sentBytes += settings.chunkBytes();
            }
        }
        return sentBytes;
    }
}
