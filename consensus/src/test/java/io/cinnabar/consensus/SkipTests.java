package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.consensus.RaftMessage.AppendRequest;
import io.cinnabar.consensus.RestartTests.DiskFault;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Five replicas that may skip but never pull, and whose gaps stay open until a test closes them. */
class SkipTests {
    private static final RaftSettings SMALL_TAIL = RaftSettings.DEFAULT.withMemoryScale(400);

    private final TestCluster cluster = new TestCluster(5, 1, SMALL_TAIL);
    private final TestReplica leader = cluster.waitUntilStable();
    private final List<TestReplica> followers = cluster.getOthers(List.of(leader));
    private final TestReplica first = followers.get(0);
    private final TestReplica second = followers.get(1);
    private final TestReplica third = followers.get(2);
    private final TestReplica fourth = followers.get(3);

    SkipTests() {
        for (TestReplica replica : cluster.replicas) {
            replica.isSkipEnabled = true;
            replica.isPullEnabled = false;
        }
    }

    @Test
    void replicaWithAGapCompletesAMajorityAndIsConfirmedOnlyOnceTheGapCloses() {
        createGap(first);
        cluster.kill(second);
        cluster.kill(third);

        long index = cluster.commit(leader);
        long readId = fourth.requestRead();
        cluster.run(1_000);
        assertThat(fourth.readResults.get(readId)).isGreaterThanOrEqualTo(index);
        assertThat(first.raft.getVotingState()).isEqualTo(VotingState.UNCONFIRMED);
        assertThat(leader.raft.getFollowerStatuses().getFirst().hasGap()).isTrue();

        first.raft.onCheckpointSynced(first.raft.getGapIndex() - 1);
        assertThat(first.raft.hasGap()).isTrue();
        cluster.installSnapshot(first, leader);
        cluster.run(10);
        assertThat(first.isConfirmed()).isTrue();
        assertThat(leader.raft.getFollowerStatuses().getFirst().hasGap()).isFalse();
    }

    @Test
    void skipPointStandsStillWhileTheMajorityNeedsAReplicaWithAGap() {
        createGap(first);
        cluster.kill(second);
        cluster.kill(third);
        cluster.run(10);
        SkipPoint point = leader.raft.getSkipPoint();

        commitBeyondTail(leader);
        assertThat(leader.raft.getSkipPoint()).isEqualTo(point);

        cluster.installSnapshot(first, leader);
        long index = cluster.commit(leader);
        assertThat(leader.raft.getSkipPoint().index()).isGreaterThanOrEqualTo(index);
    }

    @Test
    void secondSkipMovesTheGap() {
        long firstGapIndex = createGap(first);

        assertThat(createGap(first)).isGreaterThan(firstGapIndex);
    }

    @Test
    void leaderKeepsItsTailForAFollowerThatIsAboutToSkip() {
        cluster.kill(first);
        commitBeyondTail(leader);
        first.isSkipDelayed = true;
        cluster.restart(first);
        cluster.runUntil(() -> first.raft.canSkip());
        cluster.run(2 * SMALL_TAIL.heartbeatMillis());
        long firstCachedIndex = leader.raft.getFirstCachedIndex();

        for (int count = 0; count < 5; count++) {
            cluster.commit(leader);
        }

        assertThat(leader.raft.getFirstCachedIndex()).isEqualTo(firstCachedIndex);
    }

    @Test
    void followerWithinTheLeadersTailDoesNotSkip() {
        cluster.kill(first);
        cluster.commit(leader);
        cluster.restart(first);

        cluster.runUntil(first::isConfirmed);
        assertThat(first.disk.hasGap()).isFalse();
    }

    @ParameterizedTest
    @EnumSource
    void replicaThatLostDataCountsOnlyOnceItsGapCloses(DiskFault fault) {
        TestDisk oldImage = first.disk.createImage();
        cluster.run(500);
        cluster.kill(first);
        commitBeyondTail(leader);
        cluster.restart(first, fault.createDisk(oldImage));
        cluster.run(1_000);
        assertThat(first.raft.getVotingState()).isEqualTo(VotingState.STALE);
        assertThat(first.raft.hasGap()).isTrue();

        List.of(second, third).forEach(cluster::kill);
        long index = cluster.propose(leader);
        cluster.run(300);
        assertThat(first.raft.getSyncedIndex()).isGreaterThanOrEqualTo(index);
        assertThat(leader.raft.getCommitIndex()).isLessThan(index);

        cluster.installSnapshot(first, leader);
        cluster.runUntil(() -> leader.raft.getCommitIndex() >= index);
    }

