package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.consensus.RaftMessage.AppendResponse;
import io.cinnabar.consensus.RaftMessage.VotePhase;
import io.cinnabar.consensus.RaftMessage.VoteRequest;
import io.cinnabar.storage.EntryType;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replicas that return with lost or outdated state. {@link TestHistory} fails any test that loses a committed entry. */
class RestartTests {
    private static final int WITNESS_MILLIS = 500;

    enum DiskFault {
        ERASED,
        DAMAGED,
        COPY,
        BLOCK_ROLLBACK;

        TestDisk createDisk(TestDisk oldImage) {
            TestDisk disk = this == ERASED ? new TestDisk() : oldImage.createImage();
            disk.isCopy = this == COPY;
            disk.isDamaged = this == DAMAGED;
            return disk;
        }
    }

    @ParameterizedTest
    @CsvSource({"3, ERASED", "3, DAMAGED", "3, COPY", "5, ERASED", "5, DAMAGED", "5, COPY"})
    void replicaThatLostAnEntryElectsNoLeaderWithThoseThatNeverHadIt(int replicaCount, DiskFault fault) {
        TestCluster cluster = new TestCluster(replicaCount);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        List<TestReplica> minority = followers.subList(0, replicaCount / 2);
        TestReplica victim = followers.getLast();
        cluster.isolate(minority);
        TestDisk oldImage = victim.disk.createImage();
        long index = cluster.commit(leader);

        cluster.getOthers(minority).forEach(cluster::kill);
        cluster.heal();
        cluster.restart(victim, fault.createDisk(oldImage));
        cluster.run(3_000);
        cluster.restart(victim);
        cluster.run(3_000);
        assertThat(victim.raft.getVotingState()).isEqualTo(VotingState.STALE);
        assertThat(cluster.history.getElectionCount()).isEqualTo(1);

        cluster.restart(leader);
        cluster.commit(cluster.waitUntilStable());
        assertThat(victim.appliedIndex).isGreaterThan(index);
    }

    @ParameterizedTest
    @EnumSource
    void twoReplicasThatLostDataAreReleasedUnderTheSameLeader(DiskFault fault) {
        TestCluster cluster = new TestCluster(5);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> victims = cluster.getOthers(List.of(leader)).subList(0, 2);
        List<TestDisk> images =
                victims.stream().map(victim -> victim.disk.createImage()).toList();
        cluster.run(WITNESS_MILLIS);
        long index = cluster.commit(leader);

        cluster.restart(victims.getFirst(), fault.createDisk(images.getFirst()));
        cluster.restart(victims.getLast(), fault.createDisk(images.getLast()));
        long releaseMillis = cluster.runUntil(() -> victims.stream().allMatch(TestReplica::isConfirmed));

        assertThat(releaseMillis).isLessThan(30);
        assertThat(cluster.history.getEntries(index, cluster.history.getCommitIndex()))
                .filteredOn(entry -> entry.type() == EntryType.INCARNATION)
                .hasSize(2);
        cluster.getOthers(List.of(leader)).subList(2, 4).forEach(cluster::kill);
        cluster.commit(leader);

        cluster.restart(victims.getFirst());
        cluster.commit(leader); // Needs that the restored counter does not make it stale again.
    }

    @Test
    void staleReplicaCountsForNoCommitReadOrQuorumCheck() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        cluster.kill(followers.getFirst());
        cluster.restart(followers.getLast(), new TestDisk());
        cluster.run(10);

        long index = cluster.propose(leader);
        long readId = leader.requestRead();
        cluster.run(2_000);

