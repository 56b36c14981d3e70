package io.cinnabar.verification.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import org.junit.jupiter.api.Test;

class CountersTests {
    @Test
    void runWithoutAnUpgradeRequiresEveryCounter() {
        assertThat(new Counters().listZeroCounters(/* hasUpgrade= */ false)).containsExactly(Counter.values());
    }

    @Test
    void upgradeRunRequiresAllButTheCountersOfDisabledFeatures() {
        assertThat(EnumSet.complementOf(EnumSet.copyOf(new Counters().listZeroCounters(/* hasUpgrade= */ true))))
                .containsExactlyInAnyOrder(
                        Counter.READS_OF_READERS,
                        Counter.READER_FAULTS,
                        Counter.MEMBERSHIP_CHANGES,
                        Counter.JOINT_ELECTIONS,
                        Counter.JOINT_PHASES_BESIDE_GAP);
    }
}
