package io.cinnabar.engine.details;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReferencedIdsTests {
    private static final int DETAILS_BYTES = 48;
    private static final int RECORD_BYTES = 64;
    private static final int BATCH_LENGTH = 100;

    @ParameterizedTest
    @ValueSource(longs = {1000, 65_537, 1_000_000, 1L << 40})
    void batchesHaveEachIncludedIdOnceAndAscend(long idBound) {
        Random random = new Random(idBound);
        ReferencedIds ids = new ReferencedIds(id -> id % 7 != 0);
        TreeSet<Long> expectedIds = new TreeSet<>();
        for (int partitionIndex = 0; partitionIndex < 20; partitionIndex++) {
            long[] addedIds = random.longs(100L * partitionIndex, 1, idBound).toArray();
            ids.addIds(consumer -> Arrays.stream(addedIds).forEach(id -> consumer.accept(id, DETAILS_BYTES)));
            Arrays.stream(addedIds).filter(id -> id % 7 != 0).forEach(expectedIds::add);
        }

        List<Long> actualIds = new ArrayList<>();
        while (actualIds.size() < expectedIds.size()) {
            long[] batch = ids.takeIds(BATCH_LENGTH * RECORD_BYTES);
            assertThat(batch).hasSize(Math.min(BATCH_LENGTH, expectedIds.size() - actualIds.size()));
            Arrays.stream(batch).forEach(actualIds::add);
        }

        assertThat(actualIds).isEqualTo(List.copyOf(expectedIds));
        assertThat(ids.takeIds(1)).isEmpty();
    }
}
