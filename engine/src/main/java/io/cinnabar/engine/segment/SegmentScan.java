package io.cinnabar.engine.segment;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.ResultCode;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/**
 * One page of a {@link StateMachine#isScan scan}. Segments are visited by sweep bucket and then by key, an order that
 * depends on the keys alone, so any replica continues a scan that another began.
 *
 * <pre>
 * result  u8 {@link ResultCode#EXECUTED}, bool hasNextPage, i64 first key of the next page if true,
 *         then per segment: i32 length, the state machine's result
 * </pre>
 */
public final class SegmentScan {
    /** Bounds the time for which a page occupies the dispatcher, and the size of its result. */
    public static final int MAX_SEGMENT_COUNT = 1024;

    private static final int BUCKET_BITS = Integer.numberOfTrailingZeros(SegmentTable.SWEEP_BUCKET_COUNT);

    private final byte[] array;
    private final int offset;
    private final int segmentCount;

    /** The keys of the page, followed by later ones if any exist. */
    private final LongArrayList keys = new LongArrayList();

    /** Selects up to {@code maxSegmentCount} segments for the scan whose envelope is at {@code offset}. */
    public SegmentScan(SegmentTable table, byte[] array, int offset, int maxSegmentCount) {
        this.array = array;
        this.offset = offset;
        long firstKey = Envelope.getSegmentKey(array, offset, 0);
        for (int bucket = SegmentTable.getSweepBucket(firstKey);
                bucket < SegmentTable.SWEEP_BUCKET_COUNT && keys.size() <= maxSegmentCount;
                bucket++) {
            Arrays.stream(table.getBucketIds(bucket))
                    .mapToLong(id -> toPosition(table.getKey(id)))
                    .filter(position -> position >= toPosition(firstKey))
                    .sorted()
                    .forEachOrdered(position -> keys.addLong(toKey(position)));
        }
        segmentCount = Math.min(keys.size(), maxSegmentCount);
    }

    public int getSegmentCount() {
        return segmentCount;
    }

    /** Appends the ordinary read of the page's segment at {@code index}. */
    public void writeRead(int index, ByteWriter target) {
        int bodyOffset = Envelope.getReadBodyOffset(array, offset);
        int readOffset = Envelope.begin(target, 1);
        Envelope.writeKey(target, keys.getLong(index), Envelope.getPartMask(array, offset, 0));
        target.writeBytes(array, bodyOffset, offset + Envelope.getLength(array, offset) - bodyOffset);
        Envelope.end(target, readOffset);
    }

    /** Starts the result of a page that ends after its first {@code resultCount} segments. */
    public void writeResultHeader(int resultCount, ByteWriter result) {
        boolean hasNextPage = resultCount < keys.size();
        result.writeEnum(ResultCode.EXECUTED).writeBoolean(hasNextPage);
        if (hasNextPage) {
            result.writeLong(keys.getLong(resultCount));
        }
    }

    /** Maps keys to numbers whose signed order is that of a scan. Key 0 is the first. */
    private static long toPosition(long key) {
        return Long.rotateRight(key, BUCKET_BITS) ^ Long.MIN_VALUE;
    }

    private static long toKey(long position) {
        return Long.rotateLeft(position ^ Long.MIN_VALUE, BUCKET_BITS);
    }
}
