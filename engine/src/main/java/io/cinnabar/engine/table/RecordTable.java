package io.cinnabar.engine.table;

import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * A flyweight hash table of variable-length records with 128-bit ids, in one part. An empty table is an empty part.
 *
 * <pre>
 *  0  i32  slot count
 *  4  i32  record count, removed and discarded records included
 *  8  i32  bytes of removed records
 * 12  i32  a counter for the owner
 * 16  i64  log time from which a sweep rebuilds the table
 * 24  i32  count of the records that are not removed and have a discard time
 * 28  slots (linear probing), each 0 or: 6 bits of the hash, 26 bits of record offset + 1
 *     records in order of insertion, each: u16 length and removed flag, i128 id, payload
 * </pre>
 *
 * A record is invisible once it is removed or its discard time is reached, so visibility never depends on when space is
 * reclaimed. A rebuild reclaims it, after a number of changes proportional to the table's size: all operations take
 * amortized constant time. Methods identify a record by the offset of its payload, which {@link #insert},
 * {@link #remove}, {@link #makeRoom} and {@link #sweep} invalidate. Confined to one thread.
 */
public final class RecordTable {
    /** Tells from a record's payload when it disappears. */
    @FunctionalInterface
    public interface DiscardPolicy {
        /** Returns the first log time at which the record is invisible, or {@link #NEVER}. */
        long getDiscardTime(PartBuffer buffer, int payloadOffset);
    }

    public static final long NEVER = Long.MAX_VALUE;
    public static final int NOT_FOUND = -1;
    public static final int MAX_PAYLOAD_LENGTH = 32_000;

    /** The largest argument of {@link #makeRoom}; the rest of the offset range is left for removed records. */
    public static final int MAX_CAPACITY_BYTES = 48 * 1024 * 1024;

    private static final int SLOT_COUNT_OFFSET = 0;
    private static final int RECORD_COUNT_OFFSET = 4;
    private static final int REMOVED_BYTES_OFFSET = 8;
    private static final int COUNTER_OFFSET = 12;
    private static final int RECLAIM_TIME_OFFSET = 16;
    private static final int EXPIRING_COUNT_OFFSET = 24;
    private static final int SLOTS_OFFSET = 28;

    private static final int RECORD_HEADER_BYTES = 18;
    private static final int REMOVED_FLAG = 0x8000;
    private static final int OFFSET_BITS = 26;
    private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
    private static final int MIN_SLOT_COUNT = 4;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int TYPICAL_PROBE_COUNT = 6;
    private static final int TYPICAL_RECORD_BYTES = 48;

    /** Bounds the rebuilds that refused insertions cause in a full table. */
    private static final long FULL_RECLAIM_INTERVAL_MILLIS = 1000;

    private final DiscardPolicy discardPolicy;
    private final PartBuffer buffer = new PartBuffer();
    private @Nullable SegmentAccess segment;
    private int part;
    private long logTime;

    public RecordTable(DiscardPolicy discardPolicy) {
        this.discardPolicy = discardPolicy;
    }

    /** Returns the hash that selects an id's slot. It is part of the stored format. */
    public static long hashId(long idHigh, long idLow) {
        long product = (idHigh * HASH_MULTIPLIER + idLow) * HASH_MULTIPLIER;
        return (product ^ product >>> Integer.SIZE) * HASH_MULTIPLIER;
    }

    /** For prefetching: reports the slots that a typical lookup reads, in the non-empty table at {@code address}. */
    public static void listSlotAddresses(long address, long idHash, LongConsumer consumer) {
        int slotCount = UnsafeApi.getInt(address + SLOT_COUNT_OFFSET);
        int index = getHomeIndex(idHash, slotCount);
        consumer.accept(address + getSlotOffset(index));
        consumer.accept(address + getSlotOffset(Math.min(index + TYPICAL_PROBE_COUNT, slotCount - 1)));
    }

    /** For prefetching: reports the records that a lookup compares, in the non-empty table at {@code address}. */
    public static void listRecordAddresses(long address, int length, long idHash, LongConsumer consumer) {
        int slotCount = UnsafeApi.getInt(address + SLOT_COUNT_OFFSET);
        int tag = getTag(idHash);
        for (int index = getHomeIndex(idHash, slotCount); ; index = getNextIndex(index, slotCount)) {
            int slot = UnsafeApi.getInt(address + getSlotOffset(index));
            if (slot == 0) {
                return;
            }
            if ((slot & ~OFFSET_MASK) == tag) {
                int recordOffset = getRecordOffset(slot, slotCount);
                consumer.accept(address + recordOffset);
                consumer.accept(address + Math.min(recordOffset + TYPICAL_RECORD_BYTES, length) - 1);
            }
        }
    }

    /** Points the table at a part, for reading. */
    public void wrap(SegmentAccess newSegment, int newPart, long newLogTime) {
        segment = newSegment;
        part = newPart;
        logTime = newLogTime;
        newSegment.wrapForRead(newPart, buffer);
    }

    /** Returns the view in which payload offsets are valid. */
    public PartBuffer getBuffer() {
        return buffer;
    }

    /** Must precede a write through {@link #getBuffer}, except to the record that was just inserted. */
    public void prepareForWrite() {
        getSegment().wrapForWrite(part, buffer);
    }

    /** Returns the visible record with the id, or {@link #NOT_FOUND}. */
    public int find(long idHigh, long idLow) {
        if (isEmpty()) {
            return NOT_FOUND;
        }
        int slotCount = buffer.getInt(SLOT_COUNT_OFFSET);
        long hash = hashId(idHigh, idLow);
        int tag = getTag(hash);
        for (int index = getHomeIndex(hash, slotCount); ; index = getNextIndex(index, slotCount)) {
            int slot = buffer.getInt(getSlotOffset(index));
            if (slot == 0) {
                return NOT_FOUND;
            }
            if ((slot & ~OFFSET_MASK) == tag) {
                int record = getRecordOffset(slot, slotCount) + RECORD_HEADER_BYTES;
                if (getIdLow(record) == idLow && getIdHigh(record) == idHigh && isVisible(record)) {
                    return record;
                }
            }
        }
    }

    /** Returns the first visible record in order of insertion, or {@link #NOT_FOUND}. */
    public int findFirst() {
        return isEmpty() ? NOT_FOUND : findVisible(getRecordsOffset() + RECORD_HEADER_BYTES);
    }

    public int findNext(int record) {
        return findVisible(record + getRecordLength(record));
    }

    public long getIdHigh(int record) {
        return buffer.getLong(record - 2 * Long.BYTES);
    }

    public long getIdLow(int record) {
        return buffer.getLong(record - Long.BYTES);
    }

    public int getPayloadLength(int record) {
        return getRecordLength(record) - RECORD_HEADER_BYTES;
    }

    /** Returns the owner's counter, which is 0 in an empty table. */
    public int getCounter() {
        return isEmpty() ? 0 : buffer.getInt(COUNTER_OFFSET);
    }

    /** Adds to the counter of a non-empty table that is prepared for writing. */
    public void addToCounter(int delta) {
        addToInt(COUNTER_OFFSET, delta);
    }

    /** Returns whether the records take less than {@code capacityBytes}, if necessary after reclaiming space. */
    public boolean makeRoom(int capacityBytes) {
        if (getRecordBytes() < capacityBytes) {
            return true;
        }
        sweep();
        if (getRecordBytes() < capacityBytes) {
            return true;
        }
        if (buffer.getLong(RECLAIM_TIME_OFFSET) > logTime + FULL_RECLAIM_INTERVAL_MILLIS) {
            prepareForWrite();
            buffer.putLong(RECLAIM_TIME_OFFSET, logTime + FULL_RECLAIM_INTERVAL_MILLIS);
        }
        return false;
    }

    /** Adds a record whose id is not visible. The caller then writes a payload that has {@code discardTime}. */
    public int insert(long idHigh, long idLow, int payloadLength, long discardTime) {
        if (!isEmpty() && 5L * (buffer.getInt(RECORD_COUNT_OFFSET) + 1) > 4L * buffer.getInt(SLOT_COUNT_OFFSET)) {
            rebuild();
        }
        boolean isNew = isEmpty();
        int recordOffset = isNew ? getSlotOffset(MIN_SLOT_COUNT) : buffer.getLength();
        if (payloadLength > MAX_PAYLOAD_LENGTH || getRecordBytes() >= OFFSET_MASK) {
            throw new IllegalStateException(
                    "payloadLength=%d does not fit after recordBytes=%d".formatted(payloadLength, getRecordBytes()));
        }
        int record = recordOffset + RECORD_HEADER_BYTES;
        getSegment().resizePart(part, record + payloadLength, buffer);
        if (isNew) {
            buffer.putInt(SLOT_COUNT_OFFSET, MIN_SLOT_COUNT);
        }
        if (isNew || buffer.getLong(RECLAIM_TIME_OFFSET) == NEVER) {
            buffer.putLong(RECLAIM_TIME_OFFSET, discardTime);
        }
        addToInt(EXPIRING_COUNT_OFFSET, discardTime == NEVER ? 0 : 1);
        addToInt(RECORD_COUNT_OFFSET, 1);
        buffer.putChar(recordOffset, (char) (RECORD_HEADER_BYTES + payloadLength));
        buffer.putLong(record - 2 * Long.BYTES, idHigh);
        buffer.putLong(record - Long.BYTES, idLow);
        addSlot(record, hashId(idHigh, idLow), buffer.getInt(SLOT_COUNT_OFFSET));
        return record;
    }

    /** Must precede a write that makes the record's discard time {@link #NEVER}. It spares the next sweep a rebuild. */
    public void prepareForPermanence(int record) {
        if (getDiscardTime(record) != NEVER) {
            addToInt(EXPIRING_COUNT_OFFSET, -1);
            if (buffer.getInt(EXPIRING_COUNT_OFFSET) == 0) {
                buffer.putLong(RECLAIM_TIME_OFFSET, NEVER);
            }
        }
    }

    /** Removes a record of a table that is prepared for writing. */
    public void remove(int record) {
        prepareForPermanence(record);
        int recordLength = getRecordLength(record);
        buffer.putChar(record - RECORD_HEADER_BYTES, (char) (recordLength | REMOVED_FLAG));
        addToInt(REMOVED_BYTES_OFFSET, recordLength);
        if (8L * buffer.getInt(REMOVED_BYTES_OFFSET) > getRecordBytes()) {
            rebuild();
        }
    }

    /** Reclaims discarded records if enough are due, and otherwise writes nothing. */
    public void sweep() {
        if (!isEmpty() && logTime >= buffer.getLong(RECLAIM_TIME_OFFSET)) {
            rebuild();
        }
    }

    private void rebuild() {
        prepareForWrite();
        buffer.prefetch();
        int oldRecordsOffset = getRecordsOffset();
        int recordBytes = compactRecords() - oldRecordsOffset;
        if (recordBytes == 0) {
            getSegment().resizePart(part, 0, buffer);
            return;
        }
        int slotCount = chooseSlotCount();
        int recordsOffset = getSlotOffset(slotCount);
        int partLength = recordsOffset + recordBytes;
        if (partLength > buffer.getLength()) {
            getSegment().resizePart(part, partLength, buffer);
        }
        buffer.moveBytes(oldRecordsOffset, recordsOffset, recordBytes);
        getSegment().resizePart(part, partLength, buffer);
        buffer.putInt(SLOT_COUNT_OFFSET, slotCount);
        buffer.clearBytes(SLOTS_OFFSET, recordsOffset - SLOTS_OFFSET);
        addSlots(slotCount);
    }

    /** Aims at a load factor of 0.57, and keeps a count that is close so that the records need not move again. */
    private int chooseSlotCount() {
        int slotCount = MIN_SLOT_COUNT + (int) (buffer.getInt(RECORD_COUNT_OFFSET) * 7L / 4);
        int oldSlotCount = buffer.getInt(SLOT_COUNT_OFFSET);
        return Math.abs(oldSlotCount - slotCount) <= slotCount >> 3 ? oldSlotCount : slotCount;
    }

    private void addSlots(int slotCount) {
        int end = buffer.getLength();
        for (int record = getSlotOffset(slotCount) + RECORD_HEADER_BYTES;
                record <= end;
                record += getRecordLength(record)) {
            addSlot(record, hashId(getIdHigh(record), getIdLow(record)), slotCount);
        }
    }

    /** Moves the visible records together, updates the header for them, and returns the offset of their end. */
    private int compactRecords() {
        int targetOffset = getRecordsOffset();
        int runOffset = targetOffset;
        int recordCount = 0;
        int expiringCount = 0;
        long lifetimeSum = 0;
        int offset = targetOffset;
        int end = buffer.getLength();
        while (offset < end) {
            int record = offset + RECORD_HEADER_BYTES;
            int nextOffset = offset + getRecordLength(record);
            long discardTime = getDiscardTime(record);
            if (discardTime <= logTime) {
                targetOffset = moveRun(runOffset, offset, targetOffset);
                runOffset = nextOffset;
            } else {
                recordCount++;
                if (discardTime != NEVER) {
                    expiringCount++;
                    lifetimeSum += discardTime - logTime;
                }
            }
            offset = nextOffset;
        }
        buffer.putInt(RECORD_COUNT_OFFSET, recordCount);
        buffer.putInt(REMOVED_BYTES_OFFSET, 0);
        buffer.putInt(EXPIRING_COUNT_OFFSET, expiringCount);
        // The mean, not the minimum: one short lifetime among many long ones must not cause a rebuild per sweep.
        buffer.putLong(RECLAIM_TIME_OFFSET, expiringCount == 0 ? NEVER : logTime + lifetimeSum / expiringCount);
        return moveRun(runOffset, offset, targetOffset);
    }

    private int moveRun(int startOffset, int endOffset, int targetOffset) {
        buffer.moveBytes(startOffset, targetOffset, endOffset - startOffset);
        return targetOffset + endOffset - startOffset;
    }

    private void addSlot(int record, long hash, int slotCount) {
        int index = getHomeIndex(hash, slotCount);
        while (buffer.getInt(getSlotOffset(index)) != 0) {
            index = getNextIndex(index, slotCount);
        }
        buffer.putInt(
                getSlotOffset(index), getTag(hash) | (record - RECORD_HEADER_BYTES - getSlotOffset(slotCount) + 1));
    }

    private int findVisible(int firstRecord) {
        for (int record = firstRecord; record <= buffer.getLength(); record += getRecordLength(record)) {
            if (isVisible(record)) {
                return record;
            }
        }
        return NOT_FOUND;
    }

    private boolean isVisible(int record) {
        return logTime < getDiscardTime(record);
    }

    private long getDiscardTime(int record) {
        boolean isRemoved = (buffer.getChar(record - RECORD_HEADER_BYTES) & REMOVED_FLAG) != 0;
        return isRemoved ? Long.MIN_VALUE : discardPolicy.getDiscardTime(buffer, record);
    }

    private int getRecordLength(int record) {
        return buffer.getChar(record - RECORD_HEADER_BYTES) & (REMOVED_FLAG - 1);
    }

    private boolean isEmpty() {
        return buffer.getLength() == 0;
    }

    private int getRecordBytes() {
        return isEmpty() ? 0 : buffer.getLength() - getRecordsOffset();
    }

    private int getRecordsOffset() {
        return getSlotOffset(buffer.getInt(SLOT_COUNT_OFFSET));
    }

    private void addToInt(int offset, int delta) {
        buffer.putInt(offset, buffer.getInt(offset) + delta);
    }

    private SegmentAccess getSegment() {
        return Objects.requireNonNull(segment, "the table is not wrapped");
    }

    private static int getSlotOffset(int index) {
        return SLOTS_OFFSET + index * Integer.BYTES;
    }

    private static int getRecordOffset(int slot, int slotCount) {
        return getSlotOffset(slotCount) + (slot & OFFSET_MASK) - 1;
    }

    private static int getNextIndex(int index, int slotCount) {
        return index + 1 == slotCount ? 0 : index + 1;
    }

    private static int getHomeIndex(long hash, int slotCount) {
        return (int) (((hash >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
    }

    private static int getTag(long hash) {
        return (int) hash & ~OFFSET_MASK;
    }
}
