package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.consensus.RaftMessage.AppendRequest;
import io.cinnabar.consensus.RaftMessage.AppendResponse;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationTests {
    private static final RaftSettings SMALL = RaftSettings.DEFAULT.withMemoryScale(10_000);
    private static final byte[] PAYLOAD = new byte[1_000];

    @Test
    void followersApplyOneNetworkDelayAfterTheLeaderWhoseDiskIsSlow() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        leader.syncMillis = 100_000;
        cluster.delayMillis = 5;

        long index = cluster.propose(leader);
        long leaderMillis = cluster.runUntil(() -> leader.appliedIndex >= index);
        long followerMillis =
                cluster.runUntil(() -> cluster.replicas.stream().allMatch(replica -> replica.appliedIndex >= index));

        assertThat(leaderMillis).isLessThanOrEqualTo(12);
        assertThat(followerMillis).isEqualTo(5);
        assertThat(leader.raft.getSyncedIndex()).isLessThan(index);
    }

    @Test
    void onlyTheFollowerThatAwaitsACommitGetsAMessageForIt() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        TestReplica origin = followers.getFirst();
        long index = cluster.propose(leader);
        leader.raft.expediteCommit(origin.id, index);
        leader.raft.flush();
        // The pause keeps the leader from ticking, which would tell every follower.
        leader.isPaused = true;
        List<TestCluster.Packet> responses = new ArrayList<>();
        cluster.hold(packet -> packet.to() == leader.id && responses.add(packet));
        cluster.run(10);
        cluster.hold(packet -> packet.message() instanceof AppendRequest request && request.commitIndex() == index);
        responses.forEach(packet -> leader.raft.receive(packet.from(), packet.message()));
        leader.raft.flush();

        assertThat(cluster.isHeld(packet -> packet.to() == origin.id)).isTrue();
        assertThat(cluster.isHeld(packet -> packet.to() == followers.getLast().id))
                .isFalse();
    }

    /** Raft figure 8. */
    @Test
    void entryOfAnEarlierTermIsNotCommittedByCounting() {
        TestCluster cluster = new TestCluster(3);
        TestReplica oldLeader = cluster.waitUntilStable();
        cluster.hold(packet -> packet.message() instanceof AppendResponse);
        long index = cluster.propose(oldLeader);
        cluster.run(10);
        cluster.kill(oldLeader);
        cluster.runUntil(() -> cluster.getLeader() != null);
        cluster.run(10);
        Raft raft = cluster.getLeader().raft;

        for (long matchIndex : new long[] {index, index + 1}) {
            assertThat(raft.getCommitIndex()).isLessThan(index);
            raft.receive(
                    oldLeader.id,
                    new AppendResponse(
                            raft.getTerm(),
                            1,
                            1,
                            matchIndex,
                            AppendResponse.NOT_REJECTED,
                            VotingState.CONFIRMED,
                            false,
                            false,
                            0));
            raft.flush();
        }

        assertThat(raft.getCommitIndex()).isEqualTo(index + 1);
    }

    @Test
    void syncOfAReplacedEntryDoesNotCountForItsReplacement() {
        TestReplica replica = new TestCluster(3).replicas.getFirst();
        LogTail log = new LogTail(replica.disk.createRestartState(), replica);
        for (long term = 1; term <= 2; term++) {
            log.merge(List.of(new LogEntry(1, term, 0, EntryType.TIME, PAYLOAD)));
            log.flush();
        }

        log.onSynced(1);
        assertThat(log.getSyncedIndex()).isZero();
        log.onSynced(2);
        assertThat(log.getSyncedIndex()).isEqualTo(1);
    }

    @Test
    void restartedFollowerDoesNotApplyAnUncommittedEntry() {
        TestCluster cluster = new TestCluster(5);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica follower = cluster.getOthers(List.of(leader)).getFirst();
        long term = leader.raft.getTerm();
        cluster.isolate(List.of(leader, follower));
        long index = cluster.propose(leader);
        cluster.runUntil(() -> follower.disk.getLastIndex() >= index);

        cluster.restart(follower);
        cluster.runUntil(() -> cluster.getLeader() != null && cluster.getLeader() != leader);
        long laterIndex = cluster.commit(cluster.getLeader());
        assertThat(follower.appliedIndex).isLessThan(index);
        assertThat(leader.appliedIndex).isLessThan(index);

        cluster.heal();
        cluster.runUntil(() -> follower.appliedIndex >= laterIndex && leader.appliedIndex >= laterIndex);
        assertThat(cluster.history.getEntry(index).term()).isGreaterThan(term);
    }

    @Test
    void leaderWithoutAQuorumBoundsItsPendingAndInFlightBytes() {
        TestCluster cluster = new TestCluster(3, 1, SMALL);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        followers.forEach(follower -> follower.syncMillis = 100_000);
        long firstIndex = leader.raft.getLastIndex();

        for (int count = 0; count < 100; count++) {
            leader.raft.propose(EntryType.COMMANDS, PAYLOAD);
            cluster.step();
        }

        assertThat(leader.raft.getLastIndex() - firstIndex).isBetween(18L, 20L);
        assertThat(followers.getFirst().raft.getLastIndex() - firstIndex).isBetween(9L, 11L);
    }

    @Test
    void pausedFollowerCostsBoundedMemoryAndThenPulls() {
        TestCluster cluster = new TestCluster(3, 1, SMALL);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica follower = cluster.getOthers(List.of(leader)).getFirst();
        follower.isPaused = true;

        for (int count = 0; count < 1_000; count++) {
            assertThat(leader.raft.propose(EntryType.COMMANDS, PAYLOAD)).isNotEqualTo(Raft.REFUSED);
            cluster.step();
            assertThat(leader.raft.getLastIndex() - leader.raft.getFirstCachedIndex())
                    .isLessThan(count < 100 ? 100 : 20);
        }
        follower.isPaused = false;
        cluster.runUntil(follower.raft::isBehindLeaderTail);
        cluster.runUntil(() -> !follower.raft.isBehindLeaderTail());

        cluster.kill(cluster.getOthers(List.of(leader, follower)).getFirst());
        cluster.commit(leader);
    }

    @Test
    void leaderKeepsItsTailOnlyForAPullingFollowerThatApproachesIt() {
        TestCluster cluster = new TestCluster(3, 1, SMALL);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica follower = cluster.getOthers(List.of(leader)).getFirst();
        follower.isCatchingUp = true;
        follower.isPullEnabled = false;
        proposePayloads(cluster, leader, 200);
        long firstCachedIndex = leader.raft.getFirstCachedIndex();
        assertThat(leader.raft.getLastIndex() - firstCachedIndex).isLessThan(20);

        follower.raft.appendCommitted(
                leader.raft.getTerm(),
                cluster.history.getEntries(follower.raft.getCommitIndex(), firstCachedIndex - 10));
        cluster.run(2 * SMALL.heartbeatMillis());
        firstCachedIndex = leader.raft.getFirstCachedIndex();
        proposePayloads(cluster, leader, 10);

        assertThat(follower.raft.isBehindLeaderTail()).isTrue();
        assertThat(leader.raft.getFirstCachedIndex()).isEqualTo(firstCachedIndex);
    }

    @Test
    void followerThatIsCatchingUpGetsOnlyHeartbeats() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica follower = cluster.getOthers(List.of(leader)).getFirst();
        follower.isCatchingUp = true;
        cluster.run(5);

        long index = cluster.commit(leader);
        cluster.runUntil(() -> follower.raft.getLeaderCommitIndex() >= index);
        assertThat(follower.raft.getLastIndex()).isLessThan(index);

        follower.isCatchingUp = false;
        assertThat(cluster.runUntil(() -> follower.appliedIndex >= index)).isLessThan(5);
    }

    @Test
    void pulledEntriesAreRefusedUntilSyncedAndEvictedAlthoughUnapplied() {
        TestReplica replica = new TestCluster(3, 1, SMALL).replicas.getFirst();
        Raft raft = replica.raft;
        List<LogEntry> entries = new ArrayList<>();
        for (int index = 1; index <= 201; index++) {
            entries.add(new LogEntry(index, 1, 0, EntryType.COMMANDS, PAYLOAD));
        }

        assertThat(raft.appendCommitted(4, entries.subList(0, 200))).isTrue();
        assertThat(raft.appendCommitted(4, entries.subList(200, 201))).isFalse();
        raft.flush();
        raft.onMetadataSynced(1);
        raft.flush();
        assertThat(raft.getFirstCachedIndex()).isEqualTo(1);
        raft.onLogSynced(1);
        raft.flush();

        assertThat(raft.getTerm()).isEqualTo(4);
        assertThat(raft.getFirstCachedIndex()).isGreaterThan(120);
        assertThat(raft.appendCommitted(4, entries.subList(190, 201))).isTrue();
        assertThat(raft.getCommitIndex()).isEqualTo(201);
    }

    @Test
    void crashBetweenACheckpointAndTheLogResetIsRecovered() {
        TestCluster cluster = new TestCluster(3);
        TestReplica oldLeader = cluster.waitUntilStable();
        cluster.isolate(List.of(oldLeader));
        for (int count = 0; count < 20; count++) {
            cluster.propose(oldLeader);
        }
        cluster.runUntil(() -> cluster.getLeader() != null && cluster.getLeader() != oldLeader);
        TestReplica leader = cluster.getLeader();
        cluster.commit(leader);

        cluster.installSnapshot(oldLeader, leader);
        cluster.restart(oldLeader);

        assertThat(oldLeader.raft.getLastIndex()).isEqualTo(leader.appliedIndex);
        assertThat(oldLeader.raft.getTerm()).isEqualTo(leader.raft.getTerm());
        cluster.heal();
        long index = cluster.commit(leader);
        cluster.runUntil(() -> oldLeader.disk.getLastIndex() >= index && oldLeader.appliedIndex >= index);
    }

    @Test
    void snapshotKeepsTheAcknowledgedEntriesAfterIt() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica follower = cluster.getOthers(List.of(leader)).getFirst();
        long index = cluster.propose(leader);
        cluster.propose(leader);
        cluster.runUntil(() -> follower.raft.getLastIndex() > index);

        follower.raft.installSnapshot(leader.raft.getTerm(), TestDisk.toPoint(leader.raft.getEntry(index)));

        assertThat(follower.raft.getCommitIndex()).isEqualTo(index);
        assertThat(follower.raft.getLastIndex()).isEqualTo(index + 1);
    }

    /** Raft figure 8: the checkpoint's entry of term 2 was committed in term 4, which the crash has erased. */
    @Test
    void deposedLeaderCannotExtendACheckpointThatItContradicts() {
        TestReplica replica = new TestCluster(5).replicas.getFirst();
        replica.disk.checkpoint = TestDisk.toPoint(new LogEntry(2, 2, 0, EntryType.TIME, PAYLOAD));
        Raft raft = new Raft(SMALL, 1, 5, 1, replica.disk.createRestartState(), replica, 1);
        List<LogEntry> entries =
                List.of(new LogEntry(2, 3, 0, EntryType.TIME, PAYLOAD), new LogEntry(3, 3, 0, EntryType.TIME, PAYLOAD));

        raft.receive(5, new AppendRequest(3, 1, 1, 1, 1, 0, 0, 0, SkipPoint.NONE, entries));

        assertThat(raft.getLastIndex()).isEqualTo(2);
    }

    private static void proposePayloads(TestCluster cluster, TestReplica leader, int payloadCount) {
        for (int count = 0; count < payloadCount; count++) {
            assertThat(leader.raft.propose(EntryType.COMMANDS, PAYLOAD)).isNotEqualTo(Raft.REFUSED);
            cluster.step();
        }
        cluster.runUntil(() -> leader.appliedIndex == leader.raft.getLastIndex());
    }
}
