package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A replica restarts at once, long after its last checkpoint. */
@Execution(ExecutionMode.CONCURRENT)
class ShortOutageScenarioTests {
    @Test
    void replicaTransfersItsStateAndKeepsItsLog() {
        try (Scenario scenario = createScenario()) {
            SimulatedMachine follower = restartFollower(scenario);

            scenario.waitUntil(() -> Scenario.hasReached(follower, "complete"));

            assertThat(follower.getStatus().recovery().route()).isEqualTo("transfer");
            assertThat(Scenario.hasReached(follower, "log_skipped")).isFalse();
            scenario.checkProgress();
        }
    }

    @Test
    void replicaReplaysIfItsSourcesAreSlow() {
        try (Scenario scenario = createScenario()) {
            SimulatedMachine follower = restartFollower(scenario);
            scenario.waitUntil(() -> Scenario.hasReached(follower, "snapshot_leased"));
            scenario.listOthers(List.of(follower))
                    .forEach(source -> source.stall(ExecutorKind.BACKGROUND, 12 * EventQueue.SECOND));
            scenario.stopLoad();

            scenario.runMillis(8000);

            assertThat(follower.isServing()).isTrue();
            assertThat(Scenario.hasReached(follower, "checkpoint_committed")).isFalse();
        }
    }

    private static Scenario createScenario() {
        return new Scenario(
                3, new TestProfile().setCacheKib(256).setShortLogKib(128).setCheckpointMillis(60_000));
    }

    private static SimulatedMachine restartFollower(Scenario scenario) {
        scenario.startLoad();
        scenario.runMillis(4000);
        SimulatedMachine follower = scenario.listFollowers().getFirst();
        follower.kill();
        scenario.runMillis(50);
        follower.start();
        return follower;
    }
}
