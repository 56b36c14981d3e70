package io.cinnabar.inventory.state;

import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.table.RecordTable;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;

/** Fills a {@link BookingDraft} from the shares in {@link BookingTable}s. */
public final class BookingReader {
    private final DepartureCursor departures;
    private final BookingDraft booking;

    public BookingReader(DepartureCursor departures, BookingDraft booking) {
        this.departures = departures;
        this.booking = booking;
    }

    /** Returns the record with the draft's id on the departure at {@code keyIndex}, or {@link RecordTable#NOT_FOUND}. */
    public int findShare(int keyIndex) {
        return departures.select(keyIndex).exists()
                ? departures.getBookings(booking.part).getRecords().find(booking.idHigh, booking.idLow)
                : RecordTable.NOT_FOUND;
    }

    /** Replaces the draft by the booking of {@code record}, with only the lines on that departure. */
    public void readShare(int keyIndex, int part, int record) {
        departures.select(keyIndex);
        BookingTable table = departures.getBookings(part);
        RecordTable records = table.getRecords();
        PartBuffer buffer = records.getBuffer();
        long state = table.getState(record);
        booking.reset(records.getIdHigh(record), records.getIdLow(record));
        booking.version = buffer.getInt(record + BookingTable.VERSION_OFFSET);
        booking.expiryTime = BookingTable.getExpiryTime(state);
        booking.retentionSeconds = BookingTable.getRetentionSeconds(state);
        booking.detailsLength = BookingTable.getDetailsLength(state);
        booking.referenceKeyCount = 1 + BookingTable.getOtherKeyCount(state);
        booking.referenceSegmentKeys[0] = departures.getSegment().getKey();
        booking.referenceCoachMasks[0] = readLines(table, keyIndex, record);
        for (int index = 1; index < booking.referenceKeyCount; index++) {
            int offset = record + BookingTable.OTHER_KEYS_OFFSET + (index - 1) * BookingTable.OTHER_KEY_BYTES;
            booking.referenceSegmentKeys[index] = buffer.getLong(offset);
            booking.referenceCoachMasks[index] = buffer.getInt(offset + Long.BYTES);
        }
    }

    /**
     * Adds the lines of the booking's other departures, after {@link #readShare}. Returns false if the request, an
     * envelope at {@code offset}, does not declare all of them.
     */
    public boolean readOtherShares(byte[] array, int offset) {
        boolean isComplete = true;
        for (int index = 1; index < booking.referenceKeyCount; index++) {
            int keyIndex = findKeyIndex(array, offset, booking.referenceSegmentKeys[index]);
            if (keyIndex < 0) {
                isComplete = false;
                continue;
            }
            // A departure may have been retired, loaded again and given an unrelated booking with this id. Every
            // change rewrites all shares, so two shares that list each other belong to the same booking.
            int record = findShare(keyIndex);
            BookingTable table = departures.getBookings(booking.part);
            if (record != RecordTable.NOT_FOUND && table.hasOtherKey(record, booking.referenceSegmentKeys[0])) {
                booking.referenceCoachMasks[index] = readLines(table, keyIndex, record);
            }
        }
        return isComplete;
    }

    /** Appends the stored details to {@code target}, as a 32-bit length and the bytes. */
    public void readDetails(ByteWriter target) {
        int record = findShare(Integer.numberOfTrailingZeros(booking.shareMask));
        departures.getBookings(booking.part).readDetails(record, target);
    }

    /** Returns the coach mask of the lines. */
    private int readLines(BookingTable table, int keyIndex, int record) {
        PartBuffer buffer = table.getRecords().getBuffer();
        int endOffset = record + table.getRecords().getPayloadLength(record);
        int coachMask = 0;
        int offset = table.getLinesOffset(record);
        while (offset < endOffset) {
            int lineNumber = buffer.getByte(offset);
            Line line = booking.getLine(lineNumber);
            line.keyIndex = keyIndex;
            line.fromStop = buffer.getByte(offset + 1);
            line.toStop = buffer.getByte(offset + 2);
            line.seatCount = buffer.getByte(offset + 3);
            offset += BookingTable.LINE_HEADER_BYTES;
            for (int index = 0; index < line.seatCount; index++, offset += Character.BYTES) {
                line.seats[index] = buffer.getChar(offset);
            }
            booking.lineMask |= 1 << lineNumber;
            coachMask |= line.getCoachMask();
        }
        booking.shareMask |= 1 << keyIndex;
        return coachMask;
    }

    static int findKeyIndex(byte[] array, int offset, long segmentKey) {
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            if (Envelope.getSegmentKey(array, offset, keyIndex) == segmentKey) {
                return keyIndex;
            }
        }
        return -1;
    }
}
