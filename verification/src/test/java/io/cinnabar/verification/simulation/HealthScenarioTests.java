package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.ClusterHealth;
import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The health verdict of an idle cluster, in which no request would reveal a fault. */
class HealthScenarioTests {
    private static final long STALL_NANOS = 20 * EventQueue.SECOND;
    private static final long DETECTION_MILLIS = 5000;

    @ForEachClusterSize
    void idleClusterStaysReady(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            for (int sampleCount = 0; sampleCount < 50; sampleCount++) {
                scenario.runMillis(100);
                assertThat(scenario.getMachines())
                        .allMatch(machine -> machine.getStatus().isReady());
            }
            assertThat(evaluateCluster(scenario).completeCount()).isEqualTo(replicaCount);
        }
    }

    @ForEachClusterSize
    void leaderWhoseSyncsHangHandsOverAndIsNotReady(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            SimulatedMachine stalled = scenario.getLeader();
            stalled.stall(ExecutorKind.LOG, STALL_NANOS);
            scenario.runMillis(DETECTION_MILLIS);

            assertThat(stalled.getStatus().isVoting()).isFalse();
            assertThat(stalled.getStatus().isReady()).isFalse();
            assertThat(scenario.cluster.findLeader()).isNotNull().isNotSameAs(stalled);
            ClusterHealth health = evaluateCluster(scenario);
            assertThat(health.sales()).isEqualTo(SalesState.RUNNING);
            assertThat(health.failureTolerance()).isEqualTo(replicaCount / 2 - 1);
            assertThat(health.warnings()).singleElement().asString().contains("hangs on replica " + stalled.getId());

            scenario.waitUntil(() -> stalled.getStatus().isReady());
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"LOG", "METADATA"})
    void followerWhoseSyncsHangIsNoCompleteCopy(ExecutorKind kind) {
        try (Scenario scenario = new Scenario(3)) {
            SimulatedMachine stalled = scenario.listFollowers().getFirst();
            stalled.stall(kind, STALL_NANOS);
            scenario.runMillis(DETECTION_MILLIS);

            assertThat(stalled.getStatus().health().isDiskStalled()).isTrue();
            assertThat(evaluateCluster(scenario).votingCount()).isEqualTo(2);
            assertThat(evaluateCluster(scenario).completeCount()).isEqualTo(2);
        }
    }

    @Test
    void salesAreStalledWhileALeaderCannotCommit() {
        try (Scenario scenario = new Scenario(3)) {
            SimulatedMachine leader = scenario.getLeader();
            scenario.listFollowers().forEach(follower -> follower.stall(ExecutorKind.LOG, STALL_NANOS));
            scenario.runMillis(DETECTION_MILLIS);

            assertThat(evaluateCluster(scenario).sales()).isEqualTo(SalesState.STALLED);
            assertThat(leader.getStatus().isReady()).isFalse();

            scenario.waitUntil(() -> evaluateCluster(scenario).sales() == SalesState.RUNNING);
        }
    }

    @Test
    void lossOfAMajorityOfTheDisksAsksForAnOperator() {
        try (Scenario scenario = new Scenario(5)) {
            scenario.buySeat(scenario.getLeader(), 0);
            scenario.getMachines().forEach(SimulatedMachine::kill);
            scenario.getMachines()
                    .subList(0, 3)
                    .forEach(machine -> machine.getDisk().erase());
            scenario.startAll();
            scenario.runMillis(DETECTION_MILLIS);

            assertThat(evaluateCluster(scenario).warnings())
                    .singleElement()
                    .asString()
                    .contains(
                            "Replicas [1, 2, 3] have lost data or run on copied directories",
                            "replace each replica that is down",
                            "an operator must act");

            scenario.getMachines().getFirst().kill();
            scenario.getMachines().getFirst().forceVoting();
            scenario.startAll();
            scenario.waitUntil(() -> evaluateCluster(scenario).warnings().isEmpty());
        }
    }

    @Test
    void forcedReplicaWithDamageThatNoPeerCoversAsksForAnOperator() {
        try (Scenario scenario =
                new Scenario(3, new TestProfile().setCheckpointMillis(600_000).setRetentionKib(64))) {
            SimulatedMachine lost = scenario.getLeader();
            SimulatedMachine emptied = scenario.listFollowers().getFirst();
            SimulatedMachine forced = scenario.listFollowers().getLast();
            scenario.discardLogPrefix();
            scenario.getMachines().forEach(SimulatedMachine::kill);
            lost.getDisk().erase();
            emptied.getDisk().erase();
            emptied.forceVoting();
            forced.getDisk().flipBit(CheckpointStore.MANIFEST_NAME, 200);
            forced.forceVoting();
            scenario.startAll();
            scenario.runMillis(DETECTION_MILLIS);

            assertThat(evaluateCluster(scenario).warnings())
                    .singleElement()
                    .asString()
                    .contains("Replica " + forced.getId(), "cinnabar salvage");
        }
    }

    private static ClusterHealth evaluateCluster(Scenario scenario) {
        List<SimulatedMachine> machines = scenario.getMachines();
        return ClusterHealth.evaluate(
                machines.stream().map(SimulatedMachine::getStatus).toList(), machines.size(), Instant.EPOCH);
    }
}