    @Test
    void copyThatNoPeerContradictsDoesNotSkip() {
        cluster.kill(first);
        commitBeyondTail(leader);

        cluster.restart(first, first.disk.createCopy());
        cluster.run(1_000);

        assertThat(first.raft.getVotingState()).isEqualTo(VotingState.UNCONFIRMED_COPY);
        assertThat(first.raft.hasGap()).isFalse();
    }

    @Test
    void powerLossAtEveryStepOfASkipLosesNoAcknowledgedEntry() {
        first.syncMillis = 8;
        boolean wasSkipPending = false;
        for (int delayMillis = 0; delayMillis < 40; delayMillis++) {
            cluster.kill(first);
            commitBeyondTail(leader);
            cluster.restart(first);
            cluster.run(delayMillis);
            wasSkipPending |= first.raft.isSkipPending();
            long matchIndex = leader.raft.getFollowerStatuses().getFirst().matchIndex();

            cluster.restart(first);

            assertThat(first.raft.getLastIndex()).isGreaterThanOrEqualTo(matchIndex);
        }
        assertThat(wasSkipPending).isTrue();
        assertThat(first.raft.hasGap()).isTrue();
    }

    @Test
    void storedCommitIndexCoversASkipOnlyOnceItIsDurable() {
        cluster.kill(first);
        commitBeyondTail(leader);
        first.minSyncMillis = 20;
        cluster.restart(first);
        cluster.runUntil(first.raft::isSkipPending);

        while (first.raft.isSkipPending()) {
            assertThat(first.raft.getStoredCommitIndex()).isLessThanOrEqualTo(first.disk.getLastIndex());
            cluster.step();
        }

        assertThat(first.raft.getStoredCommitIndex()).isGreaterThanOrEqualTo(first.raft.getGapIndex());
    }

    @Test
    void leaderWithAGapCommitsButSetsNoSkipPointAndIsConfirmedOnceTheGapCloses() {
        createGap(first);
        assertThat(leader.raft.transferLeadership(first.id)).isTrue();
        cluster.runUntil(() -> cluster.getLeader() == first);
        cluster.kill(second);
        cluster.kill(third);
        cluster.run(10);

        long index = cluster.commit(first);
        assertThat(first.raft.getSkipPoint().index()).isLessThan(index);
        assertThat(first.raft.getVotingState()).isEqualTo(VotingState.UNCONFIRMED);

        cluster.installSnapshot(first, leader);
        cluster.run(10);
        assertThat(first.isConfirmed()).isTrue();
        assertThat(first.raft.getRole()).isEqualTo(Role.LEADER);
    }

    @Test
    void electionDoesNotConfirmACopyWithAGap() {
        createGap(first);
        cluster.restart(first, first.disk.createCopy());
        cluster.run(100);

        assertThat(leader.raft.transferLeadership(first.id)).isTrue();
        cluster.runUntil(() -> cluster.getLeader() == first);
        cluster.commit(first);

        assertThat(first.raft.getVotingState()).isEqualTo(VotingState.UNCONFIRMED_COPY);
    }

    /** Only the two replicas with gaps hold the last entry, and the third has not heard of a skip point. */
    @Test
    void twoGapsAndOneCompleteCopyRecoverFromAPowerLoss() {
        createGap(first);
        createGap(second);
        cluster.kill(third);
        cluster.kill(fourth);
        long index = cluster.commit(leader);
        cluster.replicas.forEach(cluster::kill);
        cluster.run(10);

        List.of(first, second, third).forEach(cluster::restart);
        third.isPullEnabled = true;
        cluster.gapCloseRate = 0.001;
        cluster.commit(cluster.waitUntilStable());

        assertThat(cluster.history.leaderWithGapCount).isPositive();
        assertThat(third.appliedIndex).isGreaterThanOrEqualTo(index);
    }

