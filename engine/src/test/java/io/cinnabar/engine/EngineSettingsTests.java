package io.cinnabar.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EngineSettingsTests {
    @Test
    void onlyABacklogUsesTheWorkersAboveTheSteadyCount() {
        EngineSettings settings =
                new EngineSettings(SchedulerKind.CHAIN, 8, 4096, 0, 1024, 4, 1 << 20, 1 << 20, 256, 1 << 20);

        assertThat(LongStream.of(0, 1024, 1025, 4096, 4097, 9000, 9216, 10_240, 16_384, 1 << 20)
                        .mapToInt(settings::computeActiveWorkerCount))
                .containsExactly(1, 1, 2, 2, 3, 4, 4, 5, 8, 8);
    }

    @Test
    void steadyWorkersLeaveCoresForTheOtherThreads() {
        assertThat(IntStream.of(1, 2, 4, 8, 32).map(EngineSettings::computeSteadyWorkerCount))
                .containsExactly(1, 1, 2, 4, 28);
    }
}
