package io.cinnabar.engine.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentScanTests {
    @ParameterizedTest
    @ValueSource(ints = {1, 7, 300, SegmentScan.MAX_SEGMENT_COUNT})
    void pagesVisitEachKeyOnceWhetherTheyAreSmallerOrLargerThanABucket(int pageSize) {
        // Only buckets 0, 1, 128 and 129 get random keys.
        LongStream randomKeys = new SplittableRandom(1).longs(1200).map(key -> key & ~0x7EL);
        List<Long> keys = LongStream.concat(LongStream.of(0, -1, Long.MIN_VALUE, Long.MAX_VALUE), randomKeys)
                .boxed()
                .toList();
        SegmentMemory memory = new SegmentMemory(Envelope.FIRST_APPLICATION_PART, 0, () -> {});
        SegmentTable table = new SegmentTable(memory);
        keys.forEach(table::addEmpty);
        List<Long> visitedKeys = new ArrayList<>();

        for (Long cursor = 0L; cursor != null; ) {
            ByteWriter request = new ByteWriter();
            int offset = Envelope.begin(request, 1);
            Envelope.writeKey(request, cursor, Envelope.ALL_PARTS);
            Envelope.end(request, offset);
            SegmentScan scan = new SegmentScan(table, request.finish(), offset, pageSize);
            assertThat(scan.getSegmentCount()).isEqualTo(Math.min(pageSize, keys.size() - visitedKeys.size()));
            for (int index = 0; index < scan.getSegmentCount(); index++) {
                ByteWriter read = new ByteWriter();
                scan.writeRead(index, read);
                visitedKeys.add(Envelope.getSegmentKey(read.getArray(), 0, 0));
            }
            cursor = readNextCursor(scan);
        }
        table.free();
        memory.close();

        assertThat(visitedKeys).containsExactlyInAnyOrderElementsOf(keys);
    }

    private static Long readNextCursor(SegmentScan scan) {
        ByteWriter result = new ByteWriter();
        scan.writeResultHeader(scan.getSegmentCount(), result);
        ByteReader reader = new ByteReader(result.finish());
        ResultCode.read(reader);
        return reader.readBoolean() ? reader.readLong() : null;
    }
}
