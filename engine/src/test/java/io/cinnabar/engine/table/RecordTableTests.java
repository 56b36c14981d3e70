package io.cinnabar.engine.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import io.cinnabar.engine.segment.RequestContext;
import io.cinnabar.engine.segment.SegmentMemory;
import io.cinnabar.engine.segment.SegmentTable;
import io.cinnabar.protocol.Envelope;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A payload is the i64 discard time and padding. */
class RecordTableTests {
    private static final int PART = 1;

    private final SegmentMemory memory = new SegmentMemory(2, 0, () -> {});
    private final SegmentTable segments = new SegmentTable(memory);
    private final RequestContext context = new RequestContext(memory);
    private final RecordTable table = new RecordTable(this::readDiscardTime);
    private SegmentAccess segment;
    private long logTime = 1;
    private int visitCount;

    @BeforeEach
    void createSegment() {
        int id = segments.addEmpty(1);
        context.begin(segments.getSegmentsById(), 0, 0, true);
        context.declare(1, id, Envelope.ALL_PARTS);
        segment = context.getSegment(0);
        advanceTime(0);
    }

    @AfterEach
    void freeSegment() {
        segments.free();
        assertThat(memory.getUsage().allocatedBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 8, 10", "2, 200, 500", "3, 3000, 400", "4, 3000, 20000", "5, 100000, 3000"})
    void matchesAMapAcrossTheUpgradeAndLostIndexes(long seed, int idCount, int maxLifetime) {
        SplittableRandom random = new SplittableRandom(seed);
        Map<Long, Long> discardTimesById = new HashMap<>();
        for (int step = 0; step < 60_000; step++) {
            context.setFormatVersion(step < 10_000 ? FormatVersion.FIRST : FormatVersion.CURRENT);
            advanceTime(random.nextInt(10_000) == 0 ? maxLifetime / 2 : random.nextInt(2));
            long id = random.nextInt(idCount);
            int record = table.find(0, id);
            long discardTime = discardTimesById.getOrDefault(id, 0L);
            assertThat(record == RecordTable.NOT_FOUND ? 0 : table.getBuffer().getLong(record))
                    .isEqualTo(discardTime > logTime ? discardTime : 0);
            if (record == RecordTable.NOT_FOUND) {
                discardTime = random.nextInt(20) == 0 ? RecordTable.NEVER : logTime + 1 + random.nextInt(maxLifetime);
                insert(0, id, discardTime, random.nextInt(random.nextInt(500) == 0 ? 20_000 : 16));
                discardTimesById.put(id, discardTime);
            } else if (random.nextBoolean()) {
                table.prepareForWrite();
                table.remove(record);
                discardTimesById.remove(id);
            }
            if (random.nextInt(1500) == 0) {
                discardTimesById.values().removeIf(time -> time <= logTime);
                assertThat(listIds()).isEqualTo(discardTimesById.keySet());
                segment.resizeIndex(PART, 0, new PartBuffer());
            } else if (random.nextInt(1500) == 0) {
                table.sweep();
            }
        }
    }

    @Test
    void insertionVisitsABoundedNumberOfRecordsInALargeTable() {
        int liveCount = 50_000;
        int maxVisitCount = 0;
        long totalVisitCount = 0;
        for (int id = 0; id < 6 * liveCount; id++) {
            advanceTime(1);
            visitCount = 0;
            table.find(0, id);
            insert(0, id, logTime + liveCount, 8);
            maxVisitCount = Math.max(maxVisitCount, visitCount);
            totalVisitCount += id >= 3 * liveCount ? visitCount : 0;
        }

        assertThat(maxVisitCount).isLessThan(300);
        // As a ring, the table visits a record only to drop it.
        assertThat(totalVisitCount).isLessThan(4L * liveCount);
        assertThat(segment.getPartLength(PART)).isLessThan(liveCount * 34 * 3 / 2);
    }

    @Test
    void idsThatCollidedInVersion1AreSpreadOverTheBuckets() {
        int idCount = 40_000;
        int length = RecordIndex.chooseLength(idCount);
        int[] loads = new int[length / RecordIndex.BUCKET_BYTES];
        for (long high = 0; high < idCount; high++) {
            long hash = KeyedHash.hashId(high, -high * 0x9E3779B97F4A7C15L);
            loads[RecordIndex.getHomeBucket(hash, length) / RecordIndex.BUCKET_BYTES]++;
        }

        // The mean is 7, so a load of 50 has a probability below 2^-70.
        assertThat(Arrays.stream(loads).max().orElseThrow()).isLessThan(50);
    }

    @Test
    void findsEveryRecordWhileTheIndexDoubles() {
        SplittableRandom random = new SplittableRandom(1);
        int lifetime = 70_000;
        for (int id = 0; id < 2 * lifetime; id++) {
            advanceTime(1);
            assertThat(table.find(0, id)).isEqualTo(RecordTable.NOT_FOUND);
            insert(0, id, logTime + (id % 3 == 0 ? 100 : lifetime), 0);
            int earlierId = random.nextInt(id + 1);
            boolean isVisible = id - earlierId < (earlierId % 3 == 0 ? 100 : lifetime);
            assertThat(table.find(0, earlierId) != RecordTable.NOT_FOUND).isEqualTo(isVisible);
        }
    }

    @Test
    void reusedIdHasOneIndexEntry() {
        for (int id = 1; id < 20_000; id++) {
            insert(0, id, RecordTable.NEVER, 0);
        }
        for (int count = 0; count < 2000; count++) {
            advanceTime(1);
            visitCount = 0;
            assertThat(table.find(0, 0)).isEqualTo(RecordTable.NOT_FOUND);
            assertThat(visitCount).isLessThanOrEqualTo(1);
            insert(0, 0, logTime + 1, 0);
        }
    }

    private long readDiscardTime(PartBuffer buffer, int record) {
        visitCount++;
        return buffer.getLong(record);
    }

    private void advanceTime(long millis) {
        logTime += millis;
        table.wrap(segment, PART, logTime);
    }

    private void insert(long idHigh, long idLow, long discardTime, int paddingBytes) {
        int record = table.insert(idHigh, idLow, Long.BYTES + paddingBytes, discardTime);
        table.getBuffer().putLong(record, discardTime);
    }

    private Set<Long> listIds() {
        Set<Long> ids = new HashSet<>();
        for (int record = table.findFirst(); record != RecordTable.NOT_FOUND; record = table.findNext(record)) {
            assertThat(ids.add(table.getIdLow(record))).isTrue();
        }
        return ids;
    }
}
