package io.cinnabar.engine.deduplication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.engine.partition.State;
import org.junit.jupiter.api.Test;

/** Stores as many results in one partition as its real capacity admits. */
class ResultCapacityTests {
    private static final int CAPACITY_BYTES = 512 << 20;
    private static final long KEY = 7;
    private static final long NOW = 1_800_000_000_000L;

    @Test
    void fullStoreOfTheSmallestResultsIsIndexedWhileItGrowsAndAfterALoad() {
        try (State state = new State()) {
            Segment shared = state.getSharedSegment(0);
            ResultStore store = new ResultStore();
            int resultCount = 0;
            while (ResultStore.getChunkBytes(shared) < CAPACITY_BYTES) {
                store.insert(shared, new StoredResult(KEY, 0, resultCount++, 0, NOW + 60_000, false, new byte[1]), NOW);
                if (resultCount == 1) {
                    store.buildIndex(shared, NOW);
                }
            }
            assertThat(resultCount).isGreaterThan(13_000_000);
            assertFindsResults(store, shared, resultCount);

            store.buildIndex(shared, NOW);

            assertFindsResults(store, shared, resultCount);
        }
    }

    private static void assertFindsResults(ResultStore store, Segment shared, int resultCount) {
        for (int id = 0; id < resultCount; id += 1009) {
            assertThat(store.findRecord(shared, KEY, 0, id, NOW)).isNotEqualTo(Image.NULL);
        }
        assertThat(store.findRecord(shared, KEY, 0, resultCount, NOW)).isEqualTo(Image.NULL);
    }
}
