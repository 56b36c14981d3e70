package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.storage.file.MemoryFileSystem.Image;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Without a reboot, the sync record tells a change of owner from a rollback. */
class ReownedDiskScenarioTests {
    @Test
    void bareMajorityResumesAfterEveryCrashWithAChangeOfOwner() {
        try (Scenario scenario = new Scenario(3)) {
            List<SimulatedMachine> minority = scenario.listMinority();
            List<SimulatedMachine> majority = scenario.listOthers(minority);
            minority.forEach(SimulatedMachine::kill);
            for (int seatIndex = 0; seatIndex < 5; seatIndex++) {
                scenario.buySeat(majority.getFirst(), seatIndex);
                majority.forEach(SimulatedMachine::kill);
                majority.forEach(ReownedDiskScenarioTests::changeOwner);
                majority.forEach(SimulatedMachine::start);

                scenario.runMillis(5_000);
                assertThat(majority).allMatch(SimulatedMachine::isServing);
            }
            scenario.startAll();
        }
    }

    @Test
    void forceOutlastsAChangeOfOwner() {
        try (Scenario scenario = new Scenario(3)) {
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            scenario.runMillis(1_000);
            List<SimulatedMachine> erased = scenario.listFollowers();
            scenario.getMachines().forEach(SimulatedMachine::kill);
            erased.forEach(machine -> machine.getDisk().erase());
            erased.getFirst().forceVoting();

            changeOwner(erased.getFirst());
            scenario.startAll();

            scenario.checkPurchased(purchase);
        }
    }

    @Test
    void snapshotThatNoReachablePeerCanExposeDoesNotVote() {
        try (Scenario scenario = new Scenario(3)) {
            SimulatedMachine outdated = scenario.listFollowers().getFirst();
            SimulatedMachine restored = scenario.listFollowers().getLast();
            outdated.kill();
            Image snapshot = restored.getDisk().copy();
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            scenario.getMachines().forEach(SimulatedMachine::kill);

            restored.getDisk().restoreWithoutReboot(snapshot, RestoreMode.ROLL_BACK_BLOCKS);
            restored.start();
            outdated.start();

            scenario.checkUnavailable(List.of(restored, outdated));
            scenario.startAll();
            scenario.checkPurchased(purchase);
        }
    }

    /** Moves the change time of every file. */
    private static void changeOwner(SimulatedMachine machine) {
        machine.getDisk().restoreWithoutReboot(machine.getDisk().copy(), RestoreMode.OVERWRITE_IN_PLACE);
    }
}
