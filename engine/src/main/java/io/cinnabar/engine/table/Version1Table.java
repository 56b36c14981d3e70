package io.cinnabar.engine.table;

import static io.cinnabar.engine.table.Records.COMMON_HEADER_BYTES;
import static io.cinnabar.engine.table.Records.EXPIRING_COUNT_OFFSET;
import static io.cinnabar.engine.table.Records.RECLAIM_TIME_OFFSET;
import static io.cinnabar.engine.table.Records.RECORD_COUNT_OFFSET;
import static io.cinnabar.engine.table.Records.RECORD_HEADER_BYTES;
import static io.cinnabar.engine.table.Records.REMOVED_BYTES_OFFSET;

import io.cinnabar.engine.PartBuffer;

/**
 * Changes a table exactly as format version 1 did, for the entries of an old log. Offset 0 has the slot count, and the
 * slots (linear probing) precede the records: each is 0, or 6 bits of an unkeyed hash and 26 bits of record offset + 1.
 * Nothing reads them any more.
 */
final class Version1Table {
    private static final int SLOT_COUNT_OFFSET = 0;
    private static final int OFFSET_MASK = (1 << 26) - 1;
    private static final int MIN_SLOT_COUNT = 4;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final RecordTable table;
    private final PartBuffer buffer;

    Version1Table(RecordTable table, PartBuffer buffer) {
        this.table = table;
        this.buffer = buffer;
    }

    int getRecordsOffset() {
        return getSlotOffset(buffer.getInt(SLOT_COUNT_OFFSET));
    }

    int getRecordBytes() {
        return buffer.getLength() - getRecordsOffset();
    }

    void create() {
        table.resize(getSlotOffset(MIN_SLOT_COUNT));
        buffer.putInt(SLOT_COUNT_OFFSET, MIN_SLOT_COUNT);
    }

    void rebuildIfSlotsAreFull() {
        if (5L * (buffer.getInt(RECORD_COUNT_OFFSET) + 1) > 4L * buffer.getInt(SLOT_COUNT_OFFSET)) {
            rebuild();
        }
    }

    void addSlot(int record) {
        int slotCount = buffer.getInt(SLOT_COUNT_OFFSET);
        long product = (table.getIdHigh(record) * HASH_MULTIPLIER + table.getIdLow(record)) * HASH_MULTIPLIER;
        long hash = (product ^ product >>> Integer.SIZE) * HASH_MULTIPLIER;
        int slot = (int) (((hash >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
        while (buffer.getInt(getSlotOffset(slot)) != 0) {
            slot = slot + 1 == slotCount ? 0 : slot + 1;
        }
        buffer.putInt(
                getSlotOffset(slot),
                ((int) hash & ~OFFSET_MASK) | (record - RECORD_HEADER_BYTES - getRecordsOffset() + 1));
    }

    void rebuild() {
        table.prepareForWrite();
        table.dropIndex();
        int oldRecordsOffset = getRecordsOffset();
        int recordBytes = compactRecords() - oldRecordsOffset;
        if (recordBytes == 0) {
            table.resize(0);
            return;
        }
        buffer.putInt(SLOT_COUNT_OFFSET, chooseSlotCount());
        int recordsOffset = getRecordsOffset();
        int partLength = recordsOffset + recordBytes;
        table.resize(Math.max(partLength, buffer.getLength()));
        buffer.moveBytes(oldRecordsOffset, recordsOffset, recordBytes);
        table.resize(partLength);
        buffer.clearBytes(COMMON_HEADER_BYTES, recordsOffset - COMMON_HEADER_BYTES);
        for (int record = recordsOffset + RECORD_HEADER_BYTES;
                record <= partLength;
                record += Records.getLength(buffer, record)) {
            addSlot(record);
        }
    }

    private int chooseSlotCount() {
        int slotCount = MIN_SLOT_COUNT + (int) (buffer.getInt(RECORD_COUNT_OFFSET) * 7L / 4);
        int oldSlotCount = buffer.getInt(SLOT_COUNT_OFFSET);
        return Math.abs(oldSlotCount - slotCount) <= slotCount >> 3 ? oldSlotCount : slotCount;
    }

    /** Moves the visible records together, updates the header for them, and returns the offset of their end. */
    private int compactRecords() {
        int targetRecord = getRecordsOffset() + RECORD_HEADER_BYTES;
        int recordCount = 0;
        int expiringCount = 0;
        long lifetimeSum = 0;
        for (int record = targetRecord, nextRecord; record <= buffer.getLength(); record = nextRecord) {
            nextRecord = record + Records.getLength(buffer, record);
            long discardTime = table.getDiscardTime(record);
            if (discardTime > table.getLogTime()) {
                targetRecord = Records.moveRun(buffer, record, nextRecord, targetRecord);
                recordCount++;
                if (discardTime != RecordTable.NEVER) {
                    expiringCount++;
                    lifetimeSum += discardTime - table.getLogTime();
                }
            }
        }
        buffer.putInt(RECORD_COUNT_OFFSET, recordCount);
        buffer.putInt(REMOVED_BYTES_OFFSET, 0);
        buffer.putInt(EXPIRING_COUNT_OFFSET, expiringCount);
        buffer.putLong(
                RECLAIM_TIME_OFFSET,
                expiringCount == 0 ? RecordTable.NEVER : table.getLogTime() + lifetimeSum / expiringCount);
        return targetRecord - RECORD_HEADER_BYTES;
    }

    private static int getSlotOffset(int slot) {
        return COMMON_HEADER_BYTES + slot * Integer.BYTES;
    }
}
