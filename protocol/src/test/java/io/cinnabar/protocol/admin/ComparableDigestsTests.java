package io.cinnabar.protocol.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ComparableDigestsTests {
    private static final StateDigest BEFORE_SWEEP = new StateDigest(10, 500, 0xA);
    private static final StateDigest AFTER_SWEEP = new StateDigest(20, 500, 0xB);

    @Test
    void digestsOfTwoEntriesAtOnePositionAreNeverShownTogether() {
        ComparableDigests selected = ComparableDigests.select(
                Map.of(1, List.of(BEFORE_SWEEP, AFTER_SWEEP), 2, List.of(BEFORE_SWEEP), 3, List.of()));

        assertThat(selected.digestsByReplicaId()).isEqualTo(Map.of(1, BEFORE_SWEEP, 2, BEFORE_SWEEP));
        assertThat(selected.hasDifference()).isFalse();
    }

    @Test
    void theLatestCommonEntryIsShown() {
        List<StateDigest> history = List.of(BEFORE_SWEEP, AFTER_SWEEP);

        assertThat(ComparableDigests.select(Map.of(1, history, 2, history)).getIndex())
                .isEqualTo(20);
    }

    @Test
    void aDifferenceIsShownAlthoughMoreReplicasAgreeAtAnotherEntry() {
        StateDigest diverged = new StateDigest(20, 500, 0xC);
        ComparableDigests selected = ComparableDigests.select(Map.of(
                1, List.of(BEFORE_SWEEP, AFTER_SWEEP), 2, List.of(BEFORE_SWEEP, diverged), 3, List.of(BEFORE_SWEEP)));

        assertThat(selected.digestsByReplicaId()).isEqualTo(Map.of(1, AFTER_SWEEP, 2, diverged));
        assertThat(selected.hasDifference()).isTrue();
    }
}
