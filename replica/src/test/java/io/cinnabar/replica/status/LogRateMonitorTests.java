package io.cinnabar.replica.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.CurrentMembership;
import org.junit.jupiter.api.Test;

class LogRateMonitorTests {
    private long nowNanos;

    @Test
    void rateIsHighFromTheLimitUntilItFallsWellBelow() {
        LogRateMonitor monitor = new LogRateMonitor(CurrentMembership.createInitial(1, 5));

        assertThat(isHighAt(monitor, 30_000_000)).isFalse();
        assertThat(isHighAt(monitor, 34_000_000)).isTrue();
        assertThat(isHighAt(monitor, 30_000_000)).isTrue();
        assertThat(isHighAt(monitor, 20_000_000)).isFalse();
    }

    @Test
    void fewerPeersAllowAHigherRate() {
        assertThat(isHighAt(new LogRateMonitor(CurrentMembership.createInitial(1, 3)), 60_000_000))
                .isFalse();
        assertThat(isHighAt(new LogRateMonitor(CurrentMembership.createInitial(1, 3)), 70_000_000))
                .isTrue();
        assertThat(isHighAt(new LogRateMonitor(CurrentMembership.createInitial(1, 1)), 900_000_000))
                .isFalse();
    }

    private boolean isHighAt(LogRateMonitor monitor, int bytesPerSecond) {
        for (int tick = 0; tick < 50; tick++) {
            monitor.recordEntry(bytesPerSecond / 250);
            nowNanos += 4_000_000;
            monitor.tick(nowNanos);
        }
        return monitor.isHigh();
    }
}
