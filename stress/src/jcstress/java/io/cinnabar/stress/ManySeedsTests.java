package io.cinnabar.stress;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.verification.simulation.SimulationRunner;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The long run of the simulator. No module depends on this one, so none waits for it. */
@Tag("full")
class ManySeedsTests {
    private static final int SEED_COUNT = 10_000;

    @Test
    void manySeedsPass() throws InterruptedException {
        // The races of jcstress may be running beside this, and need two free cores.
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() - 2, 2, 16);
        SimulationRunner.Report report = SimulationRunner.runSeeds(1, SEED_COUNT, /* hasUpgrade= */ false, threadCount);

        assertThat(report.failures()).isEmpty();
        assertThat(report.seedCount()).isEqualTo(SEED_COUNT);
        assertThat(report.counters().listZeroCounters(/* hasUpgrade= */ false)).isEmpty();
    }
}
