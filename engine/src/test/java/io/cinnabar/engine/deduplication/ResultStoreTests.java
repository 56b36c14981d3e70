package io.cinnabar.engine.deduplication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.IndexBuffer;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.engine.partition.State;
import java.util.Arrays;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** No choice of request ids, and no size of the store, makes one command slow. */
final class ResultStoreTests {
    private static final long KEY = 7;
    private static final long NOW = 1_800_000_000_000L;
    private static final int RECORD_BYTES = ResultRecords.HEADER_BYTES + Long.BYTES;
    private static final int LIVE_COUNT = 50_000;

    /** The most records that one command may move or drop. */
    private static final int MAX_VISIT_COUNT = 300;

    private static final int ENTRIES_PER_BUCKET = 5;

    private final State state = new State();
    private final Segment shared = state.getSharedSegment(0);
    private final ResultStore store = new ResultStore();

    @AfterEach
    void closeState() {
        state.close();
    }

    @Test
    void identitiesThatCollideUnderUnkeyedHashesAreSpreadOverTheBuckets() {
        assertSpread(id -> ResultIndex.computeHash(KEY, id, -id * 0x9E3779B97F4A7C15L));
        assertSpread(id -> ResultIndex.computeHash(KEY, id, id));
        assertSpread(id -> ResultIndex.computeHash(KEY, id, -id));
        assertSpread(id -> ResultIndex.computeHash(KEY, id << Integer.SIZE, 0));
        assertSpread(id -> ResultIndex.computeHash(KEY, 0, id << Integer.SIZE));
        assertSpread(id -> ResultIndex.computeHash(id, id, 0));
    }

    @Test
    void growingIndexMovesABoundedNumberOfEntriesInEachInsertion() {
        insertResult(0, NOW);
        store.buildIndex(shared, NOW);
        int growthCount = 0;
        int growthId = 0;
        for (int id = 1; id < 4 * LIVE_COUNT; id++) {
            int[] before = listIndexLengths();
            insertResult(id, NOW);
            int[] after = listIndexLengths();
            if (after[1] != before[1]) {
                assertThat(after[0]).as("the table that is still to be moved").isEqualTo(before[1]);
                growthId = id;
                growthCount++;
            } else if (after[0] < before[0]) {
                int entryCount = before[0] / Image.LINE_BYTES * ENTRIES_PER_BUCKET;
                assertThat(entryCount / (id - growthId)).isLessThan(MAX_VISIT_COUNT);
            }
            assertThat(store.findRecord(shared, KEY, 0, id / 2, NOW)).isNotEqualTo(Image.NULL);
        }
        assertThat(growthCount).isGreaterThan(10);
    }

    @Test
    void commandDropsABoundedNumberOfRecordsAndTheStoreStaysNearItsLiveSize() {
        for (int id = 0; id < 6 * LIVE_COUNT; id++) {
            // Halfway, all records expire at once.
            long logTime = NOW + id + (id < 3 * LIVE_COUNT ? 0 : 2 * LIVE_COUNT);
            int chunkBytes = ResultStore.getChunkBytes(shared);
            store.reclaim(shared, logTime);
            assertThat(chunkBytes - ResultStore.getChunkBytes(shared)).isLessThan(MAX_VISIT_COUNT * RECORD_BYTES);
            assertThat(store.findRecord(shared, KEY, 0, id, logTime)).isEqualTo(Image.NULL);
            insertResult(id, logTime);
        }
        assertThat(shared.getImage().getLength()).isLessThan(LIVE_COUNT * RECORD_BYTES * 3 / 2);
    }

    /** The mean load is below 5, so a load of 50 has a probability below 2^-70. */
    private static void assertSpread(LongToIntFunction hashFunction) {
        int bucketBits = 13;
        int[] loads = new int[1 << bucketBits];
        for (long id = 0; id < 40_000; id++) {
            loads[hashFunction.applyAsInt(id) >>> (Integer.SIZE - bucketBits)]++;
        }
        assertThat(Arrays.stream(loads).max().orElseThrow()).isLessThan(50);
    }

    private void insertResult(long id, long logTime) {
        store.insert(
                shared, new StoredResult(KEY, 0, id, 0, logTime + LIVE_COUNT, false, new byte[Long.BYTES]), logTime);
    }

    /** Returns the lengths of the two tables, ascending. */
    private int[] listIndexLengths() {
        IndexBuffer view = new IndexBuffer();
        return IntStream.range(0, Segment.INDEX_COUNT)
                .map(number -> {
                    shared.wrapIndex(number, view);
                    return view.getLength();
                })
                .sorted()
                .toArray();
    }
}
