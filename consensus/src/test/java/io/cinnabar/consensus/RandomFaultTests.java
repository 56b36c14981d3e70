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
        runSeeds(profile, false, 0, 100);
    }

    @ParameterizedTest
    @EnumSource
    void staysSafeAndRecoversWithSkips(Profile profile) {
        runSeeds(profile, true, 0, 100);
    }

    @Tag("full")
    @ParameterizedTest
    @EnumSource
    void staysSafeAndRecoversOnMoreSeeds(Profile profile) {
        int endSeed = Integer.getInteger("cinnabar.consensus.seeds", 1_000);
        runSeeds(profile, false, 100, endSeed);
        runSeeds(profile, true, 100, endSeed);
    }

    @Test
    void replaysASeedExactly() {
        TestCluster first = new RandomFaultRun(Profile.VISIBLE_DISK_FAULTS, true, 7).run();
        TestCluster second = new RandomFaultRun(Profile.VISIBLE_DISK_FAULTS, true, 7).run();

        assertThat(second.nowMillis).isEqualTo(first.nowMillis);
        assertThat(second.random.nextLong()).isEqualTo(first.random.nextLong());
    }

    private static void runSeeds(Profile profile, boolean isSkipEnabled, int firstSeed, int endSeed) {
        LongAdder electionCount = new LongAdder();
        LongAdder pullCount = new LongAdder();
        LongAdder snapshotCount = new LongAdder();
        LongAdder repeatedSkipCount = new LongAdder();
        LongAdder concurrentGapCount = new LongAdder();
        LongAdder leaderWithGapCount = new LongAdder();
        IntStream.range(firstSeed, endSeed).parallel().forEach(seed -> {
            try {
                TestCluster cluster = new RandomFaultRun(profile, isSkipEnabled, seed).run();
                electionCount.add(cluster.history.getElectionCount());
                repeatedSkipCount.add(cluster.history.repeatedSkipCount);
                concurrentGapCount.add(cluster.history.concurrentGapCount);
                leaderWithGapCount.add(cluster.history.leaderWithGapCount);
                pullCount.add(cluster.pullCount);
                snapshotCount.add(cluster.snapshotCount);
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError(
                        "profile=%s isSkipEnabled=%b seed=%d".formatted(profile, isSkipEnabled, seed), failure);
            }
        });
        assertThat(electionCount.sum()).isGreaterThan(2L * (endSeed - firstSeed));
        assertThat(pullCount.sum()).isPositive();
        assertThat(snapshotCount.sum()).isPositive();
        if (isSkipEnabled) {
            assertThat(repeatedSkipCount.sum()).isPositive();
            assertThat(concurrentGapCount.sum()).isPositive();
            assertThat(leaderWithGapCount.sum()).isPositive();
        }
    }
}
