package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.check.TrackedCommand;
import io.cinnabar.verification.simulation.client.Attempt;
import io.cinnabar.verification.simulation.client.Workload;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork.LinkState;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Failures of majorities, partitions, pauses and clocks. */
class ConsensusScenarioTests {
    @ForEachClusterSize
    void restartedReplicaDoesNotApplyAnUncommittedPurchase(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            SimulatedMachine leader = scenario.getLeader();
            List<SimulatedMachine> majority = scenario.listFollowers().subList(0, replicaCount / 2 + 1);
            List<SimulatedMachine> minority = scenario.listOthers(majority);
            scenario.network.isolate(minority);
            Command.Buy uncommitted = scenario.createPurchase(0);
            Attempt attempt = scenario.send(leader, scenario.track(uncommitted));
            scenario.runMillis(200);
            SimulatedMachine restarted = minority.getFirst().equals(leader) ? minority.getLast() : minority.getFirst();
            restarted.kill();
            restarted.start();

            Command.Buy committed = scenario.buySeat(majority.getFirst(), 0);
            scenario.network.heal();
            scenario.checkPurchased(committed);

            assertThat(attempt.hasResults()
                            && attempt.decodeResult(0, uncommitted).isAccepted())
                    .isFalse();
            assertThat(scenario.readBooking(restarted, uncommitted.id()).isAccepted())
                    .isFalse();
        }
    }

    @ForEachClusterSize
    void acknowledgedPurchaseSurvivesPowerLossOfAllAndRestartOfAnyMajority(int replicaCount) {
        for (int mask = 0; mask < (1 << replicaCount); mask++) {
            if (Integer.bitCount(mask) != replicaCount / 2 + 1) {
                continue;
            }
            try (Scenario scenario = new Scenario(replicaCount, new TestProfile(), mask)) {
                scenario.startLoad();
                scenario.runMillis(500);
                Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
                scenario.getMachines().forEach(SimulatedMachine::losePower);
                BitSet restartedIndexes = BitSet.valueOf(new long[] {mask});
                restartedIndexes.stream()
                        .forEach(index -> scenario.getMachines().get(index).start());

                scenario.checkPurchased(purchase);
            }
        }
    }

    @ForEachClusterSize
    void nothingIsAcknowledgedUntilAMajorityHasSyncedIt(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            SimulatedMachine leader = scenario.getLeader();
            leader.stall(ExecutorKind.LOG, 3 * EventQueue.SECOND);
            scenario.listMinority().forEach(follower -> follower.stall(ExecutorKind.LOG, 3 * EventQueue.SECOND));
            Attempt attempt = scenario.send(leader, scenario.track(scenario.createPurchase(0)));

            scenario.runMillis(2900);
            assertThat(attempt.hasResults()).isFalse();
            scenario.waitUntil(attempt::hasResults);
        }
    }

    @ForEachClusterSize
    void noLeaderIsElectedUntilTheVotesAreSynced(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            SimulatedMachine leader = scenario.getLeader();
            scenario.listMinority().forEach(follower -> follower.stall(ExecutorKind.METADATA, 3 * EventQueue.SECOND));
            leader.kill();

            assertThat(scenario.context
                            .events()
                            .runUntil(() -> scenario.cluster.findLeader() != null, 2900 * EventQueue.MILLISECOND))
                    .isFalse();
            scenario.checkProgress();
        }
    }

    @ForEachClusterSize
    void salesStopWithoutAMajorityAndResumeWhenOneReplicaReturns(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            scenario.startLoad();
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            List<SimulatedMachine> majority = scenario.listFollowers().subList(0, replicaCount / 2 + 1);
            majority.forEach(SimulatedMachine::kill);

            scenario.checkUnavailable(scenario.listOthers(majority));
            majority.getFirst().start();
            scenario.checkPurchased(purchase);
        }
    }

    @ForEachClusterSize
    void delayedResponsesDoNotConfirmAReadOnADeposedLeader(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            SimulatedMachine leader = scenario.getLeader();
            List<SimulatedMachine> followers = scenario.listFollowers();
            Command.Buy purchase = scenario.createPurchase(0);
            Query.GetBooking query = new Query.GetBooking(purchase.id(), Scenario.DEPARTURE);
            scenario.network.partition(followers, LinkState.HOLDING, true);
            Attempt.sendReads(scenario.context, followers.getFirst(), List.of(query));
            scenario.runMillis(200);
            leader.pause();
            // Without a connection the links keep what they hold, and add no message of the new term.
            scenario.network.partition(List.of(leader), LinkState.DROPPING, true);
            followers.forEach(follower -> scenario.network.resetConnection(leader.getId(), follower.getId()));
            assertThat(scenario.execute(followers.getFirst(), purchase).isAccepted())
                    .isTrue();

            leader.resume();
            Attempt read = Attempt.sendReads(scenario.context, leader, List.of(query));
            scenario.runMillis(20);
            scenario.network.partition(followers, LinkState.OPEN, true);
            scenario.runMillis(200);

            assertThat(leader.getStatus().role()).isEqualTo(ReplicaStatus.Role.LEADER);
            assertThat(read.hasResults()).isFalse();
            scenario.network.heal();
            scenario.checkPurchased(purchase);
        }
    }

    @ForEachClusterSize
    void commandThatArrivesDuringAPauseRunsAtTheCurrentLogTime(int replicaCount) {
        assertHoldExpiresDuringPause(replicaCount, 3_000, 0);
    }

    /** The monotonic clocks of suspended machines stop. */
    @ForEachClusterSize
    void commandThatArrivesDuringASuspensionRunsAtTheCurrentLogTime(int replicaCount) {
        assertHoldExpiresDuringPause(replicaCount, 0, 3_000);
    }

    /** Only the leader sees a jump on resumption. The followers were merely paused, and must not report old readings. */
    @ForEachClusterSize
    void pausedFollowersDoNotRefuteASuspension(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            // The first request and the first tick race on each follower.
            for (int trial = 1; trial <= 40; trial++) {
                long wallOffsetMillis = trial * 3_000L;
                SimulatedMachine leader = scenario.getLeader();
                List<SimulatedMachine> followers = scenario.listFollowers();
                Command.Hold hold = new Command.Hold(scenario.createBookingId(), Scenario.createLines(0), 4_500);
                BookingReference reference =
                        scenario.execute(leader, hold).getValue().reference();
                leader.pause();
                scenario.getMachines().forEach(machine -> machine.setWallOffsetMillis(wallOffsetMillis));
                scenario.runMillis(50);
                followers.forEach(SimulatedMachine::pause);
                scenario.runMillis(3_000);
                Command.Purchase purchase = new Command.Purchase(reference, new byte[0]);
                Attempt attempt = scenario.send(leader, scenario.track(purchase));
                leader.resume();
                scenario.runMillis(50);
                followers.forEach(SimulatedMachine::resume);
                scenario.waitUntil(attempt::hasResults);
                assertThat(attempt.decodeResult(0, purchase).isAccepted()).isFalse();
                scenario.runMillis(1_000);
            }
        }
    }

    private static void assertHoldExpiresDuringPause(int replicaCount, int pauseMillis, int wallStepMillis) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            SimulatedMachine leader = scenario.getLeader();
            Command.Hold hold = new Command.Hold(scenario.createBookingId(), Scenario.createLines(0), 1_000);
            BookingReference reference =
                    scenario.execute(leader, hold).getValue().reference();
            scenario.runMillis(100);
            scenario.getMachines().forEach(SimulatedMachine::pause);
            scenario.runMillis(pauseMillis);
            Command.Purchase purchase = new Command.Purchase(reference, new byte[0]);
            Attempt attempt = scenario.send(leader, scenario.track(purchase));
            scenario.runMillis(wallStepMillis == 0 ? 100 : 20);
            scenario.getMachines().forEach(machine -> machine.setWallOffsetMillis(wallStepMillis));
            scenario.getMachines().forEach(SimulatedMachine::resume);
            scenario.waitUntil(attempt::hasResults);
            assertThat(attempt.decodeResult(0, purchase).isAccepted()).isFalse();
        }
    }

    @ForEachClusterSize
    void wallClockJumpsOfOneReplicaChangeNeitherExpiryNorLeader(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            SimulatedMachine leader = scenario.getLeader();
            Command.Hold hold = new Command.Hold(scenario.createBookingId(), Scenario.createLines(0), 60_000);
            TrackedCommand tracked = scenario.track(hold);
            Attempt first = scenario.repeatUntilResults(leader, () -> scenario.send(leader, tracked));
            long electionCount = scenario.getCount(Counter.ELECTIONS);
            for (SimulatedMachine machine :
                    List.of(leader, scenario.listFollowers().getFirst())) {
                machine.setWallOffsetMillis(3_600_000);
                scenario.runMillis(14_000);
                machine.setWallOffsetMillis(-3_600_000);
                scenario.runMillis(14_000);
                machine.setWallOffsetMillis(0);
            }
            Attempt retry = scenario.repeatUntilResults(leader, () -> scenario.send(leader, tracked));
            assertThat(retry.decodeResult(0, hold)).isEqualTo(first.decodeResult(0, hold));

            scenario.runMillis(3000);
            assertThat(scenario.readBooking(leader, hold.id()).isAccepted())
                    .as("held after 59 s")
                    .isTrue();
            scenario.runMillis(2000);
            assertThat(scenario.readBooking(leader, hold.id()).isAccepted())
                    .as("held after 61 s")
                    .isFalse();
            assertThat(scenario.getCount(Counter.ELECTIONS)).isEqualTo(electionCount);
            scenario.checkProgress();
        }
    }

    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void pausedOrKilledFollowerDelaysNoCommit(int replicaCount, boolean isPaused) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            SimulatedMachine leader = scenario.getLeader();
            SimulatedMachine follower = scenario.listFollowers().getFirst();
            scenario.startLoad(new Workload(scenario.context, 16, 4000));
            long baselineNanos = measureCommitNanos(scenario, leader).getSum();
            if (isPaused) {
                follower.pause();
            } else {
                follower.kill();
            }

            LongSummaryStatistics commitNanos = measureCommitNanos(scenario, leader);
            assertThat(commitNanos.getSum()).isLessThan(2 * baselineNanos);
            assertThat(commitNanos.getMax())
                    .as("a single stall, which the sum would hide")
                    .isLessThan(baselineNanos / 5);
            follower.resume();
            follower.start();
            scenario.checkProgress();
            assertThat(follower.getStatus().recovery().getBytesReceived())
                    .as("bytes that the leader did not keep in memory")
                    .isPositive();
        }
    }

    @ForEachClusterSize
    void drainingLeaderAnswersEveryAdmittedCommandAndHandsOver(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            SimulatedMachine leader = scenario.getLeader();
            List<Attempt> attempts = IntStream.range(0, 10)
                    .mapToObj(seatIndex -> scenario.send(leader, scenario.track(scenario.createPurchase(seatIndex))))
                    .toList();
            scenario.runMillis(1);
            leader.drain();
            scenario.waitUntil(() -> !leader.isRunning());

            assertThat(attempts).allMatch(Attempt::hasResults);
            assertThat(scenario.context
                            .events()
                            .runUntil(() -> scenario.cluster.findLeader() != null, 100 * EventQueue.MILLISECOND))
                    .isTrue();
            scenario.checkProgress();
        }
    }

    /** Returns the simulated time of commands in a row: enough that the few slow syncs among them do not decide the result. */
    private static LongSummaryStatistics measureCommitNanos(Scenario scenario, SimulatedMachine machine) {
        LongSummaryStatistics commitNanos = new LongSummaryStatistics();
        for (int index = 0; index < 1000; index++) {
            long startNanos = scenario.context.events().getNanos();
            scenario.execute(machine, scenario.createPurchase(0));
            commitNanos.accept(scenario.context.events().getNanos() - startNanos);
        }
        return commitNanos;
    }
}
