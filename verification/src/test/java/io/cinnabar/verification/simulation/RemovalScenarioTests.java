package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class RemovalScenarioTests {
    @Test
    void replicaThatNeverBecameAMemberExitsAfterAllItsVotersAreRemoved() {
        try (Scenario scenario = new Scenario(3)) {
            List<SimulatedMachine> oldVoters = List.copyOf(scenario.getMachines());
            SimulatedMachine leader = scenario.getLeader();
            SimulatedMachine nonMember = startNewMachine(scenario);
            List<Integer> newVoterIds = Stream.generate(() -> startNewMachine(scenario))
                    .limit(3)
                    .map(SimulatedMachine::getId)
                    .toList();
            scenario.runMillis(1_000);

            leader.administer(AdminRequest.createVoterChange(0, newVoterIds));
            scenario.waitUntil(() -> oldVoters.stream().noneMatch(SimulatedMachine::isRunning));

            assertThat(nonMember.getMembership().isInitial()).isTrue();
            assertThat(nonMember.isRunning()).isTrue();
            scenario.waitUntil(() -> !nonMember.isRunning());
            nonMember.start();
            assertThat(nonMember.isRunning()).isFalse();
        }
    }

    @Test
    void votersWithFullDisksMoveToLargerMachinesAndSalesResume() {
        try (Scenario scenario = new Scenario(3, new TestProfile().setMinFreeKib(4096))) {
            List<SimulatedMachine> oldVoters = List.copyOf(scenario.getMachines());
            oldVoters.forEach(machine ->
                    machine.getDisk().setCapacityBytes(machine.getDisk().getUsedBytes() + (1536 << 10)));
            scenario.runMillis(2_000);
            List<SimulatedMachine> newVoters =
                    Stream.generate(() -> startNewMachine(scenario)).limit(3).toList();

            scenario.getLeader()
                    .administer(AdminRequest.createVoterChange(
                            0, newVoters.stream().map(SimulatedMachine::getId).toList()));
            scenario.waitUntil(() -> oldVoters.stream().noneMatch(SimulatedMachine::isRunning));

            scenario.buySeat(newVoters.getFirst(), 0);
        }
    }

    private static SimulatedMachine startNewMachine(Scenario scenario) {
        SimulatedMachine machine =
                scenario.cluster.addMachine(scenario.getMachines().getFirst().getProfile());
        machine.start();
        return machine;
    }
}
