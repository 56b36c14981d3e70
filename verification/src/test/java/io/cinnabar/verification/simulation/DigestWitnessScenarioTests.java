package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork.LinkState;
import io.cinnabar.verification.simulation.fault.Divergence;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which replicas count as evidence against a state, and what a restart keeps of that evidence. */
class DigestWitnessScenarioTests {
    private final TestProfile profile =
            new TestProfile().setCheckpointMillis(60_000).setRoute(RouteChoice.TRANSFER);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyOfADivergedStateDoesNotOutvoteTheCorrectReplica(boolean isCopyRestarted) {
        try (Scenario scenario = new Scenario(3, profile)) {
            SimulatedMachine correct = scenario.listFollowers().getFirst();
            SimulatedMachine copy = scenario.listFollowers().getLast();
            copyLeaderState(scenario, copy, /* isLeaderDiverged= */ true);
            if (isCopyRestarted) {
                copy.losePower();
                copy.start();
                scenario.waitUntil(copy::isServing);
            }

            computeDigests(scenario);
            scenario.runMillis(5000);

            // The source decides the tie by a second execution.
            scenario.checkProgress();
            assertThat(getRepairCount(correct)).isZero();
            assertThat(getRepairCount(copy)).isOne();
        }
    }

    @Test
    void threeCorrectReplicasRepairADivergedStateAndItsCopy() {
        try (Scenario scenario = new Scenario(5, profile)) {
            SimulatedMachine source = scenario.getLeader();
            SimulatedMachine copy = scenario.listFollowers().getLast();
            copyLeaderState(scenario, copy, /* isLeaderDiverged= */ true);

            computeDigests(scenario);

            scenario.checkProgress();
            assertThat(scenario.cluster.listMachines(machine -> getRepairCount(machine) > 0))
                    .containsExactlyInAnyOrder(source, copy);
        }
    }

    @Test
    void copyRequestsItsConfirmationAndThenCountsAgainstItsSource() {
        try (Scenario scenario = new Scenario(3, profile)) {
            SimulatedMachine source = scenario.getLeader();
            SimulatedMachine copy = scenario.listFollowers().getLast();
            copyLeaderState(scenario, copy, /* isLeaderDiverged= */ false);
            scenario.runMillis(1500);
            assertThat(copy.getDisk().listFiles()).noneMatch(name -> name.startsWith("checkpoint.copy-"));

            injectDivergence(scenario, source);
            computeDigests(scenario);

            scenario.checkProgress();
            assertThat(getRepairCount(source)).isOne();
        }
    }

    @Test
    void contradictedReplicaOfABareMajorityVotesWithoutServingUntilItIsRepaired() {
        try (Scenario scenario = new Scenario(5, profile)) {
            SimulatedMachine victim = scenario.listFollowers().getLast();
            scenario.listMinority().forEach(SimulatedMachine::kill);
            injectDivergence(scenario, victim);

            computeDigests(scenario);

            assertThat(victim.isServing()).isFalse();
            assertThat(victim.getStatus().health().isComplete()).isFalse();
            scenario.buySeat(scenario.getLeader(), 0);

            scenario.startAll();
            scenario.runMillis(3000);
            computeDigests(scenario);
            scenario.checkProgress();
            assertThat(getRepairCount(victim)).isOne();
        }
    }

    @ParameterizedTest
    @CsvSource({"true, CHECKPOINT", "false, CHECKPOINT", "true, COMPUTE_DIGEST", "false, COMPUTE_DIGEST"})
    void secondExecutionDecidesBetweenTwoReplicas(boolean isLeaderDiverged, AdminRequest.Action action) {
        try (Scenario scenario = new Scenario(3, profile)) {
            scenario.listFollowers().getFirst().kill();
            SimulatedMachine victim = isLeaderDiverged
                    ? scenario.getLeader()
                    : scenario.listFollowers().getLast();
            scenario.startLoad();
            scenario.storeCheckpoint();
            // The second execution meets these digests before the disputed one.
            for (int count = 0; count < 7; count++) {
                computeDigests(scenario);
            }
            injectDivergence(scenario, victim);

            scenario.getLeader().administer(new AdminRequest(action, 0));
            scenario.runMillis(4000);

            scenario.checkProgress();
            assertThat(victim.getStatus().repairCount()).isOne();
            assertThat(victim.getChecker().mayBeDiverged()).isFalse();
        }
    }

