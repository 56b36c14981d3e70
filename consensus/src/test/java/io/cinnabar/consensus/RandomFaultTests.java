package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.consensus.RandomFaultRun.Profile;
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
        long electionCount = 0;
        long pullCount = 0;
        long snapshotCount = 0;
        for (int seed = firstSeed; seed < endSeed; seed++) {
            try {
                TestCluster cluster = new RandomFaultRun(profile, seed).run();
                electionCount += cluster.history.getElectionCount();
                pullCount += cluster.pullCount;
                snapshotCount += cluster.snapshotCount;
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("profile=%s seed=%d".formatted(profile, seed), failure);
            }
        }
        assertThat(electionCount).isGreaterThan(2L * (endSeed - firstSeed));
        assertThat(pullCount).isPositive();
        assertThat(snapshotCount).isPositive();
    }
}
