package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ClusterHealth;
import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Wall clocks that disagree after an outage of all replicas. */
class ClockScenarioTests {
    @ForEachClusterSize
    void bareMajorityWithASlowClockNamesItsClocksInsteadOfSellingAnExpiredHold(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            Command.Hold hold = new Command.Hold(scenario.createBookingId(), Scenario.createLines(0), 20_000);
            BookingReference reference =
                    scenario.execute(scenario.getLeader(), hold).getValue().reference();
            scenario.getMachines().forEach(SimulatedMachine::kill);
            scenario.runMillis(30_000);
            List<SimulatedMachine> majority = scenario.getMachines().subList(0, replicaCount / 2 + 1);
            majority.getFirst().setWallOffsetMillis(-45_000);
            majority.forEach(SimulatedMachine::start);
            scenario.runMillis(10_000);

            scenario.checkUnavailable(majority);
            ClusterHealth health = ClusterHealth.evaluate(
                    majority.stream().map(SimulatedMachine::getStatus).toList(), replicaCount, Instant.EPOCH);
            assertThat(health.sales()).isEqualTo(SalesState.CLOCK_UNSYNCHRONIZED);
            assertThat(health.warnings())
                    .filteredOn(warning -> warning.contains("wall clock shows"))
                    .hasSameSizeAs(majority);

            scenario.getMachines().getLast().start();
            assertThat(scenario.execute(majority.getLast(), new Command.Purchase(reference, new byte[0]))
                            .isAccepted())
                    .isFalse();
            scenario.startAll();
            scenario.checkProgress();
        }
    }

    @ForEachClusterSize
    void yearThatAllClocksJumpIsWithheldUntilItIsConfirmedAndThenWarnedOf(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            SimulatedMachine leader = scenario.getLeader();
            scenario.getMachines()
                    .forEach(machine ->
                            machine.setWallOffsetMillis(Duration.ofDays(365).toMillis()));
            scenario.runMillis(3_000);
            assertThat(evaluateHealth(scenario).sales()).isEqualTo(SalesState.CLOCK_UNSYNCHRONIZED);
            assertThat(evaluateHealth(scenario).warnings()).anyMatch(warning -> warning.contains("confirm-time"));

            leader.administer(AdminRequest.createTimeConfirmation(Instant.ofEpochMilli(leader.getWallMillis())));
            scenario.runMillis(3_000);
            assertThat(evaluateHealth(scenario).sales()).isEqualTo(SalesState.RUNNING);

            scenario.getMachines().forEach(machine -> machine.setWallOffsetMillis(0));
            scenario.runMillis(1_000);
            assertThat(evaluateHealth(scenario).sales()).isEqualTo(SalesState.CLOCK_UNSYNCHRONIZED);
            assertThat(evaluateHealth(scenario).warnings()).anyMatch(warning -> warning.contains("log time is ahead"));
        }
    }

    @ForEachClusterSize
    void restartOfAllReplicasDoesNotTurnAWithheldStepIntoAnOutage(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            scenario.runMillis(1_500);
            scenario.getMachines()
                    .forEach(machine ->
                            machine.setWallOffsetMillis(Duration.ofHours(36).toMillis()));
            scenario.runMillis(1_000);
            scenario.getMachines().forEach(SimulatedMachine::losePower);
            scenario.startAll();
            scenario.runMillis(3_000);
            assertThat(evaluateHealth(scenario).sales()).isEqualTo(SalesState.CLOCK_UNSYNCHRONIZED);

            scenario.getMachines().forEach(machine -> machine.setWallOffsetMillis(0));
            scenario.runMillis(3_000);

            assertThat(evaluateHealth(scenario).sales()).isEqualTo(SalesState.RUNNING);
            assertThat(scenario.getMachines())
                    .noneMatch(machine -> machine.getDisk().exists("clock-jumped"));
        }
    }

    private static ClusterHealth evaluateHealth(Scenario scenario) {
        List<SimulatedMachine> machines = scenario.getMachines();
        return ClusterHealth.evaluate(
                machines.stream().map(SimulatedMachine::getStatus).toList(), machines.size(), Instant.EPOCH);
    }
}
