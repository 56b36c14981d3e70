package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LogTimeTests {
    private static final long HOUR_MILLIS = 3_600_000;

    @ParameterizedTest
    @CsvSource({"1, true", "3, true", "3, false", "5, true", "5, false"})
    void oneWrongClockChangesTheRateByAtMostOnePercent(int replicaCount, boolean isLeaderWrong) {
        TestCluster cluster = new TestCluster(replicaCount);
        TestReplica leader = cluster.waitUntilStable();
        cluster.commit(leader);
        TestReplica wrong =
                isLeaderWrong ? leader : cluster.getOthers(List.of(leader)).getFirst();

        for (long offsetMillis : new long[] {HOUR_MILLIS, -HOUR_MILLIS}) {
            long startLogTime = getLogTime(cluster);
            wrong.wallOffsetMillis = offsetMillis;
            cluster.run(60_000);
            assertThat(getLogTime(cluster) - startLogTime).isBetween(59_300L, 60_700L);
        }
        assertThat(cluster.history.getElectionCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"1", "-1"})
    void newLeaderWithAWrongClockContinuesTheLogTime(int offsetHours) {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica successor = cluster.getOthers(List.of(leader)).getFirst();
        successor.wallOffsetMillis = offsetHours * HOUR_MILLIS;

        cluster.kill(leader);
        cluster.run(10_000);

        assertThat(cluster.getLeader()).isSameAs(successor);
        assertThat(getErrorMillis(cluster)).isBetween(-400L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"1", "5"})
    void firstEntryAfterAnOutageOfHoursHasTheCurrentTime(int replicaCount) {
        TestCluster cluster = new TestCluster(replicaCount);
        cluster.waitUntilStable();

        cluster.replicas.forEach(cluster::restart);
        cluster.nowMillis += 5 * HOUR_MILLIS;
        cluster.commit(cluster.waitUntilStable());

        assertThat(getErrorMillis(cluster)).isBetween(-50L, 0L);
    }

    @Test
    void slowClockInTheElectionIsOutvotedOnceAllReplicasAnswer() {
        TestCluster cluster = new TestCluster(3);
        cluster.replicas.getFirst().wallOffsetMillis = -HOUR_MILLIS;
        cluster.kill(cluster.replicas.getLast());
        cluster.waitUntilStable();
        assertThat(getErrorMillis(cluster)).isLessThan(-HOUR_MILLIS / 2);

        cluster.restart(cluster.replicas.getLast());
        cluster.run(300);

        assertThat(getErrorMillis(cluster)).isBetween(-200L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"3", "5"})
    void lastReadingOfAStoppedReplicaStepsNothing(int replicaCount) {
        TestCluster cluster = new TestCluster(replicaCount);
        List<TestReplica> followers = cluster.getOthers(List.of(cluster.waitUntilStable()));
        for (TestReplica stopped : followers.subList(0, replicaCount / 2)) {
            stopped.wallOffsetMillis = HOUR_MILLIS;
            cluster.run(200);
            cluster.kill(stopped);
            cluster.run(10);
        }

        followers.getLast().wallOffsetMillis = HOUR_MILLIS;
        cluster.run(1_000);

        assertThat(getErrorMillis(cluster)).isBetween(-200L, 20L);
    }

    @ParameterizedTest
    @CsvSource({"3, false, false", "3, true, false", "3, false, true", "5, false, false", "5, true, true"})
    void slowClockBesideSilentReplicasLeavesNoStepForTheirReturn(
            int replicaCount, boolean isLeaderSlow, boolean isPaused) {
        TestCluster cluster = new TestCluster(replicaCount);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        (isLeaderSlow ? leader : followers.getLast()).wallOffsetMillis = -HOUR_MILLIS;
        for (TestReplica silent : followers.subList(0, replicaCount / 2)) {
            if (isPaused) {
                silent.isPaused = true;
            } else {
                cluster.kill(silent);
            }
        }

        cluster.run(120_000);
        cluster.commit(leader);

        assertThat(getErrorMillis(cluster)).isBetween(-150L, 0L);
    }

    @Test
    void clocksThatAreWrongOneAfterAnotherDuringAnElectionStepNothing() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica successor = cluster.getOthers(List.of(leader)).getFirst();
        TestReplica voter = cluster.getOthers(List.of(leader)).getLast();
        voter.wallOffsetMillis = HOUR_MILLIS;
        cluster.kill(leader);
        cluster.runUntil(() -> successor.raft.getRole() == Role.CANDIDATE);
        cluster.hold(packet -> packet.from() == voter.id && packet.message() instanceof RaftMessage.VoteResponse);
        cluster.runUntil(() -> cluster.isHeld(_ -> true));

        voter.wallOffsetMillis = 0;
        successor.wallOffsetMillis = HOUR_MILLIS;
        cluster.deliverHeld(_ -> true);
        cluster.run(300);

        assertThat(cluster.getLeader()).isSameAs(successor);
        assertThat(getErrorMillis(cluster)).isBetween(-200L, 20L);
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "5, 1", "3, 600"})
    void majorityThatJumpsAheadStepsLogTime(int replicaCount, int delayMillis) {
        TestCluster cluster = new TestCluster(replicaCount);
        List<TestReplica> followers = cluster.getOthers(List.of(cluster.waitUntilStable()));
        cluster.jitterMillis = delayMillis / 2;
        cluster.getLeader().raft.confirmTime(TestCluster.START_WALL_MILLIS + HOUR_MILLIS);

        followers.subList(0, replicaCount / 2 + 1).forEach(follower -> follower.wallOffsetMillis = HOUR_MILLIS);
        cluster.run(300 + 3 * delayMillis);

        assertThat(getErrorMillis(cluster)).isBetween(HOUR_MILLIS - 1_500, HOUR_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"3, 0, -1", "3, 1, -1", "5, 0, -1", "5, 2, -1"})
    void bareMajorityWithOneWrongClockIncludesAnOutage(int replicaCount, int wrongIndex, int offsetHours) {
        TestCluster cluster = restartBareMajority(replicaCount, wrongIndex, offsetHours * HOUR_MILLIS);
        commitFirstCommand(cluster, cluster.waitUntilStable());

        assertThat(getErrorMillis(cluster)).isBetween(-500L, 0L);
    }

    @Test
    void fastClockStepsNothingBesideAClockThatIsBehindTheLog() {
        TestCluster cluster = new TestCluster(5);
        cluster.commit(cluster.waitUntilStable());
        cluster.replicas.forEach(cluster::kill);
        cluster.replicas.get(0).wallOffsetMillis = HOUR_MILLIS;
        cluster.replicas.get(1).wallOffsetMillis = -HOUR_MILLIS;

        cluster.replicas.subList(0, 3).forEach(cluster::restart);

        assertRefusalUntilAllReplicasRun(cluster);
    }

    @Test
    void slowClockDoesNotHideALeaderlessIntervalFromARunningReplica() {
        TestCluster cluster = new TestCluster(3);
        TestReplica survivor = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(survivor));
        followers.forEach(cluster::kill);
        cluster.run(20_000);

        followers.getFirst().wallOffsetMillis = -20_000;
        cluster.restart(followers.getFirst());
        cluster.commit(cluster.waitUntilStable());

        assertThat(getErrorMillis(cluster)).isBetween(-500L, 0L);
    }

    @Test
    void entryThatArrivesLateDoesNotHideALeaderlessInterval() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        TestReplica survivor = followers.getFirst();
        TestReplica restarted = followers.getLast();
        cluster.run(500);
        survivor.isPaused = true;
        cluster.commit(leader);
        cluster.kill(leader);
        cluster.kill(restarted);
        cluster.run(50_000);
        survivor.isPaused = false;
        cluster.run(1_000);

        restarted.wallOffsetMillis = -HOUR_MILLIS;
        cluster.restart(restarted);
        restarted.isCatchingUp = true; // It votes, but does not campaign.
        cluster.runUntil(() -> cluster.getLeader() == survivor);
        restarted.isCatchingUp = false;
        cluster.commit(survivor);

        assertThat(getErrorMillis(cluster)).isBetween(-500L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"0", "-6000"})
    void newLeaderWhoseClocksRanFastContinuesTheLogTime(long startOffsetMillis) {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica successor = cluster.getOthers(List.of(leader)).getFirst();
        successor.wallOffsetMillis = startOffsetMillis;
        runWithSlewedClocks(cluster, List.of(successor), 1, 60_000);

        cluster.kill(leader);
        cluster.runUntil(() -> cluster.getLeader() == successor);
        commitFirstCommand(cluster, successor);

        assertThat(getErrorMillis(cluster)).isBetween(-400L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"3, 1, 0", "3, -1, 0", "5, 1, 0", "5, 1, 100", "5, -1, 100"})
    void slewedLeaderChangesTheRateByAtMostOnePercent(int replicaCount, int direction, int jitterMillis) {
        TestCluster cluster = new TestCluster(replicaCount);
        TestReplica leader = cluster.waitUntilStable();
        cluster.jitterMillis = jitterMillis;
        for (int interval = 0; interval < 60; interval++) {
            runWithSlewedClocks(cluster, List.of(leader), direction, 1_000);
            assertThat(getErrorMillis(cluster)).isBetween(-700L, 700L);
        }
        assertThat(cluster.getLeader()).isSameAs(leader);
    }

    /** Each slewed clock starts with the error of 6 s that the daemon then corrects. */
    @ParameterizedTest
    @CsvSource({"3, 1, 0", "3, -1, 0", "3, 1, 1", "3, -1, 1", "5, 1, 0", "5, -1, 0", "5, 1, 1", "5, -1, 1"})
    void correctedMinorityOfABareMajorityShiftsLogTimeByAboutOneSecond(
            int replicaCount, int direction, int firstSlewedIndex) {
        TestCluster cluster = new TestCluster(replicaCount);
        List<TestReplica> slewed =
                reduceToBareMajority(cluster).subList(firstSlewedIndex, firstSlewedIndex + replicaCount / 2);
        slewed.forEach(replica -> replica.wallOffsetMillis = -6_000L * direction);
        cluster.run(1_000);
        for (int interval = 0; interval < 60; interval++) {
            runWithSlewedClocks(cluster, slewed, direction, 1_000);
            assertThat(getErrorMillis(cluster)).isBetween(-1_300L, 1_100L);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 1, 1", "5, 0, 1", "5, 0, -1", "5, 1, 1", "5, 1, -1"})
    void oneSlewedClockOfABareMajorityChangesTheRateByAtMostOnePercent(
            int replicaCount, int slewedIndex, int direction) {
        TestCluster cluster = new TestCluster(replicaCount);
        runWithSlewedClocks(cluster, List.of(reduceToBareMajority(cluster).get(slewedIndex)), direction, 60_000);
        assertThat(getErrorMillis(cluster)).isBetween(-700L, 700L);
    }

    @Test
    @ExpectedToFail("of two clocks that leave log time, a slow follower cannot be told from a fast leader")
    void followerThatIsSlewedBehindTheOnlyOtherClockChangesTheRateByAtMostOnePercent() {
        oneSlewedClockOfABareMajorityChangesTheRateByAtMostOnePercent(3, 1, -1);
    }

    @Test
    void slewedLeaderOfABareMajorityChangesTheRateByAtMostOnePercent() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        cluster.kill(cluster.getOthers(List.of(leader)).getFirst());
        runWithSlewedClocks(cluster, List.of(leader), 1, 60_000);
        assertThat(getErrorMillis(cluster)).isBetween(-700L, 700L);
    }

    @Test
    void pauseOfAllReplicasIsNoDrift() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();

        cluster.nowMillis += HOUR_MILLIS;

        assertFirstCommandHasTheCurrentTime(cluster, leader);
    }

    @Test
    void growingNetworkDelayIsNoDrift() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        for (int jitterMillis = 0; jitterMillis < 300; jitterMillis += 10) {
            cluster.jitterMillis = jitterMillis;
            cluster.run(100);
        }
        long proposalMillis = TestCluster.START_WALL_MILLIS + cluster.nowMillis;
        long index = cluster.commit(leader);
        assertThat(cluster.history.getEntry(index).logTime() - proposalMillis).isBetween(-60L, 0L);
    }

    /** A slow clock gives the leader the same readings and log as fast clocks beside it after a shorter outage. */
    @ParameterizedTest
    @CsvSource({"3, 0, -45", "3, 1, -45", "5, 0, -40", "5, 2, -11", "3, 0, 3600", "3, 1, 3600", "5, 0, 3600"})
    void bareMajorityWhoseClocksDisagreeAfterAnOutageRefusesRequests(
            int replicaCount, int wrongIndex, long offsetSeconds) {
        assertRefusalUntilAllReplicasRun(restartBareMajority(replicaCount, wrongIndex, 1_000 * offsetSeconds));
    }

    @ParameterizedTest
    @CsvSource({"0, -9000", "1, -9000", "0, 9000", "1, 9000"})
    void bareMajorityWhoseClocksAgreeWithinTheToleranceStartsAtTheLowerOne(int wrongIndex, long offsetMillis) {
        TestCluster cluster = restartBareMajority(3, wrongIndex, offsetMillis);
        commitFirstCommand(cluster, cluster.waitUntilStable());

        assertThat(getErrorMillis(cluster) - Math.min(0, offsetMillis)).isBetween(-500L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"0, -45", "1, -45", "0, 3600", "1, 3600"})
    void correctedClockEndsTheRefusal(int wrongIndex, long offsetSeconds) {
        TestCluster cluster = restartBareMajority(3, wrongIndex, 1_000 * offsetSeconds);
        assertRefusal(cluster);

        cluster.replicas.get(wrongIndex).wallOffsetMillis = 0;

        assertFirstCommandHasTheCurrentTime(cluster, cluster.getLeader());
    }

    @Test
    void entriesOfARefusingLeaderEstablishNothingForItsSuccessor() {
        TestCluster cluster = restartBareMajority(3, 1, -45_000);
        for (int election = 0; election < 4; election++) {
            assertRefusal(cluster);
            TestReplica leader = cluster.getLeader();
            assertThat(leader.raft.transferLeadership(3 - leader.id)).isTrue();
            cluster.runUntil(() -> cluster.getLeader() != leader);
        }
        assertRefusalUntilAllReplicasRun(cluster);
    }

    @Test
    void lastReadingOfAStoppedReplicaDoesNotEndTheRefusal() {
        TestCluster cluster = restartBareMajority(7, 0, -15_000);
        cluster.replicas.subList(0, 3).forEach(replica -> replica.wallOffsetMillis = -15_000);
        cluster.restart(cluster.replicas.get(4));
        assertRefusal(cluster);

        cluster.kill(cluster.replicas.get(4));
        cluster.run(20_000);

        assertRefusalUntilAllReplicasRun(cluster);
    }

    @ParameterizedTest
    @CsvSource({"-45", "3600"})
    void restartedLeaderTakesTheLogTimeOfAFollowerThatLivedThroughTheInterval(long offsetSeconds) {
        TestCluster cluster = new TestCluster(3);
        List<TestReplica> majority = reduceToBareMajority(cluster);
        TestReplica restarted = majority.getFirst();
        TestReplica survivor = majority.getLast();
        cluster.run(100);
        cluster.kill(restarted);
        cluster.run(30_000);

        restarted.wallOffsetMillis = 1_000 * offsetSeconds;
        cluster.restart(restarted);
        survivor.isCatchingUp = true; // It votes, but does not campaign.
        cluster.runUntil(() -> cluster.getLeader() == restarted);
        survivor.isCatchingUp = false;
        commitFirstCommand(cluster, restarted);

        assertThat(getErrorMillis(cluster)).isBetween(-500L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void suspendedBareMajorityWithASlowClockRefusesRequests(int slowIndex) {
        TestCluster cluster = new TestCluster(3);
        reduceToBareMajority(cluster).get(slowIndex).wallOffsetMillis = -45_000;
        cluster.run(2_000);

        cluster.nowMillis += 30_000;
        cluster.replicas.forEach(replica -> replica.monotonicOffsetMillis -= 30_000);

        assertRefusalUntilAllReplicasRun(cluster);
    }

    @ParameterizedTest
    @CsvSource({"3, 2000, 0", "3, -3600000, 0", "3, 0, -90000", "3, 0, -10000", "5, 0, -90000", "5, 2000, -90000"})
    void firstCommandAfterASuspensionHasTheCurrentTimeBesideAWrongClock(
            int replicaCount, long leaderOffsetMillis, long followerOffsetMillis) {
        TestCluster cluster = new TestCluster(replicaCount);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        leader.wallOffsetMillis = leaderOffsetMillis;
        cluster.run(500);

        cluster.nowMillis += 90_000;
        cluster.replicas.forEach(replica -> replica.monotonicOffsetMillis -= 90_000);
        followers.getFirst().wallOffsetMillis = followerOffsetMillis;
        followers.subList(replicaCount / 2, replicaCount - 1).forEach(follower -> follower.isPaused = true);

        assertFirstCommandHasTheCurrentTime(cluster, leader);
    }

    @ParameterizedTest
    @CsvSource({"5, 0, 1, 1", "5, 1, 0, 400", "5, 0, 3, 400", "5, 2, 1, 400", "7, 0, 1, 400", "7, 2, 5, 400"})
    void clockThatIsBehindTheLogDoesNotHelpSlowOnesToHideAnOutage(
            int replicaCount, int slowIndex, int behindIndex, int syncMillis) {
        assertThat(getErrorMillis(
                        restartBesideAClockBehindTheLog(replicaCount, slowIndex, -20_000, behindIndex, syncMillis)))
                .isBetween(-500L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"5, 0, 1, 1", "5, 1, 0, 400", "5, 0, 3, 400", "5, 3, 1, 400", "7, 0, 1, 400", "7, 2, 5, 400"})
    void clockThatIsBehindTheLogDoesNotHelpFastOnesToStepLogTime(
            int replicaCount, int fastIndex, int behindIndex, int syncMillis) {
        assertThat(getErrorMillis(
                        restartBesideAClockBehindTheLog(replicaCount, fastIndex, HOUR_MILLIS, behindIndex, syncMillis)))
                .isBetween(-500L, 0L);
    }

    /** All replicas but one return after 20 s, the last with a slow disk. The largest minority of clocks is wrong. */
    private static TestCluster restartBesideAClockBehindTheLog(
            int replicaCount, int wrongIndex, long offsetMillis, int behindIndex, int syncMillis) {
        TestCluster cluster = new TestCluster(replicaCount);
        cluster.commit(cluster.waitUntilStable());
        cluster.replicas.forEach(cluster::kill);
        cluster.run(20_000);
        cluster.replicas.get(wrongIndex).wallOffsetMillis = offsetMillis;
        cluster.replicas.get(behindIndex).wallOffsetMillis = -HOUR_MILLIS;
        if (replicaCount == 7) {
            cluster.replicas.get(3).wallOffsetMillis = offsetMillis;
        }
        cluster.replicas.get(replicaCount - 2).minSyncMillis = syncMillis;
        cluster.replicas.subList(0, replicaCount - 1).forEach(cluster::restart);
        cluster.runUntil(() -> cluster.getLeader() != null && cluster.propose(cluster.getLeader()) != Raft.REFUSED);
        cluster.commit(cluster.getLeader());
        return cluster;
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "3, 1", "5, 0", "5, 2"})
    void firstCommandAfterAnOutageHasTheCurrentTimeBesideASlowVoter(int replicaCount, int slowIndex) {
        TestCluster cluster = new TestCluster(replicaCount);
        cluster.commit(cluster.waitUntilStable());
        cluster.replicas.forEach(cluster::kill);
        cluster.nowMillis += 300_000;
        cluster.replicas.get(slowIndex).wallOffsetMillis = -290_000;
        cluster.replicas.forEach(cluster::restart);
        cluster.replicas.subList(replicaCount / 2 + 1, replicaCount).forEach(replica -> replica.isPaused = true);
        cluster.runUntil(() -> cluster.getLeader() != null);

        assertFirstCommandHasTheCurrentTime(cluster, cluster.getLeader());
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "5, 0", "3, -30000", "5, -30000"})
    void firstCommandAfterAnOutageHasTheCurrentTimeIfTheVotesAreOld(int replicaCount, long leaderOffsetMillis) {
        TestCluster cluster = new TestCluster(replicaCount);
        cluster.commit(cluster.waitUntilStable());
        cluster.replicas.forEach(cluster::kill);
        cluster.run(10_000);
        cluster.replicas.forEach(cluster::restart);
        TestReplica candidate = cluster.replicas.getFirst();
        cluster.runUntil(() -> candidate.raft.getRole() == Role.CANDIDATE);
        cluster.hold(packet -> packet.message() instanceof RaftMessage.VoteResponse);
        cluster.run(40);

        cluster.nowMillis += 30_000;
        candidate.wallOffsetMillis = leaderOffsetMillis;
        cluster.deliverHeld(_ -> true);
        cluster.runUntil(() -> cluster.getLeader() != null);

        assertFirstCommandHasTheCurrentTime(cluster, candidate);
    }

    @ParameterizedTest
    @CsvSource({"1", "2", "3", "4", "5"})
    void pauseAfterASuspensionDoesNotEndTheWaitForTheClocks(int stepCount) {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        cluster.nowMillis += 10_000;
        cluster.replicas.forEach(replica -> replica.monotonicOffsetMillis -= 10_000);
        cluster.run(stepCount);

        cluster.nowMillis += 30_000;

        assertFirstCommandHasTheCurrentTime(cluster, leader);
    }

    @ParameterizedTest
    @CsvSource({"4", "5", "6", "12"})
    void repeatedPausesDoNotEndTheWaitForTheClocks(int pauseCount) {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        cluster.nowMillis += 10_000;
        cluster.replicas.forEach(replica -> replica.monotonicOffsetMillis -= 10_000);

        for (int pause = 0; pause < pauseCount; pause++) {
            cluster.run(2);
            cluster.nowMillis += 30_000;
        }

        assertFirstCommandHasTheCurrentTime(cluster, leader);
    }

    @ParameterizedTest
    @CsvSource({"800", "1400", "4000"})
    void firstCommandAfterAnOutageWaitsForBothReadingsOnASlowLink(int roundTripMillis) {
        TestCluster cluster = new TestCluster(3);
        cluster.commit(cluster.waitUntilStable());
        cluster.replicas.forEach(cluster::kill);
        cluster.run(24_000);
        cluster.replicas.get(1).wallOffsetMillis = -30_000;
        cluster.replicas.forEach(cluster::restart);
        cluster.runUntil(() -> cluster.replicas.getFirst().raft.getRole() == Role.CANDIDATE);

        for (int elapsedMillis = 1;
                cluster.getLeader() == null || cluster.propose(cluster.getLeader()) == Raft.REFUSED;
                elapsedMillis++) {
            assertThat(elapsedMillis).isLessThan(2 * roundTripMillis + 100);
            cluster.hold(packet -> packet.from() == 3);
            if (elapsedMillis % roundTripMillis == 0) {
                cluster.deliverHeld(_ -> true);
            }
            cluster.step();
        }
        cluster.commit(cluster.getLeader());

        assertThat(getErrorMillis(cluster)).isBetween(-100L - roundTripMillis, 0L);
    }

    @Test
    void fastFollowerThatPausesBeforeItConfirmsAJumpDelaysCommandsForFiveSeconds() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica fast = cluster.getOthers(List.of(leader)).getFirst();
        leader.wallOffsetMillis = HOUR_MILLIS;
        fast.wallOffsetMillis = HOUR_MILLIS;
        cluster.run(2);
        fast.isPaused = true;

        assertThat(cluster.runUntil(() -> cluster.propose(leader) != Raft.REFUSED))
                .isBetween(4_900L, 5_020L);
    }

    @ParameterizedTest
    @CsvSource({"300", "600", "2000"})
    void firstCommandAfterAnOutageWaitsForTheClockOfASlowDisk(int syncMillis) {
        assertThat(getErrorMillis(restartWithSlowClockAndDisk(syncMillis))).isBetween(-50L, 0L);
    }

    @Test
    void firstCommandAfterAnOutageHasTheCurrentTimeBesideASlowClockAndAHungDisk() {
        assertThat(getErrorMillis(restartWithSlowClockAndDisk(60_000))).isBetween(-50L, 0L);
    }

    @Test
    void clockAtTheStepThresholdDoesNotDelayTheStepOfAMajority() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica wrong = cluster.getOthers(List.of(leader)).getFirst();
        cluster.delayMillis = 10;
        cluster.run(1_000);
        cluster.nowMillis += 30_000;
        cluster.replicas.forEach(replica -> replica.monotonicOffsetMillis -= 30_000);

        int stepCount = 0;
        do {
            wrong.wallOffsetMillis = -29_000L + (stepCount++ % 10 < 5 ? 50 : -50);
            cluster.step();
        } while (stepCount < 10_000 && cluster.propose(leader) == Raft.REFUSED);
        cluster.run(30);

        assertThat(getErrorMillis(cluster)).isBetween(-200L, 0L);
    }

    @Test
    void newLeaderBesideAWrongClockWaitsOneGracePeriodForAPausedReplica() {
        TestCluster cluster = new TestCluster(3);
        TestReplica paused = cluster.waitUntilStable();
        cluster.getOthers(List.of(paused)).getLast().wallOffsetMillis = HOUR_MILLIS;
        paused.isPaused = true;
        cluster.runUntil(() -> cluster.getLeader() != null);

        assertThat(cluster.runUntil(() -> cluster.propose(cluster.getLeader()) != Raft.REFUSED))
                .isBetween(180L, 220L);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "20, false", "20, true", "500, false", "500, true"})
    void leaderClockThatJumpsRepeatedlyDelaysNoCommandByFiftyMillis(int intervalMillis, boolean isFollowerDown) {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        if (isFollowerDown) {
            cluster.kill(cluster.getOthers(List.of(leader)).getFirst());
        }
        cluster.run(1_000);

        long acceptedMillis = cluster.nowMillis;
        for (int elapsedMillis = 0; elapsedMillis < 20_000; elapsedMillis++) {
            leader.wallOffsetMillis += elapsedMillis % intervalMillis == 0 ? 2_000 : 0;
            cluster.step();
            if (cluster.getLeader() != null && cluster.propose(cluster.getLeader()) != Raft.REFUSED) {
                acceptedMillis = cluster.nowMillis;
            }
            assertThat(cluster.nowMillis - acceptedMillis).isLessThan(50);
        }

        assertThat(cluster.history.getElectionCount()).isEqualTo(intervalMillis == 1 ? 2 : 1);
        assertThat(getErrorMillis(cluster)).isBetween(-250L, 250L);
    }

    @Test
    void fastFollowerThatStopsBeforeItConfirmsAJumpDoesNotStopCommands() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica fast = cluster.getOthers(List.of(leader)).getFirst();
        leader.wallOffsetMillis = HOUR_MILLIS;
        fast.wallOffsetMillis = HOUR_MILLIS;
        cluster.run(2);
        cluster.kill(fast);

        assertThat(cluster.runUntil(() -> cluster.propose(leader) != Raft.REFUSED))
                .isLessThan(600);
    }

    @ParameterizedTest
    @CsvSource({"0", "1", "-1"})
    void newLeaderDoesNotWaitForAKilledReplica(int offsetHours) {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        cluster.getOthers(List.of(leader)).getLast().wallOffsetMillis = offsetHours * HOUR_MILLIS;
        cluster.kill(leader);
        cluster.runUntil(() -> cluster.getLeader() != null);

        assertThat(cluster.runUntil(() -> cluster.propose(cluster.getLeader()) != Raft.REFUSED))
                .isZero();
    }

    @Test
    @ExpectedToFail("no clock of the leader shows the suspension, so only a round before every command could detect it")
    void firstCommandAfterASuspensionThatStopsTheLeadersWallClockHasTheCurrentTime() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        cluster.nowMillis += 90_000;
        cluster.replicas.forEach(replica -> replica.monotonicOffsetMillis -= 90_000);
        leader.wallOffsetMillis = -90_000;

        assertFirstCommandHasTheCurrentTime(cluster, leader);
    }

    /** Kills the largest minority of followers. Returns the other replicas, the leader first. */
    private static List<TestReplica> reduceToBareMajority(TestCluster cluster) {
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        followers.subList(0, followers.size() / 2).forEach(cluster::kill);
        return Stream.concat(Stream.of(leader), followers.stream().filter(TestReplica::isRunning))
                .toList();
    }

    private static void assertRefusal(TestCluster cluster) {
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> running =
                cluster.replicas.stream().filter(TestReplica::isRunning).toList();
        running.forEach(TestReplica::requestRead);
        for (int elapsedMillis = 0; elapsedMillis < 12_000; elapsedMillis++) {
            cluster.step();
            assertThat(cluster.propose(leader)).isEqualTo(Raft.REFUSED);
        }
        for (TestReplica replica : running) {
            assertThat(replica.raft.isClockUnsynchronized()).isTrue();
            assertThat(replica.readResults.values()).containsOnly(TestReplica.READ_FAILED);
        }
    }

    private static void assertRefusalUntilAllReplicasRun(TestCluster cluster) {
        assertRefusal(cluster);
        cluster.replicas.stream().filter(replica -> !replica.isRunning()).forEach(cluster::restart);
        assertFirstCommandHasTheCurrentTime(cluster, cluster.getLeader());
        cluster.run(100);
        assertThat(cluster.replicas).noneMatch(replica -> replica.raft.isClockUnsynchronized());
    }

    /** Beside a wrong clock, a new leader first waits for the clocks of the missing replicas. */
    private static void commitFirstCommand(TestCluster cluster, TestReplica leader) {
        assertThat(cluster.runUntil(() -> cluster.propose(leader) != Raft.REFUSED))
                .isLessThanOrEqualTo(220);
        cluster.commit(leader);
    }

    /** Proposes in every step, and resumes the paused replicas after 100 ms. */
    private static void assertFirstCommandHasTheCurrentTime(TestCluster cluster, TestReplica leader) {
        long resumeMillis = cluster.nowMillis + 100;
        long index = Raft.REFUSED;
        while (index == Raft.REFUSED) {
            assertThat(cluster.nowMillis).isLessThan(resumeMillis + 100);
            cluster.replicas.forEach(replica -> replica.isPaused &= cluster.nowMillis < resumeMillis);
            cluster.step();
            index = cluster.propose(leader);
        }
        long proposalMillis = TestCluster.START_WALL_MILLIS + cluster.nowMillis;
        cluster.commit(leader);
        assertThat(cluster.history.getEntry(index).logTime() - proposalMillis).isBetween(-50L, 0L);
    }

    /** Returns a cluster that was down for 50 s, and of which only a majority has returned. */
    private static TestCluster restartBareMajority(int replicaCount, int wrongIndex, long offsetMillis) {
        TestCluster cluster = new TestCluster(replicaCount);
        cluster.commit(cluster.waitUntilStable());
        cluster.replicas.forEach(cluster::kill);
        cluster.run(50_000);
        cluster.replicas.get(wrongIndex).wallOffsetMillis = offsetMillis;
        cluster.replicas.subList(0, replicaCount / 2 + 1).forEach(cluster::restart);
        return cluster;
    }

    /** Returns three replicas that were down for 13 s, after their first command. */
    private static TestCluster restartWithSlowClockAndDisk(int syncMillis) {
        TestCluster cluster = new TestCluster(3);
        cluster.commit(cluster.waitUntilStable());
        cluster.replicas.forEach(cluster::kill);
        cluster.run(13_000);
        cluster.replicas.get(1).wallOffsetMillis = -30_000;
        cluster.replicas.get(2).minSyncMillis = syncMillis;
        cluster.replicas.forEach(cluster::restart);
        long deadlineMillis = cluster.nowMillis + Math.max(20_000, 10L * syncMillis);
        while (cluster.getLeader() == null || cluster.propose(cluster.getLeader()) == Raft.REFUSED) {
            assertThat(cluster.nowMillis).isLessThan(deadlineMillis);
            cluster.step();
        }
        cluster.commit(cluster.getLeader());
        return cluster;
    }

    /** A time daemon slews the monotonic clock together with the wall clock, here by 10%. */
    private static void runWithSlewedClocks(
            TestCluster cluster, List<TestReplica> replicas, int direction, int durationMillis) {
        for (int step = 0; step < durationMillis / 10; step++) {
            cluster.run(10);
            for (TestReplica replica : replicas) {
                replica.wallOffsetMillis += direction;
                replica.monotonicOffsetMillis += direction;
            }
        }
    }

    private static long getLogTime(TestCluster cluster) {
        return cluster.history.getEntry(cluster.history.getCommitIndex()).logTime();
    }

    private static long getErrorMillis(TestCluster cluster) {
        return getLogTime(cluster) - (TestCluster.START_WALL_MILLIS + cluster.nowMillis);
    }
}
