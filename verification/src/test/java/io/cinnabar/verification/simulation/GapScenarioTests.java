package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.storage.file.MemoryFileSystem.Image;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Failures while replicas have gaps. Each test keeps the gaps open by dropping all recovery data. */
class GapScenarioTests {
    @ForEachClusterSize
    void skippedReplicasCompleteAMajorityWithoutAnyRecoveryData(int replicaCount) {
        try (Scenario scenario = createScenario(replicaCount, RouteChoice.AUTO)) {
            SimulatedMachine leader = scenario.getLeader();
            List<SimulatedMachine> skipped = scenario.listMinority();
            createGaps(scenario, skipped);
            long electionCount = scenario.getCount(Counter.ELECTIONS);

            killOtherFollowers(scenario, skipped);
            Command.Buy purchase = scenario.buySeat(leader, 0);

            assertThat(scenario.getCount(Counter.ELECTIONS)).isEqualTo(electionCount);
            assertThat(skipped).allMatch(SimulatedMachine::hasGap).noneMatch(SimulatedMachine::isServing);
            assertThat(skipped)
                    .noneMatch(machine -> machine.getStatus().health().isComplete());
            closeGaps(scenario, purchase);
        }
    }

    @ParameterizedTest
    @EnumSource
    void secondSkipMovesTheGap(RouteChoice route) {
        try (Scenario scenario = createScenario(5, route)) {
            List<SimulatedMachine> skipped = scenario.listMinority();
            createGaps(scenario, skipped);
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);

            createGaps(scenario, skipped);

            assertThat(scenario.getCount(Counter.REPEATED_SKIPS)).isGreaterThanOrEqualTo(2);
            closeGaps(scenario, purchase);
        }
    }

    @ParameterizedTest
    @EnumSource
    void leaderWithAGapOrdersSalesAndClosesItsGap(RouteChoice route) {
        try (Scenario scenario = createScenario(5, route)) {
            SimulatedMachine oldLeader = scenario.getLeader();
            SimulatedMachine skipped = scenario.listFollowers().getFirst();
            createGaps(scenario, List.of(skipped));
            oldLeader.administer(new AdminRequest(AdminRequest.Action.TRANSFER_LEADERSHIP, skipped.getId()));
            scenario.waitUntil(() -> skipped.equals(scenario.cluster.findLeader()));

            Command.Buy purchase = scenario.buySeat(oldLeader, 0);

            assertThat(scenario.readBooking(oldLeader, purchase.id()).isAccepted())
                    .isTrue();
            assertThat(skipped.getStatus().health().isComplete()).isFalse();
            closeGaps(scenario, purchase);
            assertThat(scenario.getLeader()).isEqualTo(skipped);
        }
    }

    /** Only the replicas with gaps have the purchase, and only the third survivor has what they skipped. */
    @ParameterizedTest
    @EnumSource
    void twoGapsAndOneOutdatedCopyRestoreEverySaleAfterTwoDisksAreLost(RouteChoice route) {
        try (Scenario scenario = createScenario(5, route)) {
            SimulatedMachine leader = scenario.getLeader();
            List<SimulatedMachine> followers = scenario.listFollowers();
            createGaps(scenario, followers.subList(0, 2));
            killOtherFollowers(scenario, followers.subList(0, 2));
            scenario.runMillis(2000);
            Command.Buy purchase = scenario.buySeat(leader, 0);

            scenario.getMachines().forEach(SimulatedMachine::losePower);
            leader.getDisk().erase();
            followers.getLast().getDisk().erase();
            followers.subList(0, 3).forEach(SimulatedMachine::start);

            assertThat(scenario.getLeader().hasGap()).isTrue();
            closeGaps(scenario, purchase);
            scenario.startAll();
            scenario.checkPurchased(purchase);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLACE_DIRECTORY", "ROLL_BACK_BLOCKS"})
    void restoredDiskBesideAGapCountsOnlyOnceItHasTheState(RestoreMode mode) {
        try (Scenario scenario = createScenario(5, RouteChoice.AUTO)) {
            SimulatedMachine leader = scenario.getLeader();
            List<SimulatedMachine> followers = scenario.listFollowers();
            SimulatedMachine restored = followers.get(1);
            Image image = restored.getDisk().copy();
            Command.Buy purchase = scenario.buySeat(leader, 0);
            createGaps(scenario, followers.subList(0, 1));
            restored.kill();
            restored.getDisk().restore(image, mode);
            restored.start();
            scenario.runMillis(1000);
            assertThat(restored.hasGap()).isTrue();

            killOtherFollowers(scenario, followers.subList(0, 2));
            scenario.runMillis(100);

            scenario.checkUnavailable(scenario.cluster.listMachines(SimulatedMachine::isRunning));
            scenario.startAll();
            closeGaps(scenario, purchase);
        }
    }

    /** The leader commits with the replica's acknowledgement alone, and then loses its disk. */
    @ParameterizedTest
    @EnumSource(names = {"REPLAY", "TRANSFER"})
    void powerLossAtEveryFileOperationOfASkipLosesNoSale(RouteChoice route) {
        long undoneSkipCount = 0;
        long restartWithGapCount = 0;
        // Whether a power loss keeps an unsynced skip is a random draw, so a last run discards all unsynced data.
        int operationCount = 16;
        for (int runIndex = 0; runIndex <= operationCount; runIndex++) {
            try (Scenario scenario = createScenario(3, route)) {
                SimulatedMachine leader = scenario.getLeader();
                SimulatedMachine skipped = scenario.listFollowers().getFirst();
                SimulatedMachine other = scenario.listFollowers().getLast();
                skipped.kill();
                scenario.runMillis(2000);
                Command.Buy purchase = scenario.buySeat(leader, 0);
                int successCount = runIndex % operationCount;
                scenario.cluster.getGaps().setSkipListener(_ -> {
                    scenario.cluster.getGaps().setSkipListener(_ -> {});
                    skipped.getDisk().crashAfter(successCount);
                    other.kill();
                });
                skipped.start();
                scenario.waitUntil(() -> !skipped.isRunning());
                if (runIndex == operationCount) {
                    skipped.getDisk().discardUnsyncedData();
                }

                scenario.getMachines().forEach(SimulatedMachine::losePower);
                leader.getDisk().erase();
                scenario.startAll();

                scenario.checkPurchased(purchase);
                undoneSkipCount += scenario.getCount(Counter.SKIPS_UNDONE_BY_CRASH);
                restartWithGapCount += scenario.getCount(Counter.RESTARTS_WITH_GAP);
            }
        }
        assertThat(undoneSkipCount).isPositive();
        assertThat(restartWithGapCount).isPositive();
    }

    private static Scenario createScenario(int replicaCount, RouteChoice route) {
        Scenario scenario =
                new Scenario(replicaCount, new TestProfile().setRoute(route).setShortLogKib(1));
        scenario.startLoad();
        return scenario;
    }

    private static void createGaps(Scenario scenario, List<SimulatedMachine> machines) {
        machines.forEach(SimulatedMachine::kill);
        scenario.runMillis(2000);
        scenario.network.setBulkBlocked(true);
        long restartIndex = scenario.getLastIndex();
        machines.forEach(SimulatedMachine::start);
        for (SimulatedMachine machine : machines) {
            scenario.waitUntil(
                    () -> machine.getStatus().isVoting() && machine.getStatus().commitIndex() > restartIndex);
            assertThat(machine.hasGap()).isTrue();
        }
        scenario.runMillis(100); // Lets the leader learn of it.
    }

    /** Leaves the leader and {@code remaining}, which are a bare majority. */
    private static void killOtherFollowers(Scenario scenario, List<SimulatedMachine> remaining) {
        scenario.listFollowers().stream()
                .filter(machine -> !remaining.contains(machine))
                .forEach(SimulatedMachine::kill);
    }

    private static void closeGaps(Scenario scenario, Command.Buy purchase) {
        scenario.network.setBulkBlocked(false);
        scenario.checkPurchased(purchase);
    }
}
