package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.consensus.RaftMessage.AppendResponse;
import io.cinnabar.consensus.RaftMessage.ReadIndexRequest;
import io.cinnabar.consensus.RaftMessage.ReadIndexResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link TestReplica} also checks every read index against the commit index at the time of its request. */
class ReadIndexTests {
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void delayedResponsesDoNotConfirmALaterRead(int replicaCount) {
        TestCluster cluster = new TestCluster(replicaCount);
        TestReplica leader = cluster.waitUntilStable();
        long term = leader.raft.getTerm();
        cluster.hold(packet -> packet.to() == leader.id);
        cluster.getOthers(List.of(leader)).getFirst().requestRead();
        cluster.run(3 * cluster.settings.heartbeatMillis());
        leader.isPaused = true;
        cluster.runUntil(() -> cluster.getLeader() != null);
        cluster.commit(cluster.getLeader());
        assertThat(cluster.isHeld(packet -> packet.message() instanceof ReadIndexRequest))
                .isTrue();
        assertThat(cluster.isHeld(packet -> packet.message() instanceof AppendResponse))
                .isTrue();

        leader.isPaused = false;
        long readId = leader.requestRead();
        cluster.step();
        cluster.deliverHeld(packet -> packet.message().term() == term);
        cluster.runUntil(() -> leader.getPendingReadCount() == 0);

        assertThat(leader.readResults).containsEntry(readId, TestReplica.READ_FAILED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedReadIndexDoesNotAnswerALaterRead(boolean isRestarted) {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica follower = cluster.getOthers(List.of(leader)).getFirst();
        cluster.hold(packet -> packet.message() instanceof ReadIndexResponse);
        follower.requestRead();
        cluster.runUntil(() -> cluster.isHeld(_ -> true));
        if (isRestarted) {
            cluster.restart(follower);
        }
        long index = cluster.commit(leader);

        long readId = follower.requestRead();
        cluster.deliverHeld(_ -> true);
        cluster.step();
        assertThat(follower.readResults).doesNotContainKey(readId);

        cluster.hold(_ -> false);
        cluster.runUntil(() -> follower.getPendingReadCount() == 0);
        assertThat(follower.readResults.get(readId)).isGreaterThanOrEqualTo(index);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void readsSurviveAFailoverAndSeeTheOldLeadersLastCommit(int replicaCount) {
        TestCluster cluster = new TestCluster(replicaCount);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        long index = cluster.propose(leader);
        cluster.runUntil(() -> followers.stream().allMatch(follower -> follower.raft.getLastIndex() >= index));
        followers.forEach(follower -> cluster.block(leader, follower));
        cluster.runUntil(() -> leader.appliedIndex >= index);
        followers.forEach(follower -> follower.syncMillis = 30);

        followers.forEach(TestReplica::requestRead);
        leader.losePower();
        cluster.runUntil(() -> followers.stream().allMatch(follower -> follower.getPendingReadCount() == 0));

        assertThat(followers)
                .allSatisfy(follower -> assertThat(follower.readResults.get(1L)).isGreaterThan(index));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noReadIsAnsweredBeforeAnOldEntryThatCanStillCommit(boolean isReadOnLeader) {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica follower = cluster.getOthers(List.of(leader)).getFirst();
        cluster.kill(cluster.getOthers(List.of(leader)).getLast());
        follower.isLogStalled = true;
        long index = cluster.propose(leader);
        cluster.run(12_000);
        TestReplica reader = isReadOnLeader ? leader : follower;

        long failedReadId = reader.requestRead();
        cluster.runUntil(() -> reader.getPendingReadCount() == 0);
        long readMillis = TestCluster.START_WALL_MILLIS + cluster.nowMillis;
        long readId = reader.requestRead();
        cluster.run(100);
        follower.isLogStalled = false;
        cluster.runUntil(() -> reader.getPendingReadCount() == 0);

        assertThat(reader.readResults).containsEntry(failedReadId, TestReplica.READ_FAILED);
        assertThat(reader.readResults.get(readId)).isGreaterThanOrEqualTo(index);
        assertThat(cluster.history.getEntry(reader.readResults.get(readId)).logTime())
                .isGreaterThan(readMillis - 300);
    }

    @Test
    void followerReadsSucceedAtARoundTripOf700Millis() {
        TestCluster cluster = new TestCluster(3);
        TestReplica follower =
                cluster.getOthers(List.of(cluster.waitUntilStable())).getFirst();
        cluster.delayMillis = 350;
        cluster.run(3_000);

        long readId = follower.requestRead();
        cluster.runUntil(() -> follower.getPendingReadCount() == 0);

        assertThat(follower.readResults.get(readId)).isPositive();
    }
}