        assertThat(followers.getLast().disk.getLastIndex()).isGreaterThanOrEqualTo(index);
        assertThat(cluster.history.getCommitIndex()).isLessThan(index);
        assertThat(leader.readResults).containsEntry(readId, TestReplica.READ_FAILED);
        assertThat(cluster.getLeader()).isNull();
    }

    @Test
    void acknowledgementOfAnEarlierIncarnationCompletesNoQuorum() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        cluster.kill(followers.getFirst());
        cluster.hold(packet -> packet.message() instanceof AppendResponse);
        long index = cluster.propose(leader);
        cluster.run(10);
        cluster.hold(_ -> false);
        cluster.restart(followers.getLast(), new TestDisk());
        cluster.run(20);

        cluster.deliverHeld(_ -> true);
        cluster.run(100);

        assertThat(leader.raft.getCommitIndex()).isLessThan(index);
    }

    @Test
    void voteThatARollbackErasedCompletesNoQuorum() {
        TestCluster cluster = new TestCluster(5);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        TestReplica candidate = followers.get(0);
        TestReplica victim = followers.get(1);
        TestReplica lateVoter = followers.get(2);
        cluster.runUntil(() -> cluster.nowMillis % cluster.settings.counterMillis() == 20); // No witness follows soon.
        TestDisk image = victim.disk.createImage();
        Predicate<TestCluster.Packet> isLateRequest = packet -> packet.to() == lateVoter.id
                && packet.message() instanceof VoteRequest request
                && request.phase() == VotePhase.VOTE;
        cluster.hold(isLateRequest.or(packet -> packet.from() == candidate.id
                && packet.message().term() > leader.raft.getTerm()
                && packet.to() != victim.id));
        List<TestReplica> side = List.of(candidate, victim, lateVoter);
        cluster.isolate(side);
        side.forEach(replica -> replica.raft.onPeerDisconnected(leader.id));
        cluster.runUntil(() -> victim.raft.getTerm() > leader.raft.getTerm() && victim.raft.isMetadataDurable());
        cluster.run(2);

        cluster.heal();
        cluster.isolate(List.of(candidate));
        cluster.block(leader, lateVoter);
        cluster.restart(victim, image);
        cluster.commit(leader);
        assertThat(candidate.raft.getRole()).isEqualTo(Role.CANDIDATE);
        cluster.heal();
        cluster.block(leader, lateVoter);
        cluster.deliverHeld(isLateRequest);
        cluster.run(10);

        assertThat(candidate.raft.getRole()).isEqualTo(Role.CANDIDATE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unwitnessedRollbackElectsNoCandidateThatAReachablePeerRefuses(boolean isSuffixDelivered) {
        TestCluster cluster = new TestCluster(5);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        TestReplica victim = followers.get(2);
        TestReplica holder = followers.get(3);
        cluster.isolate(followers.subList(0, 2));
        TestDisk image = victim.disk.createImage();
        cluster.commit(leader);
        holder.isCatchingUp = true;
        cluster.hold(packet -> packet.message() instanceof RaftMessage.LogSuffix);

        cluster.heal();
        cluster.kill(leader);
        cluster.restart(victim, image);
        cluster.run(3_000);
        assertThat(victim.raft.getVotingState()).isEqualTo(VotingState.UNCONFIRMED);
        assertThat(cluster.getLeader()).isNull();

        if (isSuffixDelivered) {
            cluster.hold(_ -> false);
            cluster.commit(cluster.waitUntilStable()); // The history checks that the leader has the holder's entry.
        } else {
            holder.isCatchingUp = false;
            assertThat(cluster.waitUntilStable()).isSameAs(holder);
        }
    }

    @Test
    @ExpectedToFail("the three that remain cannot be told from an intact majority that never saw the entry")
    void unwitnessedRollbackLosesNoEntryWhileItsOtherHoldersAreDown() {
        TestCluster cluster = new TestCluster(5);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        TestReplica victim = followers.get(2);
        cluster.isolate(followers.subList(0, 2));
        TestDisk image = victim.disk.createImage();
        cluster.commit(leader);

        cluster.kill(leader);
        cluster.kill(followers.get(3));
        cluster.heal();
        cluster.restart(victim, image);
        cluster.run(3_000);

        assertThat(cluster.getLeader()).isNull();
    }

    @Test
    void unwitnessedCopyElectsNoCandidateUnlessAllReplicasAnswer() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        TestReplica victim = followers.getLast();
        cluster.isolate(List.of(followers.getFirst()));
        TestDisk copy = victim.disk.createCopy();
        cluster.commit(leader);
        cluster.restart(leader);
        cluster.heal();
        cluster.restart(victim, copy);
        cluster.runUntil(() -> victim.raft.getVotingState() == VotingState.UNCONFIRMED_COPY);

        cluster.kill(leader);
        cluster.run(5_000);
        assertThat(cluster.getLeader()).isNull();

        cluster.restart(leader);
        assertThat(cluster.waitUntilStable()).isSameAs(leader);
    }

    @Test
    void answerOfAReplicaThatFoundDamageDuringTheElectionDoesNotValidateTheVoteOfACopy() {
        TestCluster cluster = new TestCluster(3);
        TestReplica holder = cluster.waitUntilStable();
        TestReplica outdated = cluster.getOthers(List.of(holder)).getFirst();
        TestReplica restored = cluster.getOthers(List.of(holder)).getLast();
        cluster.isolate(List.of(outdated));
        TestDisk copy = restored.disk.createCopy();
        cluster.commit(holder);

        Predicate<TestCluster.Packet> isVoteRequestToHolder = packet -> packet.to() == holder.id
                && packet.message() instanceof VoteRequest request
                && request.phase() == VotePhase.VOTE;
        cluster.hold(isVoteRequestToHolder);
        holder.isCatchingUp = true;
        cluster.restart(holder);
        cluster.heal();
        cluster.restart(restored, copy);
        cluster.runUntil(() -> cluster.isHeld(isVoteRequestToHolder));
        holder.raft.markDamaged();
        cluster.deliverHeld(isVoteRequestToHolder);
        cluster.run(10);

        assertThat(cluster.getLeader()).isNull();
    }

    @Test
    void answerOfACopyThatIsStillProbingDoesNotValidateTheVoteOfAnotherCopy() {
        TestCluster cluster = new TestCluster(3);
        TestReplica holder = cluster.waitUntilStable();
        TestReplica outdated = cluster.getOthers(List.of(holder)).getFirst();
        TestReplica restored = cluster.getOthers(List.of(holder)).getLast();
        cluster.isolate(List.of(outdated));
        TestDisk copy = restored.disk.createCopy();
        long committedIndex = cluster.commit(holder);
        long committedTerm = holder.raft.getTerm();

        cluster.hold(packet -> packet.to() == holder.id && packet.message() instanceof RaftMessage.ProbeResponse);
        cluster.restart(holder, holder.disk.createCopy());
        cluster.heal();
        cluster.restart(restored, copy);
        cluster.run(5_000);
        assertThat(cluster.getLeader()).isNull();

        cluster.hold(_ -> false);
        assertThat(cluster.waitUntilStable().disk.getEntry(committedIndex).term())
                .isEqualTo(committedTerm);
    }

    @Test
    void intactReplicaAcknowledgesAsSoonAsItsPeersAnswer() {
        TestCluster cluster = new TestCluster(5);
        TestReplica follower =
                cluster.getOthers(List.of(cluster.waitUntilStable())).getFirst();
        cluster.run(WITNESS_MILLIS);

        cluster.restart(follower);

        assertThat(cluster.runUntil(follower::isConfirmed)).isLessThan(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void anyIntactMajorityResumesAfterAPowerLoss(int firstOffset) {
        TestCluster cluster = new TestCluster(5);
        cluster.run(WITNESS_MILLIS);
        cluster.commit(cluster.waitUntilStable());

        cluster.replicas.forEach(TestReplica::losePower);
        cluster.run(10);
        cluster.replicas.subList(firstOffset, firstOffset + 3).forEach(cluster::restart);

        assertThat(cluster.runUntil(() -> cluster.getLeader() != null)).isLessThan(600);
        cluster.commit(cluster.getLeader());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void wholeClusterMovesToNewDisks(int replicaCount) {
        TestCluster cluster = new TestCluster(replicaCount);
        cluster.run(WITNESS_MILLIS);
        cluster.commit(cluster.waitUntilStable());

        cluster.replicas.forEach(TestReplica::losePower);
        cluster.replicas.forEach(replica -> cluster.restart(replica, replica.disk.createCopy()));

        cluster.commit(cluster.waitUntilStable());
    }

    @Test
    void damageAtRunTimeSuspendsVotingUntilASnapshotIsInstalled() {
        TestCluster cluster = new TestCluster(3);
        TestReplica victim = cluster.waitUntilStable();

        victim.raft.markDamaged();
        cluster.run(2_000);
        assertThat(victim.raft.getVotingState()).isEqualTo(VotingState.STALE);

        cluster.installSnapshot(victim, cluster.getLeader());
        assertThat(cluster.runUntil(victim::isConfirmed)).isLessThan(100);
    }

    @Test
    void staleReplicaIsNotReleasedWhileItIsCatchingUp() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica victim = cluster.getOthers(List.of(leader)).getFirst();
        victim.isCatchingUp = true;
        cluster.restart(victim, new TestDisk());
        cluster.run(200);

        cluster.installSnapshot(victim, leader);
        cluster.run(200);
        assertThat(victim.raft.getVotingState()).isEqualTo(VotingState.STALE);

        victim.isCatchingUp = false;
        assertThat(cluster.runUntil(victim::isConfirmed)).isLessThan(10);
    }

    @Test
    void operatorRecoversFromALostMajority() {
        TestCluster cluster = new TestCluster(5);
        cluster.run(WITNESS_MILLIS);
        long index = cluster.commit(cluster.waitUntilStable());
        cluster.run(10);
        List<TestReplica> victims = cluster.replicas.subList(0, 3);
        victims.forEach(victim -> cluster.restart(victim, new TestDisk()));
        cluster.run(5_000);
        assertThat(cluster.getLeader()).isNull();

        TestReplica forced = victims.getFirst();
        cluster.forceVoting(forced, forced.disk);
        cluster.restart(forced);

        cluster.commit(cluster.waitUntilStable());
        assertThat(victims).allMatch(victim -> victim.appliedIndex > index);
    }
}
