package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.verification.simulation.client.Attempt;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads that fail with an I/O error although no data is lost. The checker fails if a replica becomes stale. */
class ReadErrorScenarioTests {
    @ParameterizedTest
    @CsvSource({"1, 2000", "3, 2000", "5, 2000", "1, 60000", "3, 60000"})
    void salesGoOnAfterDetailsWereUnreadableOnEveryReplica(int replicaCount, int outageMillis) {
        try (Scenario scenario = createScenario(replicaCount)) {
            Command.Buy stored = scenario.buySeat(scenario.getLeader(), 0);
            scenario.storeCheckpoint();

            setUnreadableFiles(scenario, name -> name.endsWith(".details"));
            scenario.getMachines().forEach(machine -> failRead(scenario, machine, stored));
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 1);
            scenario.runMillis(outageMillis);
            setUnreadableFiles(scenario, _ -> false);

            scenario.checkPurchased(stored);
            scenario.checkPurchased(purchase);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, .details", "3, .details", "1, .lines", "3, .lines", "3, checkpoint", "3, log", "3, ''"})
    void restartDuringAnOutageKeepsEveryLog(int replicaCount, String namePart) {
        try (Scenario scenario = createScenario(replicaCount)) {
            Command.Buy stored = scenario.buySeat(scenario.getLeader(), 0);
            scenario.discardLogPrefix();
            Command.Buy logged = scenario.buySeat(scenario.getLeader(), 1);

            scenario.getMachines().forEach(SimulatedMachine::kill);
            scenario.getMachines().forEach(machine -> CheckpointStore.markSuspect(machine.getDisk()));
            setUnreadableFiles(scenario, name -> name.contains(namePart));
            scenario.startAll();
            scenario.runMillis(5000);
            setUnreadableFiles(scenario, _ -> false);
            scenario.startAll();

            scenario.checkPurchased(stored);
            scenario.checkPurchased(logged);
        }
    }

    @Test
    void detailsThatStayUnreadableAreReplacedWhileTheReplicaVotes() {
        try (Scenario scenario = createScenario(3)) {
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            scenario.storeCheckpoint();
            SimulatedMachine victim = scenario.listFollowers().getFirst();
            scenario.listFollowers().getLast().kill();
            Set<String> names = Corruption.findContent(victim, "checkpoint", purchase.details())
                    .keySet();

            victim.getDisk().setUnreadableFiles(names::contains);
            failRead(scenario, victim, purchase);
            scenario.waitUntil(() -> {
                assertThat(victim.getStatus().isVoting()).isTrue();
                return names.stream().noneMatch(victim.getDisk()::exists);
            });

            scenario.checkPurchased(purchase);
            assertThat(victim.getStatus().repairCount()).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void unreadableLogFileBelowTheCheckpointIsDeleted(boolean isRestarted) {
        try (Scenario scenario = new Scenario(3)) {
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            scenario.startLoad();
            scenario.runMillis(3000);
            scenario.storeCheckpoint();
            SimulatedMachine victim = scenario.listFollowers().getFirst();
            Set<String> names =
                    Corruption.findContent(victim, "log", purchase.details()).keySet();
            assertThat(names).isNotEmpty();

            victim.getDisk().setUnreadableFiles(names::contains);
            if (isRestarted) {
                victim.kill();
                victim.start();
            }
            scenario.waitUntil(() -> names.stream().noneMatch(victim.getDisk()::exists));

            assertThat(victim.isRunning()).isTrue();
            scenario.checkPurchased(purchase);
        }
    }

    private static Scenario createScenario(int replicaCount) {
        return new Scenario(
                replicaCount, new TestProfile().setCheckpointMillis(600_000).setRetentionKib(64));
    }

    private static void setUnreadableFiles(Scenario scenario, Predicate<String> nameFilter) {
        scenario.getMachines().forEach(machine -> machine.getDisk().setUnreadableFiles(nameFilter));
    }

    private static void failRead(Scenario scenario, SimulatedMachine machine, Command.Buy purchase) {
        Attempt attempt = Attempt.sendReads(
                scenario.context, machine, List.of(new Query.GetBooking(purchase.id(), Scenario.DEPARTURE)));
        scenario.waitUntil(attempt::isAnswered);
        assertThat(machine.getDisk().getFailedReadCount()).isPositive();
    }
}
