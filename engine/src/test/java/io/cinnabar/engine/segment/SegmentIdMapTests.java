package io.cinnabar.engine.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentIdMapTests {
    @ParameterizedTest
    @ValueSource(ints = {12, 3000})
    void matchesAHashMap(int keyCount) {
        SplittableRandom random = new SplittableRandom(keyCount);
        SegmentIdMap map = new SegmentIdMap(0);
        Map<Long, Integer> expected = new HashMap<>();
        for (int id = 1; id < 50_000; id++) {
            long key = random.nextInt(keyCount);
            long[] keys = {key};
            map.replaceByIds(keys, 1);
            assertThat(map.getId(key)).isEqualTo(keys[0]).isEqualTo(expected.getOrDefault(key, SegmentTable.ABSENT_ID));
            if (expected.putIfAbsent(key, id) == null) {
                map.add(key, id);
            } else if (random.nextBoolean()) {
                expected.remove(key);
                map.remove(key);
            }
        }
        assertThat(map.getSize()).isEqualTo(expected.size());
    }
}
