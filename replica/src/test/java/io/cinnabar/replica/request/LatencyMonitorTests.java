package io.cinnabar.replica.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LatencyMonitorTests {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final LatencyMonitor monitor = new LatencyMonitor();
    private long nowNanos;

    @BeforeEach
    void recordNormalLatency() {
        recordLatency(/* latencyMillis= */ 2, /* durationSeconds= */ 5);
    }

    @Test
    void severeStallDoesNotBecomeNormal() {
        recordLatency(200, 10);

        assertThat(monitor.getRatio()).isGreaterThan(40);
    }

    @Test
    void lastingLatencyBecomesNormal() {
        recordLatency(20, 60);

        assertThat(monitor.getRatio()).isBetween(1.0, 1.1);
    }

    @Test
    void windowWithoutCommitsCountsTheWaitOfTheOldestPayload() {
        monitor.tick(nowNanos + WINDOW_NANOS, WINDOW_NANOS);
        assertThat(monitor.getRatio()).isEqualTo(25);

        monitor.tick(nowNanos + 2 * WINDOW_NANOS, 0);
        assertThat(monitor.getRatio()).isEqualTo(1);
    }

    @Test
    void clusterThatCannotCommitDoesNotSlowTheRecoveryThatItNeeds() {
        for (int windowCount = 1; windowCount <= 200; windowCount++) {
            nowNanos += WINDOW_NANOS;
            // Payloads time out after 5 s, and retries replace them.
            monitor.tick(nowNanos, windowCount % 100 * WINDOW_NANOS);
            assertThat(monitor.getRatio()).isEqualTo(windowCount <= 10 ? 25.0 * windowCount : 1);
        }

        recordLatency(2, 1);
        monitor.tick(nowNanos + WINDOW_NANOS, WINDOW_NANOS);
        assertThat(monitor.getRatio()).isEqualTo(25);
    }

    private void recordLatency(long latencyMillis, long durationSeconds) {
        long endNanos = nowNanos + TimeUnit.SECONDS.toNanos(durationSeconds);
        while (nowNanos < endNanos) {
            nowNanos += WINDOW_NANOS;
            monitor.recordLatency(TimeUnit.MILLISECONDS.toNanos(latencyMillis));
            monitor.tick(nowNanos, 0);
        }
    }
}
