package io.cinnabar.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.segment.MemoryUsage;
import org.junit.jupiter.api.Test;

class MemoryForecasterTests {
    private static final long SECOND = 1_000_000_000;
    private static final MemoryUsage USAGE = new MemoryUsage(1000, 2000, 0, 3500, 100);

    private final MemoryForecaster forecaster = new MemoryForecaster();

    @Test
    void expectedCopiesGrowWithTheCommandRate() {
        assertThat(forecaster.forecastServing(USAGE, 10, 5000, 0).copyBytes()).isEqualTo(400);
        assertThat(forecaster.forecastServing(USAGE, 10, 5090, SECOND).copyBytes())
                .isEqualTo(650);
    }

    @Test
    void commandsThatARecoverySkippedAreNoLoad() {
        forecaster.forecastServing(USAGE, 10, 0, 0);

        assertThat(forecaster.forecastRecovery(USAGE, 8000)).isEqualTo(new MemoryForecast(true, 5500, 0));
        assertThat(forecaster.forecastServing(USAGE, 10, 1_000_000, SECOND).copyBytes())
                .isEqualTo(400);
    }
}