    @Test
    @ExpectedToFail(
            value = "nothing can decide; see journal/bugs/divergence-beside-gap.md",
            withExceptions = AssertionError.class)
    void tieEndsAlthoughTheErrorIsInTheStoredCheckpoint() {
        try (Scenario scenario = new Scenario(3, profile)) {
            SimulatedMachine victim = scenario.listFollowers().getLast();
            injectDivergence(scenario, victim);
            scenario.listFollowers().getFirst().kill();
            scenario.storeCheckpoint();

            computeDigests(scenario);
            scenario.runMillis(5000);

            assertThat(victim.getStatus().digests().getLast())
                    .isEqualTo(scenario.getLeader().getStatus().digests().getLast());
        }
    }

    @Test
    void startComparesItsCheckpointBeforeItServes() {
        try (Scenario scenario = new Scenario(3, profile)) {
            SimulatedMachine victim = scenario.listFollowers().getFirst();
            injectDivergence(scenario, victim);
            scenario.network.setLinkState(
                    scenario.listFollowers().getLast().getId(), victim.getId(), LinkState.DROPPING);
            scenario.storeCheckpoint();
            victim.losePower();
            scenario.network.heal();
            assertThat(getRepairCount(victim)).isZero();

            victim.start();
            scenario.waitUntil(victim::isServing);

            assertThat(getRepairCount(victim)).isOne();
        }
    }

    @Test
    void startThatFindsTheMarkerRepairsAlthoughNoPeerHasThatDigest() {
        try (Scenario scenario = new Scenario(3, profile)) {
            SimulatedMachine victim = scenario.listFollowers().getFirst();
            injectDivergence(scenario, victim);
            victim.stall(ExecutorKind.METADATA, 3 * EventQueue.SECOND);
            scenario.storeCheckpoint();
            scenario.waitUntil(() -> victim.getDisk().exists("checkpoint.diverged"));
            victim.kill();
            for (int count = 0; count < 10; count++) {
                computeDigests(scenario);
            }

            victim.start();
            scenario.waitUntil(victim::isServing);

            assertThat(getRepairCount(victim)).isEqualTo(2);
        }
    }

    @Test
    void startRequestsADigestIfNoPeerHasThatOfItsCheckpoint() {
        try (Scenario scenario = new Scenario(3, profile.setRoute(RouteChoice.REPLAY))) {
            SimulatedMachine victim = scenario.listFollowers().getFirst();
            injectDivergence(scenario, victim);
            scenario.network.setLinkState(
                    scenario.listFollowers().getLast().getId(), victim.getId(), LinkState.DROPPING);
            scenario.storeCheckpoint();
            victim.kill();
            scenario.network.heal();
            for (int count = 0; count < 10; count++) {
                computeDigests(scenario);
            }

            victim.start();
            scenario.runMillis(3000);

            assertThat(getRepairCount(victim)).isOne();
        }
    }

    /** Makes {@code copy} rejoin by a transfer while it reaches only the leader. */
    private static void copyLeaderState(Scenario scenario, SimulatedMachine copy, boolean isLeaderDiverged) {
        SimulatedMachine leader = scenario.getLeader();
        scenario.startLoad();
        copy.kill();
        scenario.runMillis(1000);
        if (isLeaderDiverged) {
            injectDivergence(scenario, leader);
            copy.getChecker().expectCopyOfDivergedState();
        }
        for (SimulatedMachine other : scenario.listOthers(List.of(leader, copy))) {
            scenario.network.setLinkState(other.getId(), copy.getId(), LinkState.DROPPING);
        }
        copy.start();
        scenario.waitUntil(() -> Scenario.hasReached(copy, "checkpoint_committed"));
        assertThat(copy.getDisk().listFiles()).anyMatch(name -> name.startsWith("checkpoint.copy-"));
        scenario.stopLoad();
        scenario.network.heal();
        scenario.waitUntil(() -> copy.getStatus().health().isComplete());
    }

    private static void computeDigests(Scenario scenario) {
        scenario.getLeader().administer(AdminRequest.COMPUTE_DIGEST);
        scenario.runMillis(500);
    }

    private static int getRepairCount(SimulatedMachine machine) {
        return machine.getChecker().getStartedRepairCount();
    }

    static void injectDivergence(Scenario scenario, SimulatedMachine machine) {
        Divergence.inject(scenario.cluster, machine);
        scenario.waitUntil(machine.getChecker()::mayBeDiverged);
    }
}
