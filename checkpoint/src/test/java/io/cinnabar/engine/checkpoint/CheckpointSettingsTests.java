package io.cinnabar.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.LogPoint;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointSettingsTests {
    @ParameterizedTest
    @CsvSource({"0, 0, 128", "1000, 0, 128", "3200000, 16000, 128", "4000000, 10000, 50", "9000000, 10000, 32"})
    void onlyALoadAboveThePeakSlowsACheckpoint(long commandCount, long elapsedMillis, long expectedMebibytes) {
        LogPoint base = new LogPoint(1, 1, 5000, 700);
        LogPoint point = new LogPoint(2, 1, 5000 + elapsedMillis, 700 + commandCount);

        assertThat(CheckpointSettings.DEFAULT.computeWriteRate(base, point) >> 20)
                .isEqualTo(expectedMebibytes);
    }

    @ParameterizedTest
    @CsvSource({"0, 30000", "2500000, 30000", "3125000, 46875", "4000000, 60000", "9000000, 60000"})
    void aSlowerCheckpointMayTakeUpToTwiceAsLong(long commandCount, long expectedMillis) {
        LogPoint base = new LogPoint(1, 1, 5000, 700);
        LogPoint point = new LogPoint(2, 1, 15_000, 700 + commandCount);

        assertThat(CheckpointSettings.DEFAULT.computeMaxDurationNanos(base, point) / 1_000_000)
                .isEqualTo(expectedMillis);
    }
}
