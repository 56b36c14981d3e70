package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.consensus.RandomFaultRun.Profile;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RandomFaultTests {
    @ParameterizedTest
    @EnumSource
    void staysSafeAndRecovers(Profile profile) {
        runSeeds(profile, 0, 100);
    }

    @Tag("full")
    @ParameterizedTest
    @EnumSource
    void staysSafeAndRecoversOnMoreSeeds(Profile profile) {
        runSeeds(profile, 100, Integer.getInteger("cinnabar.consensus.seeds", 1_000));
    }

    @Test
    void replaysASeedExactly() {
        TestCluster first = new RandomFaultRun(Profile.VISIBLE_DISK_FAULTS, 7).run();
        TestCluster second = new RandomFaultRun(Profile.VISIBLE_DISK_FAULTS, 7).run();

        assertThat(second.nowMillis).isEqualTo(first.nowMillis);
        assertThat(second.random.nextLong()).isEqualTo(first.random.nextLong());
    }

    private static void runSeeds(Profile profile, int firstSeed, int endSeed) {
        LongAdder electionCount = new LongAdder();
        LongAdder pullCount = new LongAdder();
        LongAdder snapshotCount = new LongAdder();
        IntStream.range(firstSeed, endSeed).parallel().forEach(seed -> {
            try {
                TestCluster cluster = new RandomFaultRun(profile, seed).run();
                electionCount.add(cluster.history.getElectionCount());
                pullCount.add(cluster.pullCount);
                snapshotCount.add(cluster.snapshotCount);
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("profile=%s seed=%d".formatted(profile, seed), failure);
            }
        });
        assertThat(electionCount.sum()).isGreaterThan(2L * (endSeed - firstSeed));
        assertThat(pullCount.sum()).isPositive();
        assertThat(snapshotCount.sum()).isPositive();
    }
}
