package io.cinnabar.inventory.state;

import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import io.cinnabar.engine.table.RecordTable;
import io.cinnabar.protocol.inventory.Limits;

/**
 * The forwards of one booking part: for a booking whose departures changed, its reference after that change. A payload
 * is:
 *
 * <pre>
 *  0  i64  discard time
 *  8  i32  version
 * 12  u8   1 if a command wrote it, and 0 if the departure's retirement did
 * 13  per departure: i64 segment key, i32 coach mask
 * </pre>
 *
 * The table's counter is 1 once a forward has been evicted.
 */
final class ForwardTable {
    private static final int VERSION_OFFSET = 8;
    private static final int BY_COMMAND_OFFSET = 12;
    private static final int KEYS_OFFSET = 13;
    private static final int KEY_BYTES = 12;

    private final RecordTable records = new RecordTable(PartBuffer::getLong);
    private long logTime;

    void wrap(SegmentAccess segment, int part, long newLogTime) {
        logTime = newLogTime;
        records.wrap(segment, part, newLogTime);
    }

    /** Returns the forward of the draft's id, or {@link RecordTable#NOT_FOUND}. */
    int find(BookingDraft booking) {
        return records.find(booking.idHigh, booking.idLow);
    }

    /** Replaces the draft's version and reference by those of {@code record}. */
    void read(int record, BookingDraft booking) {
        PartBuffer buffer = records.getBuffer();
        booking.version = buffer.getInt(record + VERSION_OFFSET);
        booking.referenceKeyCount = (records.getPayloadLength(record) - KEYS_OFFSET) / KEY_BYTES;
        for (int index = 0; index < booking.referenceKeyCount; index++) {
            int offset = record + KEYS_OFFSET + index * KEY_BYTES;
            booking.referenceSegmentKeys[index] = buffer.getLong(offset);
            booking.referenceCoachMasks[index] = buffer.getInt(offset + Long.BYTES);
        }
    }

    /** Stores the draft's version and reference, in place of an earlier forward of its id. */
    void write(BookingDraft booking, boolean isByCommand) {
        int replacedRecord = find(booking);
        boolean evicts = replacedRecord == RecordTable.NOT_FOUND && !records.makeRoom(RecordTable.MAX_CAPACITY_BYTES);
        if (evicts) {
            replacedRecord = records.findFirst();
        }
        boolean hasEvicted = evicts || hasEvicted();
        if (replacedRecord != RecordTable.NOT_FOUND) {
            records.prepareForWrite();
            records.remove(replacedRecord);
        }
        long discardTime = logTime + Limits.FORWARD_RETENTION_MILLIS;
        int record = records.insert(
                booking.idHigh, booking.idLow, KEYS_OFFSET + booking.referenceKeyCount * KEY_BYTES, discardTime);
        records.addToCounter((hasEvicted ? 1 : 0) - records.getCounter());
        PartBuffer buffer = records.getBuffer();
        buffer.putLong(record, discardTime);
        buffer.putInt(record + VERSION_OFFSET, booking.version);
        buffer.putByte(record + BY_COMMAND_OFFSET, (byte) (isByCommand ? 1 : 0));
        for (int index = 0; index < booking.referenceKeyCount; index++) {
            int offset = record + KEYS_OFFSET + index * KEY_BYTES;
            buffer.putLong(offset, booking.referenceSegmentKeys[index]);
            buffer.putInt(offset + Long.BYTES, booking.referenceCoachMasks[index]);
        }
    }

    boolean hasEvicted() {
        return records.getCounter() != 0;
    }

    /** Discards the forwards that a retirement wrote. Every issued reference of those bookings lists their other keys. */
    void discardRetirementForwards() {
        records.prepareForWrite();
        PartBuffer buffer = records.getBuffer();
        for (int record = records.findFirst(); record != RecordTable.NOT_FOUND; record = records.findNext(record)) {
            if (buffer.getByte(record + BY_COMMAND_OFFSET) == 0) {
                buffer.putLong(record, logTime);
            }
        }
        records.scheduleReclamation();
    }

    void sweep() {
        records.sweep();
    }
}
