package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A connected, intact majority commits although its disks or links are slow, or a fault beside it persists. */
class LivenessTests {
    private static final int SEED_COUNT = 10;

    /** The outsider's pre-votes interrupt those of the lowest id in the majority, which interrupt those of the others. */
    @ParameterizedTest
    @ValueSource(ints = {350, 430, 480, 600})
    void replicaThatCannotWinDoesNotInterruptEverySlowPreVote(int delayMillis) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestCluster cluster = createCluster(5, seed);
            TestReplica oldLeader = cluster.getLeader();
            TestReplica outsider = cluster.getOthers(List.of(oldLeader)).getLast();
            List<TestReplica> majority = cluster.getOthers(List.of(oldLeader, outsider));
            majority.forEach(replica -> cutLink(cluster, oldLeader, replica));
            majority.subList(1, 3).forEach(replica -> cutLink(cluster, outsider, replica));
            cluster.propose(oldLeader);
            cluster.run(20);
            cluster.hold(
                    packet -> packet.from() == oldLeader.id && packet.message() instanceof RaftMessage.AppendRequest);
            cluster.propose(oldLeader);
            cluster.delayMillis = delayMillis;

            checkStableLeader(cluster, 30_000);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 150, 6000", "3, 400, 15000", "4, 400, 20000", "3, 1000, 60000"})
    void restartedMajorityWithSlowSyncsCommits(int runningCount, int syncMillis, int timeoutMillis) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestCluster cluster = createCluster(5, seed);
            cluster.replicas.forEach(cluster::kill);
            cluster.run(10);
            List<TestReplica> running = cluster.replicas.subList(0, runningCount);
            running.subList(seed % 2, runningCount).forEach(replica -> replica.minSyncMillis = syncMillis);

            running.forEach(cluster::restart);

            checkStableLeader(cluster, timeoutMillis);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 700, 10000", "5, 700, 15000", "3, 1200, 25000", "5, 1200, 30000", "5, 2500, 90000"})
    void leaderIsReplacedAndStaysAtALongRoundTrip(int replicaCount, int roundTripMillis, int timeoutMillis) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestCluster cluster = createCluster(replicaCount, seed);
            cluster.delayMillis = roundTripMillis / 2;

            cluster.kill(cluster.getLeader());

