package io.cinnabar.engine.partition;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.ResultCode;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;

/**
 * One page of a scan. Segments are visited by partition and then by key, an order that
 * depends on the keys alone, so any replica continues a scan that another began.
 *
 * <pre>
 * result  u8 {@link ResultCode#EXECUTED}, bool hasNextPage, i64 first key of the next page (unused if false),
 *         then per segment: i32 length, the state machine's result
 * </pre>
 */
public final class SegmentScan {
    /** Bounds the time for which a page holds up its partitions. */
    public static final int MAX_SEGMENT_COUNT = 1024;

    /** A page ends with the segment that takes it to this size. */
    private static final int PAGE_BYTES = 128 * 1024;

    private static final int MAX_PARTITION_COUNT = 32;

    private SegmentScan() {}

    /** Returns the number after the last partition that a page reads. The first is that of {@code firstKey}. */
    public static int getEndPartition(long firstKey) {
        return Math.min(Partition.COUNT, Partition.getNumber(firstKey) + MAX_PARTITION_COUNT);
    }

    /** Appends the page that starts at {@code firstKey}. {@code segmentReader} appends one segment's sized result. */
    static void writePage(State state, long firstKey, ByteWriter result, LongConsumer segmentReader) {
        LongArrayList keys = new LongArrayList();
        int partitionNumber = Partition.getNumber(firstKey);
        for (; partitionNumber < getEndPartition(firstKey) && keys.size() <= MAX_SEGMENT_COUNT; partitionNumber++) {
            Partition partition = state.getPartition(partitionNumber);
            // Flipping the sign bit makes the signed order the unsigned one, in which a partition's number is first.
            long minKey = partitionNumber == Partition.getNumber(firstKey) ? firstKey : 0;
            IntStream.range(0, partition.getSegmentCount())
                    .mapToLong(row -> partition.getKey(row) ^ Long.MIN_VALUE)
                    .filter(flippedKey -> flippedKey >= (minKey ^ Long.MIN_VALUE))
                    .sorted()
                    .forEachOrdered(flippedKey -> keys.addLong(flippedKey ^ Long.MIN_VALUE));
        }
        int flagOffset = result.writeEnum(ResultCode.EXECUTED).reserve(1 + Long.BYTES);
        int rowsOffset = result.getLength();
        int rowCount = 0;
        while (rowCount < Math.min(keys.size(), MAX_SEGMENT_COUNT) && result.getLength() - rowsOffset < PAGE_BYTES) {
            segmentReader.accept(keys.getLong(rowCount++));
        }
        // The header has a fixed length, because rows must not move: details are copied into them later, by offset.
        boolean isPageFull = rowCount < keys.size();
        result.getArray()[flagOffset] = (byte) (isPageFull || partitionNumber < Partition.COUNT ? 1 : 0);
        Bytes.putLong(result.getArray(), flagOffset + 1, isPageFull ? keys.getLong(rowCount) : partitionNumber);
    }
}
