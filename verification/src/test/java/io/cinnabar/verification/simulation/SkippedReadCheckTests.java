package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.verification.simulation.cluster.ReplicaChecker;
import org.junit.jupiter.api.Test;

/** Only a failed transfer, whose state is no longer served, explains a skipped read of undamaged details. */
class SkippedReadCheckTests {
    @Test
    void eachSkippedReadNeedsALaterFailure() {
        try (Scenario scenario = new Scenario(3)) {
            ReplicaChecker checker = scenario.getLeader().getChecker();
            checker.expectTransferFailure();
            checker.onTransferFailed(/* isServing= */ false);
            scenario.runMillis(100);

            checker.expectTransferFailure();

            assertThatThrownBy(() -> scenario.runMillis(100)).hasMessageContaining("its transfer has not failed");
        }
    }

    @Test
    void servingAfterAFailureIsAViolation() {
        try (Scenario scenario = new Scenario(3)) {
            ReplicaChecker checker = scenario.getLeader().getChecker();

            assertThatThrownBy(() -> checker.onTransferFailed(/* isServing= */ true))
                    .hasMessageContaining("serves the state of a failed transfer");
        }
    }
}
