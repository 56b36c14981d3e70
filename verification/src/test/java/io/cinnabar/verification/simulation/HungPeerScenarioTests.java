package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.fault.PersistentFaults;
import java.util.List;

/** A replica whose disk hangs still answers status requests, but delivers nothing. */
class HungPeerScenarioTests {
    @ForEachClusterSize
    void formerLeaderWithTheHighestCommitIndexBlocksNoElection(int replicaCount) {
        for (long seed = 1; seed <= 5; seed++) {
            try (Scenario scenario = new Scenario(replicaCount, new TestProfile(), seed)) {
                SimulatedMachine hung = scenario.getLeader();
                List<SimulatedMachine> intact = scenario.listFollowers();
                scenario.buySeat(hung, 0);
                intact.forEach(SimulatedMachine::kill);
                PersistentFaults.hangDisk(hung);
                scenario.runMillis(2_000);

                intact.forEach(SimulatedMachine::start);
                long startNanos = scenario.context.events().getNanos();
                scenario.buySeat(intact.getFirst(), 1);

                assertThat(scenario.context.events().getNanos() - startNanos)
                        .as("seed=%d", seed)
                        .isLessThan(5 * EventQueue.SECOND);
            }
        }
    }
}
