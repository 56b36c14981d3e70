package io.cinnabar.engine.table;

import io.cinnabar.engine.PartBuffer;

/**
 * The layout that all format versions of a {@link RecordTable} share. A record is named by the offset of its payload.
 *
 * <pre>
 *  0  i32  positive in version 1, and negative in version 2
 *  4  i32  record count, discarded records included
 *  8  i32  bytes of removed records
 * 12  i32  a counter for the owner
 * 16  i64  log time from which a sweep compacts the table
 * 24  i32  count of the records that are not removed and have a discard time
 * 28  what the version defines
 *     records, each: u16 length and removed flag, i128 id, payload
 * </pre>
 */
final class Records {
    static final int RECORD_COUNT_OFFSET = 4;
    static final int REMOVED_BYTES_OFFSET = 8;
    static final int COUNTER_OFFSET = 12;
    static final int RECLAIM_TIME_OFFSET = 16;
    static final int EXPIRING_COUNT_OFFSET = 24;
    static final int COMMON_HEADER_BYTES = 28;
    static final int RECORD_HEADER_BYTES = 18;

    static final int REMOVED_FLAG = 0x8000;

    private Records() {}

    static long getIdHigh(PartBuffer buffer, int record) {
        return buffer.getLong(record - 2 * Long.BYTES);
    }

    static long getIdLow(PartBuffer buffer, int record) {
        return buffer.getLong(record - Long.BYTES);
    }

    static boolean hasId(PartBuffer buffer, int record, long idHigh, long idLow) {
        return getIdLow(buffer, record) == idLow && getIdHigh(buffer, record) == idHigh;
    }

    /** Returns the length with the record's header, which is also the distance to the next record. */
    static int getLength(PartBuffer buffer, int record) {
        return buffer.getChar(record - RECORD_HEADER_BYTES) & (REMOVED_FLAG - 1);
    }

    static boolean isRemoved(PartBuffer buffer, int record) {
        return (buffer.getChar(record - RECORD_HEADER_BYTES) & REMOVED_FLAG) != 0;
    }

    static void markRemoved(PartBuffer buffer, int record) {
        int length = getLength(buffer, record);
        buffer.putChar(record - RECORD_HEADER_BYTES, (char) (length | REMOVED_FLAG));
        buffer.addInt(REMOVED_BYTES_OFFSET, length);
    }

    static void writeHeader(PartBuffer buffer, int record, long idHigh, long idLow, int payloadLength) {
        buffer.putChar(record - RECORD_HEADER_BYTES, (char) (RECORD_HEADER_BYTES + payloadLength));
        buffer.putLong(record - 2 * Long.BYTES, idHigh);
        buffer.putLong(record - Long.BYTES, idLow);
    }

    /** Moves the records from {@code firstRecord} to before {@code endRecord}, and returns the record after them. */
    static int moveRun(PartBuffer buffer, int firstRecord, int endRecord, int targetRecord) {
        buffer.moveBytes(
                firstRecord - RECORD_HEADER_BYTES, targetRecord - RECORD_HEADER_BYTES, endRecord - firstRecord);
        return targetRecord + endRecord - firstRecord;
    }
}
