package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    private static long getLogTime(TestCluster cluster) {
        return cluster.history.getEntry(cluster.history.getCommitIndex()).logTime();
    }

    private static long getErrorMillis(TestCluster cluster) {
        return getLogTime(cluster) - (TestCluster.START_WALL_MILLIS + cluster.nowMillis);
    }
}
