package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.storage.EntryType;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork;
import io.cinnabar.verification.simulation.fault.Divergence;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas whose state is damaged or has diverged. */
class RepairScenarioTests {
    private static final TestProfile RARE_CHECKPOINTS =
            new TestProfile().setCheckpointMillis(60_000).setRoute(RouteChoice.TRANSFER);

    @ForEachClusterSize
    void divergedMinorityThatIncludesTheLeaderRepairsItself(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount, RARE_CHECKPOINTS)) {
            scenario.startLoad();
            List<SimulatedMachine> victims = new ArrayList<>(scenario.listMinority());
            victims.set(0, scenario.getLeader());
            victims.forEach(victim -> diverge(scenario, victim));
            scenario.getLeader().administer(AdminRequest.CHECKPOINT);

            scenario.checkProgress();
            assertThat(victims).allMatch(victim -> victim.getStatus().repairCount() == 1);
            assertThat(scenario.listOthers(victims))
                    .allMatch(other -> other.getStatus().repairCount() == 0);
        }
    }

    /** The checker fails on any wrong digest after the replica has recorded that it distrusts its state. */
    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "5, false", "5, true"})
    void crashDuringARepairDoesNotBringTheWrongStateBack(int replicaCount, boolean isMetadataDamaged) {
        try (Scenario scenario = new Scenario(replicaCount, new TestProfile().setCheckpointMillis(60_000))) {
            SimulatedMachine victim = scenario.listFollowers().getFirst();
            diverge(scenario, victim);
            scenario.storeCheckpoint();
            scenario.waitUntil(() -> !victim.mayDiverge());
            victim.losePower();
            if (isMetadataDamaged) {
                Corruption.flipBitInFiles(victim, Corruption.METADATA_PATTERN);
            }
            victim.start();

            scenario.checkProgress();
        }
    }

    /** The stall puts an older Raft metadata write and the change feed's loss marker before the write of the repair. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairSurvivesAPowerLossOnceItsOwnMetadataWriteIsDurable(boolean isRecorded) {
        try (Scenario scenario = new Scenario(3, new TestProfile().setCheckpointMillis(60_000))) {
            SimulatedMachine victim = scenario.listFollowers().getFirst();
            diverge(scenario, victim);
            victim.stall(ExecutorKind.METADATA, 3 * EventQueue.SECOND);
            scenario.runMillis(1500);
            scenario.storeCheckpoint();
            scenario.waitUntil(() -> victim.getChecker().getStartedRepairCount() == 1);
            // No transfer may replace the diverged checkpoint before the power loss.
            for (SimulatedMachine peer : scenario.listOthers(List.of(victim))) {
                scenario.network.setLinkState(peer.getId(), victim.getId(), SimulatedNetwork.LinkState.DROPPING);
            }
            scenario.waitUntil(() -> victim.getDisk().listFiles().contains("events-incomplete"));
            assertThat(victim.mayDiverge()).isTrue();
            if (isRecorded) {
                scenario.waitUntil(() -> !victim.mayDiverge());
            }
            victim.losePower();
            scenario.network.heal();
            victim.start();
            scenario.runMillis(1000);
            scenario.storeCheckpoint();

            scenario.checkProgress();
            // Without the record, the start finds the marker or the wrong digest, and begins the repair again.
            assertThat(victim.getChecker().getStartedRepairCount()).isEqualTo(isRecorded ? 1 : 2);
        }
    }

    /** The diverged leader answers first and supplies every segment, before any digest has exposed it. */
    @ForEachClusterSize
    void transferDoesNotCopyADivergedState(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount, RARE_CHECKPOINTS)) {
            SimulatedMachine leader = scenario.getLeader();
            SimulatedMachine recovering = scenario.listFollowers().getFirst();
            scenario.startLoad();
            recovering.kill();
            scenario.runMillis(1000);
            diverge(scenario, leader);
            for (SimulatedMachine correct : scenario.listOthers(List.of(leader, recovering))) {
                scenario.network.setLinkState(correct.getId(), recovering.getId(), SimulatedNetwork.LinkState.DROPPING);
            }
            recovering.start();
            scenario.waitUntil(() -> Scenario.hasReached(recovering, "details_received"));
            scenario.runMillis(100);
            scenario.network.heal();

            scenario.checkProgress();
        }
    }

    @Test
    void replicaBeyondTheLogRetentionRejoinsWhenItsTwoPeersDisagree() {
        try (Scenario scenario =
                new Scenario(3, new TestProfile().setCheckpointMillis(300).setRetentionKib(4))) {
            SimulatedMachine recovering = scenario.listFollowers().getFirst();
            SimulatedMachine victim = scenario.listFollowers().getLast();
            scenario.startLoad();
            recovering.kill();
            scenario.runMillis(5_000);
            diverge(scenario, victim);
            recovering.start();

            scenario.checkProgress();
        }
    }

    @Test
    void replicaReplaysWhenItsTwoPeersDisagreeAndSoBreaksTheTie() {
        TestProfile profile = new TestProfile()
                .setRoute(RouteChoice.TRANSFER)
                .setCheckpointMillis(300)
                .setRetentionKib(64);
        try (Scenario scenario = new Scenario(3, profile)) {
            SimulatedMachine recovering = scenario.listFollowers().getFirst();
            SimulatedMachine victim = scenario.listFollowers().getLast();
            scenario.startLoad();
            recovering.kill();
            diverge(scenario, victim);
            scenario.runMillis(400);
            recovering.start();

            scenario.checkProgress();
            assertThat(victim.getStatus().repairCount()).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void damagedCheckpointsOfAMinorityAreReplaced(int replicaCount, boolean isRestarted) {
        try (Scenario scenario = new Scenario(replicaCount, RARE_CHECKPOINTS)) {
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            scenario.storeCheckpoint();
            List<SimulatedMachine> victims = new ArrayList<>(scenario.listMinority());
            victims.set(0, scenario.getLeader());
            for (SimulatedMachine victim : victims) {
                Corruption.flipBitIn(victim, "checkpoint", purchase.details());
                if (isRestarted) {
                    victim.kill();
                    victim.start();
                }
            }
            scenario.runMillis(5000);
            scenario.checkPurchased(purchase);
            assertThat(victims).allMatch(victim -> victim.getStatus().repairCount() > 0);

            scenario.getMachines().forEach(SimulatedMachine::losePower);
            scenario.startAll();
            scenario.checkPurchased(purchase);
            assertThat(victims).allMatch(victim -> victim.getStatus().repairCount() == 0);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {Corruption.METADATA_PATTERN, "checkpoint.index"})
    void damageThatAStartFindsIsCounted(String namePattern) {
        try (Scenario scenario = new Scenario(3, RARE_CHECKPOINTS)) {
            scenario.storeCheckpoint();
            SimulatedMachine victim = scenario.listFollowers().getFirst();
            victim.kill();
            Corruption.flipBitInFiles(victim, namePattern);

            victim.start();

            scenario.checkProgress();
            assertThat(victim.getStatus().repairCount()).isEqualTo(1);
        }
    }

    /** The error hits the log or the loading checkpoint, which repeat the read. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void singleReadErrorOnEveryReplicaIsNotDamage(int successCount) {
        try (Scenario scenario = new Scenario(3, RARE_CHECKPOINTS)) {
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            scenario.storeCheckpoint();
            scenario.getMachines().forEach(SimulatedMachine::losePower);
            scenario.startAll();
            scenario.getMachines().forEach(machine -> machine.getDisk().failReadAfter(successCount, false));
            scenario.runMillis(5000);

            scenario.startAll();
            scenario.checkPurchased(purchase);
        }
    }

    @Test
    void replayFromTheOnlySourceFallsBackToATransferIfItsLogIsDamaged() {
        TestProfile profile = new TestProfile().setRoute(RouteChoice.REPLAY).setCheckpointMillis(60_000);
        try (Scenario scenario = new Scenario(3, profile)) {
            SimulatedMachine source = scenario.getLeader();
            SimulatedMachine recovering = scenario.listFollowers().getFirst();
            recovering.kill();
            Command.Buy purchase = scenario.buySeat(source, 0);
            scenario.startLoad();
            scenario.runMillis(2000);
            scenario.listFollowers().getLast().kill();
            scenario.runMillis(2000);
            Corruption.flipBitIn(source, "log", purchase.details());
            recovering.start();

            scenario.checkPurchased(purchase);
        }
    }

    /** The others must elect a leader, instead of waiting for an entry or a snapshot that cannot come. */
    @ForEachClusterSize
    void damagedReplicaThatKnowsTheHighestCommitIndexBlocksNoElection(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount, RARE_CHECKPOINTS)) {
            SimulatedMachine victim = scenario.getLeader();
            Command.Buy purchase = scenario.buySeat(victim, 0);
            victim.administer(AdminRequest.CHECKPOINT);
            scenario.waitUntil(() ->
                    scenario.context.oracle().getEntry(scenario.getLastIndex()).type() == EntryType.CHECKPOINT);
            scenario.listFollowers().forEach(SimulatedMachine::kill);
            scenario.waitUntil(() -> victim.getStatus().checkpointIndex() > 0);
            victim.kill();
            Corruption.flipBitIn(victim, "checkpoint", purchase.details());
            victim.getDisk().listFiles().stream()
                    .filter(name -> name.startsWith("log"))
                    .forEach(victim.getDisk()::delete);
            victim.start();
            scenario.runMillis(1000);
            scenario.startAll();

            scenario.checkPurchased(purchase);
        }
    }

    private static void diverge(Scenario scenario, SimulatedMachine machine) {
        Divergence.inject(scenario.cluster, machine);
        scenario.waitUntil(machine.getChecker()::mayBeDiverged);
    }
}
