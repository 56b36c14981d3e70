package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.consensus.RaftMessage.AppendRequest;
import io.cinnabar.storage.EntryType;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of three replicas acknowledges each entry 300 ms late. A message takes 1 ms. */
class RequestBatchingTests {
    private static final int HEARTBEAT_MILLIS = RaftSettings.DEFAULT.heartbeatMillis();

    private final TestCluster cluster = new TestCluster(3);
    private final TestReplica leader = cluster.waitUntilStable();
    private final TestReplica slowFollower = cluster.getOthers(List.of(leader)).getFirst();
    private final TestReplica fastFollower = cluster.getOthers(List.of(leader)).getLast();
    private int requestCount;

    @BeforeEach
    void delayAcknowledgements() {
        slowFollower.syncMillis = 300;
        cluster.hold(packet -> {
            requestCount += packet.to() == slowFollower.id && packet.message() instanceof AppendRequest ? 1 : 0;
            return false;
        });
        runLoad(1000);
        requestCount = 0;
    }

    @Test
    void laggingFollowerGetsOneRequestPerHeartbeatInterval() {
        runLoad(10 * HEARTBEAT_MILLIS);

        assertThat(requestCount).isEqualTo(10);
    }

    @Test
    void commitsAndReadsOfTheMajorityAreNotDelayed() {
        for (int count = 0; count < 20; count++) {
            long index = cluster.propose(leader);
            assertThat(cluster.runUntil(() -> leader.appliedIndex >= index)).isLessThanOrEqualTo(5);
            fastFollower.requestRead();
            assertThat(cluster.runUntil(() -> fastFollower.getPendingReadCount() == 0))
                    .isLessThanOrEqualTo(5);
        }
    }

    @Test
    void commitThatAClientOfTheLaggingFollowerAwaitsIsNotDelayed() {
        for (int count = 0; count < 20; count++) {
            long index = cluster.propose(leader);
            leader.raft.expediteCommit(slowFollower.id, index);
            cluster.runUntil(() -> leader.appliedIndex >= index);

            assertThat(cluster.runUntil(() -> slowFollower.appliedIndex >= index))
                    .isEqualTo(1);
        }
    }

    @Test
    void fullBatchIsNotDelayed() {
        for (int count = 0; count < 5; count++) {
            long index = leader.raft.propose(EntryType.COMMANDS, new byte[16 * 1024]);

            assertThat(cluster.runUntil(() -> slowFollower.raft.getLastIndex() >= index))
                    .isEqualTo(2);
        }
    }

    @Test
    void batchingEndsOnceTheMajorityNeedsTheFollower() {
        cluster.kill(fastFollower);
        runLoad(500);
        requestCount = 0;

        runLoad(100);

        assertThat(requestCount).isGreaterThanOrEqualTo(100);
    }

    @Test
    void restartedFollowerGetsEachEntryAtOnce() {
        cluster.kill(slowFollower);
        runLoad(200);
        cluster.restart(slowFollower);
        runLoad(20);
        requestCount = 0;

        runLoad(400);

        assertThat(requestCount).isGreaterThanOrEqualTo(400);
    }

    private void runLoad(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
            cluster.propose(leader);
            leader.requestRead();
            cluster.step();
        }
    }
}
