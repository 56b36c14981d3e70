package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Faults while one replica of a bare majority has diverged, which the simulator's own schedule excludes. */
class RandomDisputeTests {
    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("cinnabar.disputeSeedCount", 8));
    }

    /** The checker fails on the repair of a correct replica. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyReplicaEndsWithTheCorrectState(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        TestProfile profile =
                new TestProfile().setCheckpointMillis(random.nextInt(300, 3000)).setRoute(RouteChoice.REPLAY);
        try (Scenario scenario = new Scenario(random.nextBoolean() ? 3 : 5, profile, seed)) {
            scenario.startLoad();
            List<SimulatedMachine> stopped = scenario.listMinority();
            stopped.forEach(SimulatedMachine::kill);
            List<SimulatedMachine> running = scenario.listOthers(stopped);
            SimulatedMachine victim = running.get(random.nextInt(running.size()));
            scenario.runMillis(random.nextInt(4000));
            DigestWitnessScenarioTests.injectDivergence(scenario, victim);

            for (int faultIndex = 0; faultIndex < 6; faultIndex++) {
                scenario.runMillis(random.nextInt(2200));
                SimulatedMachine target = running.get(random.nextInt(running.size()));
                switch (random.nextInt(4)) {
                    case 0 -> target.administer(AdminRequest.COMPUTE_DIGEST);
                    case 1 -> target.stall(ExecutorKind.BACKGROUND, random.nextLong(3 * EventQueue.SECOND));
                    case 2 -> target.administer(new AdminRequest(AdminRequest.Action.TRANSFER_LEADERSHIP, 0));
                    default -> {
                        target.losePower();
                        target.start();
                    }
                }
            }
            scenario.startAll();
            scenario.runMillis(8000);

            scenario.checkProgress();
            assertThat(victim.getChecker().mayBeDiverged()).isFalse();
        }
    }
}
