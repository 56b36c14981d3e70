package io.cinnabar.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.admin.StateDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CheckpointCandidatesTests {
    private final List<Long> closedIndexes = new ArrayList<>();
    private final CheckpointCandidates<CheckpointCandidates.Candidate> candidates = new CheckpointCandidates<>();

    @Test
    void aReplacedCheckpointIsChosenOnceSlowerPeersHaveIt() {
        LongStream.rangeClosed(1, 3).forEach(this::addCandidate);
        assertThat(candidates.findAgreed(List.of(createDigests(1, 2, 3), List.of(), List.of())))
                .isNull();

        var agreed = candidates.findAgreed(List.of(createDigests(1, 2, 3), createDigests(2), List.of()));
        assertThat(agreed.getDigest().index()).isEqualTo(2);
        candidates.closeOthers(agreed);
        assertThat(closedIndexes).containsExactly(1L, 3L);
        candidates.close();
        assertThat(closedIndexes).containsExactly(1L, 3L, 2L);
    }

    @Test
    void anotherDigestOfAMajorityIsAnError() {
        addCandidate(1);
        List<StateDigest> other = List.of(new StateDigest(1, 1, 99));
        assertThat(candidates.findAgreed(List.of(createDigests(1), other, List.of())))
                .isNull();
        assertThatThrownBy(() -> candidates.findAgreed(List.of(createDigests(1), other, other)))
                .hasMessageContaining("index=1");
    }

    @Test
    void onlyRecentCheckpointsStayPinned() {
        LongStream.rangeClosed(1, 10).forEach(this::addCandidate);
        assertThat(closedIndexes).containsExactly(1L, 2L);
    }

    private static List<StateDigest> createDigests(long... indexes) {
        return LongStream.of(indexes)
                .mapToObj(index -> new StateDigest(index, index, index))
                .toList();
    }

    private void addCandidate(long index) {
        candidates.add(new CheckpointCandidates.Candidate() {
            @Override
            public StateDigest getDigest() {
                return createDigests(index).getFirst();
            }

            @Override
            public void close() {
                closedIndexes.add(index);
            }
        });
    }
}
