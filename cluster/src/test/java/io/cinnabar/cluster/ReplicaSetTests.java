package io.cinnabar.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaSetTests {
    @ParameterizedTest
    @CsvSource({"1, 1", "3, 2", "4, 3", "5, 3", "7, 4"})
    void majorityIsMoreThanHalf(int voterCount, int expectedCount) {
        ReplicaSet voters = ReplicaSet.createRange(voterCount);

        assertThat(voters.getMajorityCount()).isEqualTo(expectedCount);
        assertThat(voters.hasMajority(id -> id <= expectedCount)).isTrue();
        assertThat(voters.hasMajority(id -> id < expectedCount || id > voterCount))
                .isFalse();
        assertThat(voters.getMajorityValue(id -> -id)).isEqualTo(-expectedCount);
    }

    @Test
    void idsNeedNotBeConsecutive() {
        ReplicaSet set = ReplicaSet.of(100, 2, 9);

        assertThat(set.getRank(9)).isEqualTo(1);
        assertThat(set.getRank(10)).isEqualTo(2);
        assertThat(set.getId(2)).isEqualTo(100);
        assertThat(ReplicaSet.decode(new ByteReader(set.encode(new ByteWriter()).finish())))
                .isEqualTo(set);
    }
}
