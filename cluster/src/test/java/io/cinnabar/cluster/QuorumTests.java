package io.cinnabar.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuorumTests {
    @ParameterizedTest
    @CsvSource({"1, 1", "3, 2", "4, 3", "5, 3", "7, 4"})
    void majorityIsMoreThanHalf(int voterCount, int expectedCount) {
        Quorum quorum = Quorum.of(voterCount);

        assertThat(quorum.getMajorityCount()).isEqualTo(expectedCount);
        assertThat(quorum.isMajority(expectedCount)).isTrue();
        assertThat(quorum.isMajority(expectedCount - 1L)).isFalse();
    }
}
