package io.cinnabar.migration;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.function.Consumer;

/**
 * The head of one segment of release 0.1: up to 64 parts of mutable bytes, each of which may have details.
 *
 * <pre>
 * head   u8 format version, i64 mask of the parts, i64 mask of the parts with details,
 *        per details: i64 generation, i32 length, i64 hash; per part: i32 length; per part: its bytes
 * table  version 1: i32 slot count, 24 bytes of counters, i32 slots, records
 *        version 2: a negative i32, 24 bytes of counters, i32 start and i32 end of a gap, records around the gap
 * record u16 length and removed flag, i128 id, payload
 * </pre>
 */
final class OldSegment {
    static final int RECORD_HEADER_BYTES = 18;

    private static final int COUNTERS_END = 28;
    private static final int GAP_START_OFFSET = 28;
    private static final int GAP_END_OFFSET = 32;
    private static final int GAP_FIELDS_END = 36;
    private static final int REMOVED_FLAG = 0x8000;

    /** Supplies the address of the details of one part. It is called by ascending part. */
    @FunctionalInterface
    interface DetailsLocator {
        long locateDetails(int length, long hash);
    }

    private final long key;
    private final byte[] head;
    private final int[] partOffsets = new int[Long.SIZE];
    private final int[] partLengths = new int[Long.SIZE];
    private final long[] detailsAddresses = new long[Long.SIZE];

    /** Throws {@link MalformedMessageException} unless {@code head} is well-formed. */
    OldSegment(long key, byte[] head, DetailsLocator locator) {
        this.key = key;
        this.head = head;
        ByteReader reader = new ByteReader(head);
        int version = reader.readUnsignedByte();
        if (version < FormatVersion.V1 || version > FormatVersion.V2) {
            throw new MalformedMessageException("segmentKey=%x has formatVersion=%d".formatted(key, version));
        }
        long partMask = reader.readLong();
        for (long mask = reader.readLong(); mask != 0; mask &= mask - 1) {
            reader.skip(Long.BYTES);
            detailsAddresses[Long.numberOfTrailingZeros(mask)] =
                    locator.locateDetails(reader.readInt(), reader.readLong());
        }
        for (long mask = partMask; mask != 0; mask &= mask - 1) {
            partLengths[Long.numberOfTrailingZeros(mask)] = reader.readInt();
        }
        for (long mask = partMask; mask != 0; mask &= mask - 1) {
            int part = Long.numberOfTrailingZeros(mask);
            partOffsets[part] = reader.skip(partLengths[part]);
        }
        reader.requireEnd();
    }

    long getKey() {
        return key;
    }

    int getPartLength(int part) {
        return partLengths[part];
    }

    ByteReader readPart(int part) {
        return new ByteReader(head, partOffsets[part], partLengths[part]);
    }

    long getDetailsAddress(int part) {
        return detailsAddresses[part];
    }

    /** Passes the id and payload of each record in a table that is not removed. It may be past its discard time. */
    void forEachRecord(int part, Consumer<ByteReader> consumer) {
        if (partLengths[part] == 0) {
            return;
        }
        int table = partOffsets[part];
        int end = table + partLengths[part];
        int slotCount = Bytes.getInt(head, table);
        if (slotCount > 0) {
            readRecords(table + COUNTERS_END + slotCount * Integer.BYTES, end, consumer);
        } else if (Bytes.getInt(head, table + GAP_END_OFFSET) == 0) {
            readRecords(table + GAP_FIELDS_END, end, consumer);
        } else {
            // The gap's bounds are offsets of payloads.
            int origin = table - RECORD_HEADER_BYTES;
            readRecords(table + GAP_FIELDS_END, origin + Bytes.getInt(head, table + GAP_START_OFFSET), consumer);
            readRecords(origin + Bytes.getInt(head, table + GAP_END_OFFSET), end, consumer);
        }
    }

    private void readRecords(int start, int end, Consumer<ByteReader> consumer) {
        ByteReader records = new ByteReader(head, start, end - start);
        ByteReader record = new ByteReader(head);
        while (records.getRemaining() > 0) {
            int lengthAndFlag = records.readUnsignedShort();
            int length = (lengthAndFlag & ~REMOVED_FLAG) - Short.BYTES;
            int offset = records.skip(length);
            if ((lengthAndFlag & REMOVED_FLAG) == 0) {
                consumer.accept(record.wrap(head, offset, length));
            }
        }
    }
}
