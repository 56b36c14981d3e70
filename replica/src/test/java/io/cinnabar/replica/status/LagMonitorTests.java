package io.cinnabar.replica.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LagMonitorTests {
    private final LagMonitor monitor = new LagMonitor();
    private long nowMillis;

    @Test
    void shortConstantLagIsTolerated() {
        runWithLag(400, 5000);
        assertThat(monitor.isLagging()).isFalse();
    }

    @Test
    void replicaThatLagsServesAgainOnlyWellBelowTheLimit() {
        runWithLag(600, 5000);
        assertThat(monitor.isLagging()).isTrue();
        runWithLag(400, 5000);
        assertThat(monitor.isLagging()).isTrue();
        runWithLag(100, 500);
        assertThat(monitor.isLagging()).isFalse();
    }

    @Test
    void replicaThatCatchesUpCompletelyServesAtOnce() {
        runWithLag(3000, 5000);
        runWithLag(0, 1);
        assertThat(monitor.isLagging()).isFalse();
    }

    /** One entry is committed in each millisecond, and dispatched {@code lagMillis} later. */
    private void runWithLag(long lagMillis, long durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
            monitor.update(nowMillis, Math.max(0, nowMillis - lagMillis), TimeUnit.MILLISECONDS.toNanos(nowMillis));
        }
    }
}
