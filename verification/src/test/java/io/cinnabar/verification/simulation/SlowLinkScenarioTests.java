package io.cinnabar.verification.simulation;

import static io.cinnabar.verification.simulation.cluster.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.verification.simulation.client.Attempt;
import io.cinnabar.verification.simulation.client.ProgressChecker;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;

/** Over long round trips, a small window lets the log carry only a few entries a second. Times are simulated. */
class SlowLinkScenarioTests {
    private static final int BACKLOG_COUNT = 300;

    @ForEachClusterSize
    void noBacklogOfSweepsFollowsABacklogOfCommands(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount, new TestProfile().setCacheKib(1))) {
            SimulatedMachine leader = scenario.getLeader();
            scenario.network.setExtraLatencyNanos(450 * MILLISECOND);
            for (int count = 0; count < BACKLOG_COUNT; count++) {
                scenario.send(leader, scenario.track(scenario.createPurchase(0)));
                scenario.runMillis(20);
            }
            ProgressChecker.waitForBacklog(scenario.context);

            Attempt attempt = scenario.send(leader, scenario.track(scenario.createPurchase(1)));
            scenario.waitUntil(attempt::isAnswered);

            assertThat(attempt.hasResults()).isTrue();
        }
    }
}
