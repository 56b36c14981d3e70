package io.cinnabar.benchmark.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.benchmark.metrics.EpochClock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadProberTests {
    @ParameterizedTest
    @CsvSource({"0, 1", "120, 1", "16384, 1", "16385, 2", "131072, 8"})
    void lengthensThePeriodOnlyAbove16KibOfDetails(int meanDetailsLength, long expectedMillis) {
        assertThat(ReadProber.computePeriodNanos(meanDetailsLength))
                .isEqualTo(expectedMillis * EpochClock.NANOS_PER_MILLI);
    }
}
