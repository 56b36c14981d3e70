package io.cinnabar.inventory.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.partition.Segment;
import io.cinnabar.engine.partition.State;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashIndexTests {
    private static final int VALUE_COUNT = 200;

    private final HashIndex index = new HashIndex(0);

    /** The set bits of {@code fixedBits} are equal in all hashes: none, the last group, or that and the tag. */
    @ParameterizedTest
    @ValueSource(longs = {0, 0xFFFF_FFFF_0000_0000L, -1})
    void findsEveryValueThatOverflowsAndNoneThatIsRemoved(long fixedBits) {
        SplittableRandom random = new SplittableRandom(1);
        long[] hashes =
                random.longs(VALUE_COUNT + 1).map(hash -> hash | fixedBits).toArray();
        try (State state = new State()) {
            Segment segment = state.getSegment(1);
            segment.setRoot(segment.getImage().allocate(1));
            HashIndex.Builder builder = index.rebuild(segment, VALUE_COUNT);
            for (int value = 1; value <= VALUE_COUNT; value++) {
                builder.add(hashes[value], value);
            }
            for (int step = 0; step < 2_000; step++) {
                int value = 1 + random.nextInt(VALUE_COUNT);
                assertThat(listCandidates(hashes[value])).containsOnlyOnce(value);
                index.remove(hashes[value], value);
                assertThat(listCandidates(hashes[value])).doesNotContain(value);
                hashes[value] = random.nextLong() | fixedBits;
                index.add(hashes[value], value);
            }
        }
    }

    private List<Integer> listCandidates(long hash) {
        List<Integer> values = new ArrayList<>();
        for (int value = index.findFirst(hash); value != HashIndex.END; value = index.findNext()) {
            values.add(value);
        }
        return values;
    }
}
