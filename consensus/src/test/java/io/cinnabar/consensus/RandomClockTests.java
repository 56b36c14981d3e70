package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the log time of each accepted command with the true time, under random outages and wrong clocks. */
class RandomClockTests {
    private static final long[] OFFSET_SECONDS = {-3_600, -70, -45, -15, 15, 45, 3_600};

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("cinnabar.clockSeedCount", 40));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void commandsRunAtTheTrueTimeBesideAMinorityOfWrongClocks(int seed) {
        TestCluster cluster = new TestCluster(3 + 2 * (seed % 3), seed, RaftSettings.DEFAULT);
        cluster.delayMillis = 1 + cluster.random.nextInt(20);
        cluster.jitterMillis = cluster.random.nextInt(20);
        cluster.lossRate = 0.05;
        cluster.duplicationRate = 0.05;
        for (TestReplica replica : pickReplicas(cluster, cluster.replicas.size() / 2)) {
            replica.wallOffsetMillis = 1_000 * OFFSET_SECONDS[cluster.random.nextInt(OFFSET_SECONDS.length)];
        }

        for (int faultIndex = 0; faultIndex < 20; faultIndex++) {
            runLoad(cluster, cluster.random.nextInt(cluster.random.nextBoolean() ? 300 : 3_000));
            injectFault(cluster);
        }

        cluster.replicas.forEach(cluster::restart);
        assertThat(runLoad(cluster, 10_000)).isPositive();
    }

    private static void injectFault(TestCluster cluster) {
        int durationMillis = 15_000 + cluster.random.nextInt(60_000);
        switch (cluster.random.nextInt(6)) {
            case 0 -> {
                cluster.replicas.forEach(cluster::kill);
                cluster.nowMillis += durationMillis;
                pickReplicas(cluster, cluster.replicas.size() / 2 + 1).forEach(cluster::restart);
            }
            case 1 -> cluster.nowMillis += durationMillis;
            case 2 -> {
                cluster.nowMillis += durationMillis;
                cluster.replicas.forEach(replica -> replica.monotonicOffsetMillis -= durationMillis);
            }
            case 3 -> pickReplicas(cluster, 1).forEach(cluster::kill);
            default -> pickReplicas(cluster, 1).forEach(cluster::restart);
        }
    }

    /** Returns the number of accepted commands. */
    private static int runLoad(TestCluster cluster, int durationMillis) {
        int commandCount = 0;
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 5) {
            cluster.run(5);
            TestReplica leader = cluster.getLeader();
            long index = leader == null ? Raft.REFUSED : cluster.propose(leader);
            if (index != Raft.REFUSED) {
                commandCount++;
                assertThat(leader.raft.getEntry(index).logTime() - TestCluster.START_WALL_MILLIS - cluster.nowMillis)
                        .isBetween(-1_500L, 100L);
            }
        }
        return commandCount;
    }

    private static List<TestReplica> pickReplicas(TestCluster cluster, int replicaCount) {
        List<TestReplica> replicas = new ArrayList<>(cluster.replicas);
        Collections.shuffle(replicas, cluster.random);
        return replicas.subList(0, replicaCount);
    }
}
