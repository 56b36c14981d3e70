package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.verification.simulation.check.TrackedCommand;
import io.cinnabar.verification.simulation.client.Attempt;
import io.cinnabar.verification.simulation.client.Workload;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checkpoints under parallel execution, retries and bursts. */
class ExecutionScenarioTests {
    @ForEachClusterSize
    void checkpointBehindABlockedWorkerIsTheStateAtItsIndex(int replicaCount) {
        for (int seed = 0; seed < 18; seed++) {
            TestProfile profile = new TestProfile()
                    .setScheduler(EngineSettings.DEFAULT.scheduler(), 3)
                    .setCheckpointMillis(60_000);
            try (Scenario scenario = new Scenario(replicaCount, profile, seed)) {
                SimulatedMachine follower = scenario.listFollowers().getFirst();
                scenario.startLoad();
                scenario.runMillis(500);
                follower.stall(ExecutorKind.FIRST_WORKER, 400 * EventQueue.MILLISECOND);
                scenario.runMillis(150);
                scenario.getLeader().administer(AdminRequest.CHECKPOINT);
                scenario.runMillis(250 + 10L * seed);
                follower.kill();
                follower.start();

                scenario.checkProgress();
            }
        }
    }

    @ForEachClusterSize
    void replicasWithDifferentSchedulersAndWorkerCountsStoreEqualCheckpoints(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            for (SimulatedMachine machine : scenario.getMachines()) {
                machine.kill();
                machine.setProfile(new TestProfile()
                        .setScheduler(
                                SchedulerKind.values()[machine.getId() % SchedulerKind.values().length],
                                machine.getId())
                        .build());
            }
            scenario.startAll();
            for (int round = 0; round < 3; round++) {
                scenario.startLoad();
                scenario.runMillis(1000);
            }
            scenario.storeCheckpoint();
            scenario.getMachines().forEach(SimulatedMachine::kill);

            scenario.startAll();
            scenario.checkProgress();
        }
    }

    @ForEachClusterSize
    void retriesReturnTheFirstResultsAfterFailoverAndWhileCheckpointsLoad(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount, new TestProfile().setRetentionKib(32))) {
            scenario.startLoad(new Workload(scenario.context, 200, 100));
            scenario.runMillis(3000);
            scenario.stopLoad();
            SimulatedMachine leader = scenario.getLeader();
            List<TrackedCommand> purchases = IntStream.range(0, 6)
                    .mapToObj(seatIndex -> scenario.track(scenario.createPurchase(seatIndex)))
                    .toList();
            purchases.forEach(purchase -> scenario.send(leader, purchase));
            scenario.waitUntil(() -> purchases.stream().allMatch(purchase -> purchase.getCommitCount() > 0));
            leader.kill();
            checkRetries(scenario, scenario.getLeader(), purchases);

            leader.start();
            scenario.checkProgress();
            scenario.runMillis(2000);
            scenario.storeCheckpoint();
            for (SimulatedMachine machine : scenario.getMachines()) {
                machine.losePower();
                machine.setProfile(new TestProfile().setBackgroundMillis(200).build());
            }
            scenario.startAll();
            scenario.waitUntil(leader::isServing);
            assertThat(leader.getStatus().recovery().pendingSegmentCount()).isPositive();
            checkRetries(scenario, leader, purchases);
        }
    }

    @Test
    void readsBeyondTheEnginesCapacityWaitForIt() {
        try (Scenario scenario = new Scenario(3)) {
            SimulatedMachine leader = scenario.getLeader();
            leader.stall(ExecutorKind.CORE, 50 * EventQueue.MILLISECOND);
            List<Attempt> reads = Stream.generate(() -> Attempt.sendReads(
                            scenario.context, leader, List.of(new Query.GetDeparture(Scenario.DEPARTURE))))
                    .limit(3000)
                    .toList();
            scenario.runMillis(2000);

            assertThat(reads).allMatch(Attempt::hasResults);
        }
    }

    /** A second execution would be rejected as a duplicate booking. */
    private static void checkRetries(Scenario scenario, SimulatedMachine machine, List<TrackedCommand> purchases) {
        Attempt retry =
                scenario.repeatUntilResults(machine, () -> Attempt.sendCommands(scenario.context, machine, purchases));
        for (int index = 0; index < purchases.size(); index++) {
            assertThat(retry.decodeResult(index, purchases.get(index).getCommand())
                            .isAccepted())
                    .isTrue();
        }
    }
}
