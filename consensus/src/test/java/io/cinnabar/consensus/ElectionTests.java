package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.consensus.RaftMessage.AppendResponse;
import io.cinnabar.consensus.TestCluster.Packet;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated, so the bounds are exact properties of the protocol. */
class ElectionTests {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5, 7})
    void newClusterElectsOneLeader(int replicaCount) {
        TestCluster cluster = new TestCluster(replicaCount);

        cluster.commit(cluster.waitUntilStable());

        assertThat(cluster.nowMillis).isLessThan(200);
        assertThat(cluster.history.getElectionCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({
        "3, 1, true, 100",
        "5, 1, true, 100",
        "7, 1, true, 100",
        "5, 25, true, 300",
        "5, 1, false, 600",
        "5, 25, false, 800"
    })
    void failoverTakesOneElection(int replicaCount, int delayMillis, boolean isDisconnected, int maxFailoverMillis) {
        for (int seed = 0; seed < 50; seed++) {
            TestCluster cluster = new TestCluster(replicaCount, seed, RaftSettings.DEFAULT);
            cluster.delayMillis = delayMillis;
            cluster.jitterMillis = 2;
            cluster.replicas.forEach(replica -> replica.syncMillis = 5);
            TestReplica leader = cluster.waitUntilStable();
            for (int count = 0; count < 1_000 + seed; count++) {
                cluster.propose(leader);
                cluster.step();
            }
            long term = leader.raft.getTerm();

            if (isDisconnected) {
                cluster.kill(leader);
            } else {
                leader.losePower();
            }
            long failoverMillis = cluster.runUntil(() ->
                    cluster.history.getEntry(cluster.history.getCommitIndex()).term() > term);

            assertThat(failoverMillis).as("seed=%d", seed).isLessThan(maxFailoverMillis);
            assertThat(cluster.getLeader().raft.getTerm()).isEqualTo(term + 1);
        }
    }

    @Test
    void votersThatSeeTheDisconnectLaterDoNotDelayTheElection() {
        TestCluster cluster = new TestCluster(5);
        TestReplica leader = cluster.waitUntilStable();
        cluster.run(1_000);
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        long term = leader.raft.getTerm();

        leader.losePower();
        cluster.run(5);
        followers.getFirst().raft.onPeerDisconnected(leader.id);
        cluster.run(5);
        followers.stream().skip(1).forEach(follower -> follower.raft.onPeerDisconnected(leader.id));

        assertThat(cluster.runUntil(() -> followers.getFirst().raft.getTerm() > term))
                .isLessThan(5);
    }

    @Test
    void brokenLinksPausesAndRestartsOfFollowersCauseNoElection() {
        TestCluster cluster = new TestCluster(5);
        cluster.delayMillis = 25;
        TestReplica leader = cluster.waitUntilStable();
        long term = leader.raft.getTerm();

        for (TestReplica follower : cluster.getOthers(List.of(leader))) {
            follower.raft.onPeerDisconnected(leader.id);
            cluster.block(leader, follower);
            cluster.run(3_000);
            cluster.heal();
            cluster.restart(follower);
            cluster.run(1_000);
        }
        cluster.replicas.forEach(replica -> replica.isPaused = true);
        cluster.run(5_000);
        cluster.replicas.forEach(replica -> replica.isPaused = false);
        cluster.run(2_000);

        assertThat(cluster.waitUntilStable().raft.getTerm()).isEqualTo(term);
    }

    @Test
    void leaderThatHearsNoQuorumIsReplaced() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();

        cluster.getOthers(List.of(leader)).forEach(follower -> cluster.block(follower, leader));
        cluster.runUntil(() -> cluster.getLeader() != null && cluster.getLeader() != leader);

        cluster.commit(cluster.getLeader());
    }

    @Test
    void leaderWhoseResponsesArriveEverLaterIsReplaced() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        cluster.hold(packet -> packet.to() == leader.id);
        cluster.run(100);

        // Rounds start every 50 ms, and the link delivers one every 100 ms.
        for (long round = 0; round < 100; round++) {
            if (cluster.isHeld(createRoundFilter(round))) {
                cluster.deliverHeld(createRoundFilter(round));
                cluster.run(100);
            }
        }

        assertThat(cluster.getLeader()).isNotSameAs(leader);
        cluster.commit(cluster.getLeader());
    }

    private static Predicate<Packet> createRoundFilter(long round) {
        return packet -> packet.message() instanceof AppendResponse response && response.round() == round;
    }

    @Test
    void electionFinishesOnDisksSlowerThanTheElectionTimeout() {
        TestCluster cluster = new TestCluster(5);
        TestReplica leader = cluster.waitUntilStable();
        cluster.replicas.forEach(replica -> replica.syncMillis = 1_000);

        cluster.kill(leader);

        cluster.commit(cluster.waitUntilStable());
    }

    @Test
    void leaderWhoseDiskStallsTransfersLeadership() {
        TestCluster cluster = new TestCluster(3, 1, RaftSettings.DEFAULT.withMemoryScale(1_000));
        TestReplica leader = cluster.waitUntilStable();
        leader.syncMillis = Integer.MAX_VALUE;

        cluster.runUntil(() -> cluster.propose(leader) == Raft.REFUSED);
        cluster.runUntil(() -> cluster.getLeader() != null && cluster.getLeader() != leader);

        cluster.commit(cluster.getLeader());
    }

    @Test
    void idleLeaderWhoseDiskStallsTransfersLeadership() {
        TestCluster cluster = new TestCluster(3, 1, RaftSettings.DEFAULT);
        TestReplica leader = cluster.waitUntilStable();
        leader.syncMillis = Integer.MAX_VALUE;

        assertThat(cluster.runUntil(() -> cluster.getLeader() != null && cluster.getLeader() != leader))
                .isLessThan(4L * RaftSettings.DEFAULT.electionTimeoutMillis());

        cluster.commit(cluster.getLeader());
    }

    /** Only replicas that answered the pre-vote count, and the old leader answers first but cannot sync its vote. */
    @Test
    void transferFromAStalledDiskTakesOneTermIfTheOtherFollowerAnswersLater() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica target = cluster.getOthers(List.of(leader)).getFirst();
        TestReplica voter = cluster.getOthers(List.of(leader)).getLast();
        long term = leader.raft.getTerm();
        leader.syncMillis = Integer.MAX_VALUE;
        cluster.hold(packet -> packet.from() == voter.id && packet.message() instanceof RaftMessage.VoteResponse);

        assertThat(leader.raft.transferLeadership(target.id)).isTrue();
        cluster.runUntil(() -> cluster.isHeld(_ -> true));
        cluster.run(2);
        cluster.hold(_ -> false);
        cluster.deliverHeld(_ -> true);

        assertThat(cluster.runUntil(() -> cluster.getLeader() != null)).isLessThan(30);
        assertThat(target.raft.getTerm()).isEqualTo(term + 1);
    }

    @Test
    void transferMovesLeadershipWithoutLosingEntries() {
        TestCluster cluster = new TestCluster(5);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica target = cluster.getOthers(List.of(leader)).getLast();
        long term = leader.raft.getTerm();
        long index = cluster.propose(leader);

        assertThat(leader.raft.transferLeadership(target.id)).isTrue();
        assertThat(cluster.propose(leader)).isEqualTo(Raft.REFUSED);

        assertThat(cluster.runUntil(() -> cluster.getLeader() == target)).isLessThan(30);
        assertThat(cluster.history.getEntry(index).term()).isEqualTo(term);
    }

    @Test
    void transferToAFailedTargetIsAbandoned() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica target = cluster.getOthers(List.of(leader)).getLast();
        cluster.propose(leader);
        cluster.kill(target);

        assertThat(leader.raft.transferLeadership(target.id)).isTrue();
        cluster.run(cluster.settings.electionTimeoutMillis() + 100);

        cluster.commit(leader);
        assertThat(leader.raft.transferLeadership(target.id)).isFalse();
    }

    @Test
    void replicaThatIsCatchingUpVotesButDoesNotCampaign() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        followers.getFirst().isCatchingUp = true;
        cluster.step();

        cluster.kill(leader);
        cluster.runUntil(() -> cluster.getLeader() != null);

        assertThat(cluster.getLeader()).isSameAs(followers.getLast());
    }
}
