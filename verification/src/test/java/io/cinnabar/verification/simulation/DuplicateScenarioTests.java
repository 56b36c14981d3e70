package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import io.cinnabar.verification.simulation.check.Violation;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two machines run with one replica id. The oracle fails the test if they complete two quorums. */
final class DuplicateScenarioTests {
    enum Origin {
        EMPTY_DIRECTORY,
        COPIED_DIRECTORY,
        /** The duplicate starts when its peers have witnessed later counters, so that they can tell. */
        OLD_BLOCK_IMAGE
    }

    static Stream<Arguments> listCases() {
        return Stream.of(3, 5)
                .flatMap(replicaCount -> Stream.of(Origin.values()).map(origin -> Arguments.of(replicaCount, origin)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void originalCompletesNoQuorumOnceItsDuplicateVotes(int replicaCount, Origin origin) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            SimulatedMachine original = scenario.listFollowers().getFirst();
            SimulatedMachine duplicate = createDuplicate(scenario, original, origin);
            scenario.network.isolate(List.of(original));
            duplicate.start();
            scenario.waitUntil(duplicate::isServing);
            scenario.runMillis(1_000); // A copy needs every replica for an election until it is confirmed.

            // The original's peers forget all that they have not stored, and then hear only the original.
            List<SimulatedMachine> minority =
                    scenario.listOthers(List.of(original)).subList(0, replicaCount / 2);
            minority.forEach(SimulatedMachine::losePower);
            List<SimulatedMachine> side = new ArrayList<>(minority);
            side.add(original);
            scenario.network.heal();
            scenario.network.isolate(side);
            minority.forEach(SimulatedMachine::start);
            scenario.runMillis(3_000);
            assertThat(original.isRunning() && original.isServing()).isFalse();
            original.start();

            scenario.checkUnavailable(side);
            Command.Buy purchase = scenario.buySeat(duplicate, 0);
            duplicate.kill();
            scenario.network.heal();
            scenario.checkPurchased(purchase);
        }
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void randomPartitionsAndRestartsNeverSplitTheLog(int replicaCount, Origin origin) {
        for (int seed = 1; seed <= 5; seed++) {
            try (Scenario scenario = new Scenario(replicaCount, new TestProfile(), seed)) {
                SimulatedMachine original = scenario.context.drawElement(scenario.getMachines());
                SimulatedMachine duplicate = createDuplicate(scenario, original, origin);
                Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
                for (int round = 0; round < 20; round++) {
                    injectFaults(scenario, original, duplicate);
                }
                duplicate.kill();
                scenario.network.heal();
                scenario.runMillis(1_000);
                scenario.startAll();
                scenario.checkPurchased(purchase);
            }
        }
    }

    @Test
    @ExpectedToFail(value = "Each side is indistinguishable from an intact majority", withExceptions = Violation.class)
    void currentBlockImageBehindAPartitionCompletesNoQuorum() {
        try (Scenario scenario = new Scenario(3)) {
            SimulatedMachine original = scenario.listFollowers().getFirst();
            SimulatedMachine duplicate = scenario.cluster.addDuplicate(original);
            scenario.network.isolate(List.of(scenario.getLeader(), original));
            scenario.runMillis(1_000);
            duplicate.getDisk().restore(original.getDisk().copy(), RestoreMode.ROLL_BACK_BLOCKS);
            scenario.runMillis(1_000);

            duplicate.start();

            scenario.checkUnavailable(List.of(duplicate));
        }
    }

    private static SimulatedMachine createDuplicate(Scenario scenario, SimulatedMachine original, Origin origin) {
        SimulatedMachine duplicate = scenario.cluster.addDuplicate(original);
        if (origin == Origin.COPIED_DIRECTORY) {
            duplicate.getDisk().restore(original.getDisk().copy(), RestoreMode.REPLACE_DIRECTORY);
        } else if (origin == Origin.OLD_BLOCK_IMAGE) {
            duplicate.getDisk().restore(original.getDisk().copy(), RestoreMode.ROLL_BACK_BLOCKS);
            scenario.runMillis(1_000);
        }
        return duplicate;
    }

    /** Each side of a partition has one of the two machines and half of the others, and so would be a majority. */
    private static void injectFaults(Scenario scenario, SimulatedMachine original, SimulatedMachine duplicate) {
        scenario.network.heal();
        if (scenario.context.drawChance(0.6)) {
            List<SimulatedMachine> side = new ArrayList<>(scenario.listOthers(List.of(original)));
            while (side.size() > scenario.cluster.getToleratedFaultCount()) {
                side.remove(scenario.context.drawElement(side));
            }
            side.add(original);
            scenario.network.isolate(side);
        } else if (scenario.context.drawChance(0.5)) {
            scenario.network.isolate(List.of(scenario.context.drawElement(List.of(original, duplicate))));
        }
        if (scenario.context.drawChance(0.5)) {
            scenario.context.drawElement(scenario.getMachines()).losePower();
        }
        scenario.startAll();
        duplicate.start();
        scenario.runMillis(scenario.context.drawLogUniform(10, 4_000));
    }
}
