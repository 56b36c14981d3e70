package io.cinnabar.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.admin.StateDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DigestVotesTests {
    /** Each voter has one character of {@code originIds} and of {@code digests}, where a dash is no report. */
    @ParameterizedTest
    @CsvSource({
        "123, abb, true, true",
        "122, abb, false, false",
        "113, abb, true, true",
        "111, abb, true, false",
        "123, ab-, false, false",
        "12345, abb--, false, true",
        "11345, aabbb, true, true",
        "11145, aaabb, false, true",
        "12333, aabbb, false, false"
    })
    void firstVoterIsJudgedByIndependentExecutions(
            String originIds, String digests, boolean isOverridden, boolean isContradicted) {
        Map<Integer, DigestReport> reports = new HashMap<>();
        for (int index = 0; index < digests.length(); index++) {
            if (digests.charAt(index) != '-') {
                StateDigest digest = new StateDigest(1, 1, digests.charAt(index));
                reports.put(index + 1, new DigestReport(originIds.charAt(index) - '0', List.of(digest)));
            }
        }
        ReplicaSet voterIds = ReplicaSet.createRange(digests.length());
        DigestVotes votes = new DigestVotes(voterIds, voterIds::hasMajority, reports);
        StateDigest first = new StateDigest(1, 1, 'a');

        assertThat(votes.findOverridingDigest(first).isPresent()).isEqualTo(isOverridden);
        assertThat(votes.isContradicted(first)).isEqualTo(isContradicted);
    }
}