    @Test
    void restartedLeaderOffersTheEndOfItsOwnGap() {
        cluster.kill(second);
        long gapIndex = createGap(first);
        cluster.kill(third);
        cluster.commit(leader);
        cluster.replicas.forEach(cluster::kill);
        cluster.run(10);

        List.of(first, second, third).forEach(cluster::restart);
        cluster.runUntil(() -> second.disk.hasGap());

        assertThat(cluster.getLeader()).isEqualTo(first);
        assertThat(second.raft.getGapIndex()).isEqualTo(gapIndex);
    }

    /** The follower holds the point at index 2, and a conflicting entry above it. */
    @ParameterizedTest
    @ValueSource(longs = {2, 3})
    void followerThatHoldsThePointCommitsThroughItAndDiscardsNothing(long leaderBaseIndex) {
        TestReplica replica = new TestCluster(5).replicas.getFirst();
        Raft raft = replica.raft;
        List<LogEntry> entries = List.of(createEntry(1), createEntry(2), createEntry(3));
        raft.receive(2, new AppendRequest(1, 1, 0, 0, 0, 0, 0, 0, SkipPoint.NONE, entries));

        raft.receive(3, new AppendRequest(2, 1, 3, 2, 0, leaderBaseIndex, 0, 0, new SkipPoint(2, 1, 0), List.of()));

        assertThat(raft.getCommitIndex()).isEqualTo(2);
        assertThat(raft.isBehindLeaderTail()).isEqualTo(leaderBaseIndex > 2);
        assertThat(raft.trySkip()).isFalse();
        assertThat(raft.getLastIndex()).isEqualTo(3);
    }

    @Test
    void entryOfAnEarlierTermBecomesNoSkipPointByCounting() {
        cluster.isolate(List.of(leader));
        long index = cluster.propose(leader);
        cluster.run(10);
        cluster.heal();
        cluster.hold(packet -> packet.message() instanceof AppendRequest);
        List.of(third, fourth).forEach(cluster::kill);
        cluster.restart(leader);
        cluster.runUntil(() -> cluster.getLeader() == leader);

        for (TestReplica follower : followers) {
            leader.raft.receive(
                    follower.id,
                    new RaftMessage.AppendResponse(
                            leader.raft.getTerm(), 1, 1, index, -1, VotingState.CONFIRMED, false, false, 0));
        }
        leader.raft.flush();

        assertThat(leader.raft.getSkipPoint().index()).isLessThan(index);
    }

    /** It may be the lost copy of entries that it has received again, but not synced. */
    @Test
    void leaderIsConfirmedOnlyOnceTheLogThatElectedItIsSynced() {
        cluster.restart(first);
        first.isLogStalled = true;
        cluster.propose(leader);
        cluster.run(20);
        cluster.kill(leader);

        cluster.runUntil(() -> cluster.getLeader() == first);
        assertThat(first.raft.getVotingState()).isEqualTo(VotingState.UNCONFIRMED);

        first.isLogStalled = false;
        cluster.run(10);
        assertThat(first.isConfirmed()).isTrue();
    }

    @Test
    void replicaThatAwaitsARepairDoesNotSkipAndTheRepairRemovesItsGap() {
        long gapIndex = createGap(first);
        first.raft.markDamaged();
        cluster.run(100);
        cluster.kill(first);
        commitBeyondTail(leader);
        cluster.restart(first);
        cluster.run(300);
        assertThat(first.raft.getGapIndex()).isEqualTo(gapIndex);
        assertThat(first.raft.getVotingState()).isEqualTo(VotingState.STALE);

        cluster.installSnapshot(first, leader);
        cluster.runUntil(first::isConfirmed);

        assertThat(first.disk.hasGap()).isFalse();
    }

    /** Returns the index at which the gap ends. */
    private long createGap(TestReplica replica) {
        cluster.kill(replica);
        commitBeyondTail(leader);
        cluster.restart(replica);
        cluster.run(300);
        assertThat(replica.disk.hasGap()).isTrue();
        assertThat(replica.raft.isBehindLeaderTail()).isFalse();
        return replica.raft.getGapIndex();
    }

    private void commitBeyondTail(TestReplica currentLeader) {
        for (int count = 0; count < 50; count++) {
            cluster.commit(currentLeader);
        }
    }

    private static LogEntry createEntry(long index) {
        return new LogEntry(index, 1, 0, EntryType.TIME, new byte[0]);
    }
}
