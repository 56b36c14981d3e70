package io.cinnabar.inventory.state;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import io.cinnabar.engine.table.RecordTable;

/**
 * Writes a {@link BookingDraft} back. Every departure of the booking stores a share with its own lines and a copy of
 * the details, so a manifest reads one segment, and retiring one departure leaves the others complete.
 */
public final class BookingWriter {
    private final DepartureCursor departures;
    private final BookingDraft booking;
    private final BookingReader reader;
    private final int[] copiedOffsetsByKeyIndex = new int[Integer.SIZE];

    private byte[] detailsArray = new byte[0];
    private int detailsOffset;
    private int detailsLength;

    public BookingWriter(DepartureCursor departures, BookingDraft booking, BookingReader reader) {
        this.departures = departures;
        this.booking = booking;
        this.reader = reader;
    }

    /** Returns whether each existing departure in {@code keyMask} can store another share. */
    public boolean makeRoomForShares(int keyMask) {
        for (int remaining = keyMask; remaining != 0; remaining &= remaining - 1) {
            if (departures.select(Integer.numberOfTrailingZeros(remaining)).exists()
                    && !departures.getBookings(booking.part).getRecords().makeRoom(RecordTable.MAX_CAPACITY_BYTES)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether each existing departure in {@code keyMask} can store details of {@code newLength} bytes. */
    public boolean hasRoomForDetails(int keyMask, int newLength) {
        for (int remaining = keyMask; remaining != 0; remaining &= remaining - 1) {
            int keyIndex = Integer.numberOfTrailingZeros(remaining);
            int oldLength = hasShare(keyIndex) ? booking.detailsLength : 0;
            if (departures.select(keyIndex).exists()
                    && !departures.getBookings(booking.part).hasRoomForDetails(oldLength, newLength)) {
                return false;
            }
        }
        return true;
    }

    /** Stores the draft as its next version, with the same details. A draft without lines is removed. */
    public void write() {
        int keyMask = booking.getKeyMask();
        detailsLength = booking.detailsLength;
        if ((keyMask & ~booking.shareMask) != 0 && detailsLength > 0) {
            copyDetails(keyMask & ~booking.shareMask);
        }
        writeShares(keyMask, false);
    }

    /** Stores the draft as its next version, with new details. */
    public void writeWithDetails(byte[] array, int offset, int length) {
        detailsArray = array;
        detailsOffset = offset;
        detailsLength = length;
        writeShares(booking.getKeyMask(), true);
    }

    /** Overwrites the lines of the share at {@code record}, whose number and sizes have not changed. */
    public void overwriteLines(int keyIndex, int record) {
        departures.select(keyIndex);
        BookingTable table = departures.getBookings(booking.part);
        table.getRecords().prepareForWrite();
        writeLines(table, booking.getLineMask(keyIndex), record);
    }

    /** Gives each departure in {@code keyMask} the stored details, before the share that has them may be removed. */
    private void copyDetails(int keyMask) {
        int record = reader.findShare(Integer.numberOfTrailingZeros(booking.shareMask));
        int sourceOffset = BookingTable.getDetailsOffset(
                departures.getBookings(booking.part).getState(record));
        SegmentAccess source = departures.getSegment();
        for (int remaining = keyMask; remaining != 0; remaining &= remaining - 1) {
            int keyIndex = Integer.numberOfTrailingZeros(remaining);
            departures.select(keyIndex);
            copiedOffsetsByKeyIndex[keyIndex] =
                    departures.getSegment().copyDetails(booking.part, source, sourceOffset, detailsLength);
        }
    }

    private void writeShares(int keyMask, boolean replacesDetails) {
        booking.version = booking.version == Integer.MAX_VALUE ? 1 : booking.version + 1;
        booking.referenceKeyCount = 0;
        for (int remaining = keyMask; remaining != 0; remaining &= remaining - 1) {
            int keyIndex = Integer.numberOfTrailingZeros(remaining);
            departures.select(keyIndex);
            booking.referenceSegmentKeys[booking.referenceKeyCount] =
                    departures.getSegment().getKey();
            booking.referenceCoachMasks[booking.referenceKeyCount++] = booking.getCoachMask(keyIndex);
        }
        for (int remaining = keyMask | booking.shareMask; remaining != 0; remaining &= remaining - 1) {
            writeShare(Integer.numberOfTrailingZeros(remaining), replacesDetails);
        }
        departures.getHistory().recordChange(booking, keyMask);
    }

    private void writeShare(int keyIndex, boolean replacesDetails) {
        departures.select(keyIndex);
        BookingTable table = departures.getBookings(booking.part);
        RecordTable records = table.getRecords();
        int lineMask = booking.getLineMask(keyIndex);
        int otherKeyCount = booking.referenceKeyCount - 1;
        int payloadLength = BookingTable.OTHER_KEYS_OFFSET
                + otherKeyCount * BookingTable.OTHER_KEY_BYTES
                + Integer.bitCount(lineMask) * BookingTable.LINE_HEADER_BYTES
                + booking.countSeats(keyIndex) * Character.BYTES;

        int record = RecordTable.NOT_FOUND;
        int storedDetailsOffset = 0;
        if (hasShare(keyIndex)) {
            records.prepareForWrite();
            record = records.find(booking.idHigh, booking.idLow);
            storedDetailsOffset = BookingTable.getDetailsOffset(table.getState(record));
            records.addToCounter(-BookingTable.getStoredBytes(booking.detailsLength));
            if (lineMask == 0 || records.getPayloadLength(record) != payloadLength) {
                records.remove(record);
                record = RecordTable.NOT_FOUND;
            } else if (!booking.isHeld()) {
                records.prepareForPermanence(record);
            }
        }
        if (lineMask != 0) {
            if (replacesDetails) {
                storedDetailsOffset = table.appendDetails(detailsArray, detailsOffset, detailsLength);
            } else if (!hasShare(keyIndex) && detailsLength > 0) {
                storedDetailsOffset = copiedOffsetsByKeyIndex[keyIndex];
            }
            long state = booking.isHeld()
                    ? BookingTable.packHeld(otherKeyCount, booking.expiryTime, booking.retentionSeconds)
                    : BookingTable.packPurchased(otherKeyCount, storedDetailsOffset, detailsLength);
            if (record == RecordTable.NOT_FOUND) {
                record = records.insert(
                        booking.idHigh, booking.idLow, payloadLength, BookingTable.getDiscardTime(state));
            }
            records.addToCounter(BookingTable.getStoredBytes(detailsLength));
            writeFields(records.getBuffer(), record, state);
            writeLines(table, lineMask, record);
        }
        if (booking.detailsLength == 0) {
            return;
        }
        // The booking's next reference omits a departure that it leaves, so no erasure would find this copy.
        boolean leavesDeparture = lineMask == 0 && booking.referenceKeyCount > 0;
        if (leavesDeparture && departures.getSegment().getFormatVersion() != FormatVersion.FIRST) {
            table.compactDetails();
        } else {
            table.compactDetailsIfDue();
        }
    }

    private void writeFields(PartBuffer buffer, int record, long state) {
        buffer.putLong(record, state);
        buffer.putInt(record + BookingTable.VERSION_OFFSET, booking.version);
        long ownSegmentKey = departures.getSegment().getKey();
        int offset = record + BookingTable.OTHER_KEYS_OFFSET;
        for (int index = 0; index < booking.referenceKeyCount; index++) {
            if (booking.referenceSegmentKeys[index] != ownSegmentKey) {
                buffer.putLong(offset, booking.referenceSegmentKeys[index]);
                buffer.putInt(offset + Long.BYTES, booking.referenceCoachMasks[index]);
                offset += BookingTable.OTHER_KEY_BYTES;
            }
        }
    }

    private void writeLines(BookingTable table, int lineMask, int record) {
        PartBuffer buffer = table.getRecords().getBuffer();
        int offset = table.getLinesOffset(record);
        for (int remaining = lineMask; remaining != 0; remaining &= remaining - 1) {
            Line line = booking.getFirstLine(remaining);
            buffer.putInt(
                    offset,
                    Integer.numberOfTrailingZeros(remaining)
                            | line.fromStop << 8
                            | line.toStop << 16
                            | line.seatCount << 24);
            offset += BookingTable.LINE_HEADER_BYTES;
            for (int index = 0; index < line.seatCount; index++, offset += Character.BYTES) {
                buffer.putChar(offset, line.seats[index]);
            }
        }
    }

    private boolean hasShare(int keyIndex) {
        return (booking.shareMask & (1 << keyIndex)) != 0;
    }
}
