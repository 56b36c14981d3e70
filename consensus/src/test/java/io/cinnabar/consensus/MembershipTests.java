package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.consensus.RaftMessage.CounterUpdate;
import io.cinnabar.consensus.RaftMessage.PromotionConsent;
import io.cinnabar.protocol.admin.MembershipStatus.Phase;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MembershipTests {
    private static final int SEED_COUNT = Integer.getInteger("cinnabar.membershipSeedCount", 12);

    private TestCluster cluster;
    private TestReplica leader;

    @Test
    void clusterGrowsAndShrinks() {
        startCluster(3);
        for (ReplicaSet voters :
                List.of(ReplicaSet.createRange(5), ReplicaSet.createRange(7), ReplicaSet.of(3, 4, 5, 6, 7))) {
            while (cluster.replicas.size() < voters.getHighestId()) {
                cluster.addReplica();
            }
            changeVoters(voters);
            cluster.commit(leader);
        }

        assertThat(leader.raft.getMembership().getRemovedIds()).isEqualTo(ReplicaSet.of(1, 2));
        List.of(1, 2, 3, 4).forEach(id -> cluster.kill(getReplica(id)));
        cluster.commit(cluster.waitUntilStable());
    }

    @Test
    void allVotersAreReplacedInOneChange() {
        startCluster(3);
        long index = cluster.commit(leader);

        changeVoters(ReplicaSet.of(cluster.addReplica().id, cluster.addReplica().id, cluster.addReplica().id));
        List.of(1, 2, 3).forEach(id -> cluster.kill(getReplica(id)));

        assertThat(leader.id).isGreaterThan(3);
        assertThat(cluster.commit(leader)).isGreaterThan(index);
    }

    @Test
    void forcedEmptyDisksFormNoQuorumOfTheFormerVoters() {
        startCluster(3);
        cluster.addReplica();
        TestReplica survivor = cluster.addReplica();
        changeVoters(ReplicaSet.createRange(5));
        long index = cluster.commit(leader);
        cluster.run(500);
        cluster.replicas.forEach(cluster::kill);

        for (TestReplica replica : List.of(getReplica(1), getReplica(2))) {
            cluster.restart(replica, cluster.forceVoting(replica, new TestDisk()));
        }
        cluster.restart(getReplica(3), new TestDisk());
        cluster.run(5_000);
        assertThat(cluster.getLeader()).isNull();

        cluster.restart(survivor);
        assertThat(cluster.waitUntilStable()).isSameAs(survivor);
        assertThat(cluster.commit(survivor)).isGreaterThan(index);
    }

    @Test
    void learnersCountInNoQuorum() {
        startCluster(3);
        cluster.addReplica();
        cluster.addReplica().raft.setFitToVote(false);
        leader.raft.requestVoters(ReplicaSet.createRange(5));
        cluster.run(2_000);
        assertThat(leader.raft.describeMembershipWait()).contains("[5]");

        cluster.kill(getReplica(2));
        cluster.kill(getReplica(3));
        long index = cluster.propose(leader);
        cluster.run(3_000);

        assertThat(cluster.history.getCommitIndex()).isLessThan(index);
        assertThat(cluster.getLeader()).isNull();
    }

    @Test
    void deadVoterIsReplaced() {
        startCluster(3);
        cluster.kill(getReplica(3));

        changeVoters(ReplicaSet.of(1, 2, cluster.addReplica().id));
        cluster.kill(getReplica(2));

        cluster.commit(leader);
    }

    @Test
    void changeWaitsUntilTheNewVotersHaveWitnessedEachOther() {
        startCluster(3);
        cluster.hold(packet -> packet.message() instanceof CounterUpdate && packet.from() == 2 && packet.to() == 4);
        leader.raft.requestVoters(ReplicaSet.of(1, 2, cluster.addReplica().id));
        cluster.run(3_000);
        assertThat(getPhase(leader)).isEqualTo(Phase.LEARNING);

        cluster.hold(_ -> false);

        waitUntilSettled(ReplicaSet.of(1, 2, 4));
    }

    @Test
    void changeWaitsWhileMostNewClocksAreAhead() {
        startCluster(3);
        cluster.addReplica().wallOffsetMillis = 3_600_000;
        cluster.addReplica().wallOffsetMillis = 3_600_000;
        leader.raft.requestVoters(ReplicaSet.of(1, 4, 5));
        cluster.run(3_000);
        assertThat(leader.raft.describeMembershipWait()).contains("wall clocks");

        getReplica(4).wallOffsetMillis = 0;
        waitUntilSettled(ReplicaSet.of(1, 4, 5));

        assertThat(cluster.history.getEntry(cluster.commit(leader)).logTime())
                .isLessThan(TestCluster.START_WALL_MILLIS + cluster.nowMillis + 1_000);
    }

    @Test
    void oldVotersStayUntilAMajorityOfTheNewOnesHasNoGap() {
        startCluster(5);
        cluster.replicas.forEach(replica -> replica.isSkipEnabled = true);
        cluster.replicas.forEach(replica -> replica.isPullEnabled = false);
        ReplicaSet voters = ReplicaSet.of(1, 2, 3);
        cluster.hold(packet -> packet.message() instanceof PromotionConsent);
        leader.raft.requestVoters(voters);
        cluster.run(500);
        List<TestReplica> skipping = List.of(getReplica(2), getReplica(3));
        skipping.forEach(cluster::kill);
        for (int count = 0; count < 50; count++) {
            cluster.commit(leader);
        }
        skipping.forEach(cluster::restart);
        cluster.run(300);
        assertThat(skipping).allMatch(replica -> replica.raft.hasGap());

        cluster.deliverHeld(_ -> true);
        cluster.hold(_ -> false);
        cluster.run(3_000);
        cluster.commit(leader);
        assertThat(getPhase(leader)).isEqualTo(Phase.JOINT);

        cluster.installSnapshot(getReplica(2), leader);
        waitUntilSettled(voters);
    }

    @Test
    void oldVotersStayUntilAMajorityOfTheNewOnesIsCompleteAgain() {
        startCluster(3);
        ReplicaSet voters = ReplicaSet.of(1, cluster.addReplica().id, cluster.addReplica().id);
        leader.raft.requestVoters(voters);
        cluster.runUntil(() -> getPhase(leader) == Phase.JOINT);
        List.of(4, 5).forEach(id -> getReplica(id).raft.setFitToVote(false));
        cluster.run(2_000);
        assertThat(getPhase(leader)).isEqualTo(Phase.JOINT);

        getReplica(4).raft.setFitToVote(true);

        waitUntilSettled(voters);
    }

    @Test
    void cancelledChangeRemovesItsLearners() {
        startCluster(3);
        leader.raft.requestVoters(ReplicaSet.createRange(5));
        cluster.addReplica();
        cluster.addReplica().raft.setFitToVote(false);
        cluster.run(500);

        changeVoters(ReplicaSet.createRange(3));

        assertThat(leader.raft.getMembership().getRemovedIds()).isEqualTo(ReplicaSet.of(4, 5));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> leader.raft.requestVoters(ReplicaSet.of(1, 2, 4)))
                .withMessageContaining("no id is used twice");
    }

    @Test
    void laterLeaderSupersedesARequestThatNoQuorumStored() {
        startCluster(3);
        cluster.addReplica();
        cluster.isolate(List.of(leader));
        TestReplica deposed = leader;
        deposed.raft.requestVoters(ReplicaSet.of(1, 2, 4));
        cluster.runUntil(() -> cluster.getLeader() != null && cluster.getLeader() != deposed);
        cluster.run(2_000);

        cluster.heal();
        cluster.run(1_000);

        assertThat(deposed.raft.getMembership())
                .isEqualTo(cluster.getLeader().raft.getMembership());
        assertThat(deposed.raft.getMembership().getMembers()).isEqualTo(ReplicaSet.createRange(3));
        assertThat(deposed.raft.getMembership().getRemovedIds().isEmpty()).isTrue();
    }

    @Test
    void imageFromBeforeAChangeAndARemovedVoterElectNoLeaderBesideANewVoter() {
        startCluster(3);
        TestDisk image = getReplica(2).disk.createImage();
        cluster.run(1_000);
        cluster.kill(getReplica(3));
        changeVoters(ReplicaSet.of(1, 2, cluster.addReplica().id));
        cluster.kill(leader);

        cluster.restart(getReplica(2), image);
        cluster.run(100);
        cluster.restart(getReplica(3));
        cluster.run(5_000);

        assertThat(getReplica(2).raft.getVotingState()).isEqualTo(VotingState.STALE);
        assertThat(getReplica(3).raft.getMembership().getRemovedIds().contains(3))
                .isTrue();
        assertThat(cluster.getLeader()).isNull();
    }

    @Test
    @ExpectedToFail(value = "the two cannot be told from an intact majority", withExceptions = AssertionError.class)
    void imageFromBeforeAChangeAndARemovedVoterElectNoLeaderAlone() {
        startCluster(3);
        TestReplica added = cluster.addReplica();
        cluster.isolate(List.of(getReplica(3)));
        cluster.run(1_000);
        TestDisk image = getReplica(2).disk.createImage();
        changeVoters(ReplicaSet.of(1, 2, added.id));
        List.of(leader, added).forEach(cluster::kill);
        cluster.run(1_000);

        cluster.restart(getReplica(2), image);
        cluster.heal();
        cluster.run(5_000);

        assertThat(cluster.getLeader()).isNull();
    }

    @Test
    void messageOfAReplicaWithAnotherFormattedCountIsRefused() {
        startCluster(3);

        assertThat(leader.raft.observeMembership(leader.id % 3 + 1, Membership.createInitial(5)))
                .isFalse();
        assertThat(leader.raft.observeMembership(leader.id % 3 + 1, Membership.createInitial(3)))
                .isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void changesAmidRandomFaultsAreSafeAndEnd(RandomFaultRun.Profile profile) {
        long changeCount = LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .map(seed -> runSeed(profile, seed))
                .sum();

        assertThat(changeCount).isGreaterThanOrEqualTo(SEED_COUNT);
    }

    private static int runSeed(RandomFaultRun.Profile profile, long seed) {
        try {
            return new RandomFaultRun(profile, seed % 2 == 0, /* hasChanges= */ true, seed)
                    .run()
                    .getLeader()
                    .raft
                    .getMembership()
                    .getChangeCount();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed=%d failed: %s".formatted(seed, e), e);
        }
    }

    private void startCluster(int replicaCount) {
        cluster = new TestCluster(replicaCount, 1, RaftSettings.DEFAULT.withMemoryScale(200));
        leader = cluster.waitUntilStable();
        assertThat(leader.id).isEqualTo(1);
    }

    private void changeVoters(ReplicaSet voters) {
        leader.raft.requestVoters(voters);
        waitUntilSettled(voters);
    }

    private void waitUntilSettled(ReplicaSet voters) {
        cluster.runUntil(() -> cluster.getLeader() != null && getPhase(cluster.getLeader()) == Phase.STABLE);
        cluster.run(100);
        leader = cluster.getLeader();
        assertThat(leader.raft.getMembership().getVoters()).isEqualTo(voters);
    }

    private TestReplica getReplica(int id) {
        return cluster.replicas.get(id - 1);
    }

    private static Phase getPhase(TestReplica replica) {
        return replica.raft.getMembership().getPhase();
    }
}
