package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Large steps of wall clocks, and leaders that cannot establish log time. */
class ClockStepTests {
    private static final long MINUTE_MILLIS = TimeUnit.MINUTES.toMillis(1);
    private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);
    private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

    @ParameterizedTest
    @CsvSource({"3, false, 16", "3, true, 16", "5, false, 525600", "5, true, 525600"})
    void largeStepOfAMajorityIsWithheldUntilItsClocksAreCorrected(
            int replicaCount, boolean isLeaderWrong, long stepMinutes) {
        TestCluster cluster = startCluster(replicaCount);
        List<TestReplica> followers = cluster.getOthers(List.of(cluster.getLeader()));
        followers
                .subList(0, replicaCount / 2)
                .forEach(replica -> replica.wallOffsetMillis = stepMinutes * MINUTE_MILLIS);
        (isLeaderWrong ? cluster.getLeader() : followers.getLast()).wallOffsetMillis = stepMinutes * MINUTE_MILLIS;
        assertRefusal(cluster);

        cluster.replicas.forEach(replica -> replica.wallOffsetMillis = 0);

        assertNextCommandTime(cluster, 0);
    }

    @Test
    void stepWithinTheLimitNeedsNoConfirmation() {
        TestCluster cluster = startCluster(3);

        cluster.replicas.forEach(replica -> replica.wallOffsetMillis = 14 * MINUTE_MILLIS);

        assertNextCommandTime(cluster, 14 * MINUTE_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void outageOfThreeDaysNeedsAConfirmationOfThatTime(int replicaCount) {
        TestCluster cluster = startCluster(replicaCount);
        cluster.replicas.forEach(cluster::restart);
        cluster.nowMillis += 3 * DAY_MILLIS;
        assertRefusal(cluster);
        for (long errorMillis : List.of(-HOUR_MILLIS, HOUR_MILLIS)) {
            confirmTime(cluster, errorMillis);
            assertRefusal(cluster);
        }

        confirmTime(cluster, 0);

        assertNextCommandTime(cluster, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void startWithClocksAYearAheadLeavesNoTrace(int replicaCount) {
        TestCluster cluster = startCluster(replicaCount);
        cluster.replicas.forEach(replica -> replica.wallOffsetMillis = 365 * DAY_MILLIS);
        cluster.replicas.forEach(cluster::restart);
        assertRefusal(cluster);

        cluster.replicas.forEach(replica -> replica.wallOffsetMillis = 0);

        assertNextCommandTime(cluster, 0);
    }

    @Test
    void restartedLeaderAppliesTheShortLimitBesideAReplicaThatHasRun() {
        TestCluster cluster = startCluster(3);
        TestReplica survivor = cluster.getOthers(List.of(cluster.getLeader())).getLast();
        survivor.isPaused = true;
        cluster.commit(cluster.getLeader());
        for (TestReplica replica : cluster.getOthers(List.of(survivor))) {
            replica.wallOffsetMillis = DAY_MILLIS;
            cluster.restart(replica);
        }
        survivor.isPaused = false;

        assertRefusal(cluster);
    }

    @Test
    void restartedLeaderWithholdsAStepThatItsRunningPeersHaveSeen() {
        TestCluster cluster = startCluster(3);
        TestReplica restarted = cluster.getOthers(List.of(cluster.getLeader())).getLast();
        cluster.getOthers(List.of(restarted)).forEach(replica -> replica.wallOffsetMillis = DAY_MILLIS);
        cluster.run(1_000);
        cluster.restart(restarted);
        cluster.run(1_000);

        cluster.getLeader().raft.transferLeadership(restarted.id);
        cluster.runUntil(() -> cluster.getLeader() == restarted);

        assertRefusal(cluster);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replicasThatRestartOneByOneWithWrongClocksLearnThatThereWasNoOutage(boolean isLeaderFirst) {
        TestCluster cluster = startCluster(3);
        List<TestReplica> order = Stream.concat(
                        Stream.of(cluster.getLeader()), cluster.getOthers(List.of(cluster.getLeader())).stream())
                .toList();

        for (int count = 0; count < 2 * order.size(); count++) {
            TestReplica replica = (isLeaderFirst ? order : order.reversed()).get(count % order.size());
            cluster.kill(replica);
            replica.wallOffsetMillis = DAY_MILLIS;
            cluster.restart(replica);
            cluster.run(3_000);
        }

        assertRefusal(cluster);
    }

    @Test
    void restoreTimeAllowsTheFirstStepAndNoneWhileTheClusterRuns() {
        TestCluster cluster = startCluster(3);
        cluster.replicas.forEach(cluster::restart);
        cluster.nowMillis += 30 * DAY_MILLIS;
        long restoreTime = TestCluster.START_WALL_MILLIS + cluster.nowMillis - HOUR_MILLIS;
        cluster.replicas.forEach(replica -> replica.raft.setRestoreTime(restoreTime));
        assertNextCommandTime(cluster, 0);

        cluster.replicas.forEach(replica -> replica.wallOffsetMillis = DAY_MILLIS);

        assertRefusal(cluster);
    }

    @Test
    void monotonicClockOfARunningReplicaExplainsALongOutageOfTheOthers() {
        TestCluster cluster = startCluster(3);
        TestReplica survivor = cluster.getOthers(List.of(cluster.getLeader())).getLast();
        cluster.getOthers(List.of(survivor)).forEach(cluster::kill);
        cluster.nowMillis += 3 * DAY_MILLIS;

        cluster.getOthers(List.of(survivor)).forEach(cluster::restart);

        assertNextCommandTime(cluster, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stepOfOneClockOfABareMajorityWhileTheOtherReplicaRestartsStopsNothing(boolean isLeaderWrong) {
        TestCluster cluster = startCluster(3);
        TestReplica leader = cluster.getLeader();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        TestReplica restarting = isLeaderWrong ? followers.getFirst() : leader;
        cluster.kill(followers.getLast());
        cluster.kill(restarting);
        (isLeaderWrong ? leader : followers.getFirst()).wallOffsetMillis = HOUR_MILLIS;
        cluster.run(1_500);

        cluster.restart(restarting);

        assertNextCommandTime(cluster, 0);
    }

    @Test
    void clockThatWasSlowBeforeDoesNotRefuteASuspensionOfThatLength() {
        TestCluster cluster = startCluster(3);
        List<TestReplica> followers = cluster.getOthers(List.of(cluster.getLeader()));
        cluster.kill(followers.getLast());
        followers.getFirst().wallOffsetMillis = -45_000;
        cluster.run(2_000);

        cluster.nowMillis += 45_000;
        cluster.replicas.forEach(replica -> replica.monotonicOffsetMillis -= 45_000);

        assertRefusal(cluster);
    }

    @Test
    void leaderThatReachesTooFewCorrectClocksHandsOver() {
        TestCluster cluster = startCluster(5);
        TestReplica wrong = cluster.replicas.getFirst();
        cluster.replicas.forEach(cluster::kill);
        cluster.run(15_000);
        wrong.wallOffsetMillis = MINUTE_MILLIS;
        cluster.replicas.subList(3, 5).forEach(other -> {
            cluster.block(wrong, other);
            cluster.block(other, wrong);
        });
        cluster.replicas.subList(0, 3).forEach(cluster::restart);
        cluster.runUntil(() -> cluster.getLeader() != null);
        cluster.replicas.subList(3, 5).forEach(cluster::restart);
        assertThat(cluster.getLeader()).isSameAs(wrong);

        assertNextCommandTime(cluster, 0);
    }

    @Test
    void leaderRefusesRequestsIfAClockThatItsStepNeedsFallsSilent() {
        TestCluster cluster = startCluster(3);
        cluster.replicas.forEach(cluster::kill);
        cluster.run(1_000);
        cluster.replicas.get(1).wallOffsetMillis = 2 * MINUTE_MILLIS;
        cluster.replicas.get(2).wallOffsetMillis = 5 * MINUTE_MILLIS;
        cluster.hold(packet -> packet.from() == 3
                && (packet.message() instanceof RaftMessage.AppendResponse
                        || packet.message() instanceof RaftMessage.VoteResponse));
        cluster.replicas.forEach(cluster::restart);

        assertRefusal(cluster);
    }

    private static TestCluster startCluster(int replicaCount) {
        TestCluster cluster = new TestCluster(replicaCount);
        cluster.commit(cluster.waitUntilStable());
        cluster.run(2_000);
        return cluster;
    }

    private static void confirmTime(TestCluster cluster, long errorMillis) {
        long wallMillis = TestCluster.START_WALL_MILLIS + cluster.nowMillis + errorMillis;
        cluster.getLeader().raft.confirmTime(wallMillis);
    }

    private static void assertRefusal(TestCluster cluster) {
        cluster.run(1_500);
        for (int step = 0; step < 100; step++) {
            cluster.run(100);
            assertThat(cluster.replicas.stream().filter(TestReplica::isRunning))
                    .allMatch(replica -> cluster.propose(replica) == Raft.REFUSED);
        }
        cluster.runUntil(() -> cluster.replicas.stream()
                .filter(TestReplica::isRunning)
                .allMatch(replica -> replica.raft.isClockUnsynchronized()));
    }

    private static void assertNextCommandTime(TestCluster cluster, long offsetMillis) {
        cluster.run(100);
        cluster.runUntil(() -> cluster.getLeader() != null && cluster.propose(cluster.getLeader()) != Raft.REFUSED);
        Raft leader = cluster.getLeader().raft;
        assertThat(leader.getEntry(leader.getLastIndex()).logTime() - TestCluster.START_WALL_MILLIS - cluster.nowMillis)
                .isBetween(offsetMillis - 1_000, offsetMillis + 100);
    }
}