            checkStableLeader(cluster, timeoutMillis);
        }
    }

    @Test
    void failoverIsFastAgainAfterSlowElections() {
        TestCluster cluster = createCluster(5, 1);
        cluster.delayMillis = 600;
        cluster.kill(cluster.getLeader());
        checkStableLeader(cluster, 30_000);
        cluster.delayMillis = 1;
        cluster.run(3_000);

        cluster.getLeader().losePower();

        checkStableLeader(cluster, 600);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void leaderThatCannotCommitIsReplaced(boolean isLeaderStalled, boolean isMetadataStalled) {
        TestCluster cluster = createCluster(5, 1);
        TestReplica leader = cluster.getLeader();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        followers.subList(2, 4).forEach(follower -> cutLink(cluster, leader, follower));
        cluster.run(2_000);
        cluster.commit(leader);

        TestReplica stalled = isLeaderStalled ? leader : followers.getFirst();
        stalled.isLogStalled = true;
        stalled.syncMillis = isMetadataStalled ? Integer.MAX_VALUE : 1;
        cluster.run(100);

        waitForCommitInANewTerm(cluster, 4_000);
        cluster.run(3_000);
        checkLeaderStays(cluster);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void leaderThatCannotCommitStaysIfNoOtherCould(int replicaCount) {
        TestCluster cluster = createCluster(replicaCount, 1);
        TestReplica leader = cluster.getLeader();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        cluster.kill(followers.getLast());
        followers.subList(0, replicaCount / 2).forEach(follower -> follower.isLogStalled = true);

        cluster.run(10_000);

        assertThat(cluster.getLeader()).isSameAs(leader);
        assertThat(cluster.history.getElectionCount()).isEqualTo(1);
    }

    @Test
    void bareMajorityWhoseSyncsTakeSecondsKeepsALeader() {
        TestCluster cluster = createCluster(5, 1);
        cluster.getOthers(List.of(cluster.getLeader())).subList(0, 2).forEach(cluster::kill);

        cluster.replicas.forEach(replica -> replica.minSyncMillis = 2_500);

        checkStableLeader(cluster, 120_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 150})
    void deposedLeaderThatReachesOneReplicaBlocksNoElection(int unreplicatedCount) {
        TestCluster cluster = new TestCluster(5, 1, RaftSettings.DEFAULT.withMemoryScale(8_000));
        TestReplica deposed = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(deposed));
        TestReplica restarted = followers.getFirst();
        cluster.kill(followers.getLast());
        followers.subList(1, 3).forEach(follower -> cutLink(cluster, deposed, follower));
        cluster.propose(deposed);
        cluster.run(10);
        cluster.kill(restarted);
        for (int count = 0; count < unreplicatedCount; count++) {
            assertThat(cluster.propose(deposed)).isNotEqualTo(Raft.REFUSED);
        }
        cluster.runUntil(() -> cluster.getLeader() == null);

        cluster.restart(restarted);

        checkStableLeader(cluster, 4_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 150})
    void deposedLeaderWithAConflictingLogBlocksNoElection(int conflictingCount) {
        TestCluster cluster = createCluster(5, 1);
        TestReplica firstLeader = cluster.getLeader();
        cluster.isolate(List.of(firstLeader));
        for (int count = 0; count < conflictingCount; count++) {
            cluster.propose(firstLeader);
        }
        cluster.run(10);
        cluster.kill(firstLeader);
        cluster.hold(packet -> packet.message() instanceof RaftMessage.AppendRequest);
        cluster.runUntil(() -> cluster.getLeader() != null);
        TestReplica deposed = cluster.getLeader();
        List<TestReplica> others = cluster.getOthers(List.of(firstLeader, deposed));

        cluster.heal();
        cluster.kill(others.getLast());
        others.forEach(other -> cutLink(cluster, deposed, other));
        cluster.runUntil(() -> cluster.getLeader() == null);
        cluster.hold(_ -> false);
        cluster.restart(firstLeader);

        waitForCommitInANewTerm(cluster, 30_000);
    }

    private static TestCluster createCluster(int replicaCount, long seed) {
        TestCluster cluster = new TestCluster(replicaCount, seed, RaftSettings.DEFAULT);
        cluster.jitterMillis = 2;
        cluster.replicas.forEach(replica -> replica.syncMillis = 3);
        cluster.commit(cluster.waitUntilStable());
        cluster.run(500 + cluster.random.nextInt(200));
        return cluster;
    }

    private static void cutLink(TestCluster cluster, TestReplica first, TestReplica second) {
        cluster.block(first, second);
        cluster.block(second, first);
    }

    private static void checkStableLeader(TestCluster cluster, int timeoutMillis) {
        waitForCommitInANewTerm(cluster, timeoutMillis);
        checkLeaderStays(cluster);
    }

    private static void waitForCommitInANewTerm(TestCluster cluster, int timeoutMillis) {
        long term = getCommittedTerm(cluster);
        for (int elapsed = 0; elapsed < timeoutMillis && getCommittedTerm(cluster) == term; elapsed++) {
            cluster.step();
        }
        assertThat(getCommittedTerm(cluster))
                .as("the term of the last commit after timeoutMillis=%d", timeoutMillis)
                .isGreaterThan(term);
    }

    private static void checkLeaderStays(TestCluster cluster) {
        TestReplica leader = cluster.getLeader();
        assertThat(leader).isNotNull();
        long term = leader.raft.getTerm();
        cluster.run(10_000);
        cluster.commit(leader);
        assertThat(getCommittedTerm(cluster)).isEqualTo(term);
    }

    private static long getCommittedTerm(TestCluster cluster) {
        return cluster.history.getEntry(cluster.history.getCommitIndex()).term();
    }
}
