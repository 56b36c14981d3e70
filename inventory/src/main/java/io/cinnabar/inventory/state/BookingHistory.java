package io.cinnabar.inventory.state;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.table.RecordTable;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Parts;

/**
 * What the departures remember of bookings that they no longer have: a {@link BookingIdRing} and a {@link ForwardTable}
 * for each booking part. A hold expires without a command, so its id enters the ring when it is created. The id of a
 * purchased booking enters when the booking is cancelled or the departure is retired. Entries before {@link
 * FormatVersion#THIRD} neither read nor write a history.
 */
public final class BookingHistory {
    /** What became of a booking that none of the searched departures has. */
    public enum Outcome {
        UNKNOWN,
        /** It has ended, and the searched departures include all that it last had. */
        ENDED,
        /** It has ended, or its forward was evicted; departures that were not searched may have its details. */
        PARTLY_KNOWN,
        /** The draft has a later reference and version, with a departure that was not searched. */
        MOVED
    }

    private final DepartureCursor departures;
    private final BookingIdRing ring = new BookingIdRing();
    private final ForwardTable forwards = new ForwardTable();
    private final BookingDraft scratch = new BookingDraft();
    private final BookingReader scratchReader;

    BookingHistory(DepartureCursor departures) {
        this.departures = departures;
        scratchReader = new BookingReader(departures, scratch);
    }

    /** Searches the first {@code keyCount} departures of the envelope at {@code offset} for the draft's id. */
    public Outcome findOutcome(BookingDraft booking, byte[] array, int offset, int keyCount) {
        if (!isEnabled()) {
            return Outcome.UNKNOWN;
        }
        int maxOtherKeyCount = BookingIdRing.NOT_FOUND;
        boolean hasEvicted = false;
        booking.version = 0;
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            scratch.reset(booking.idHigh, booking.idLow);
            select(keyIndex, booking.part);
            hasEvicted |= forwards.hasEvicted();
            maxOtherKeyCount = Math.max(maxOtherKeyCount, ring.findOtherKeyCount(booking.idHigh, booking.idLow));
            int forward = forwards.find(booking);
            if (forward != RecordTable.NOT_FOUND) {
                forwards.read(forward, scratch);
            } else if (readUnsweptShare(keyIndex)) {
                maxOtherKeyCount = Math.max(maxOtherKeyCount, scratch.referenceKeyCount - 1);
                scratch.version = scratch.referenceKeyCount > 1 ? scratch.version : 0;
            }
            // The latest forward decides, so that following references cannot run in a cycle.
            if (scratch.version > booking.version) {
                booking.copyReference(scratch);
            }
        }
        if (booking.version != 0 && !isReferenceDeclared(booking, array, offset, keyCount)) {
            return Outcome.MOVED;
        }
        if (booking.version == 0 && maxOtherKeyCount == BookingIdRing.NOT_FOUND) {
            return Outcome.UNKNOWN;
        }
        return !hasEvicted && (booking.version != 0 || maxOtherKeyCount < keyCount)
                ? Outcome.ENDED
                : Outcome.PARTLY_KNOWN;
    }

    /** Records the change of a booking that now has the departures in {@code keyMask}, and its next reference. */
    void recordChange(BookingDraft booking, int keyMask) {
        int oldKeyMask = booking.shareMask;
        if (keyMask == oldKeyMask || !isEnabled()) {
            return;
        }
        int allKeysMask = keyMask | oldKeyMask;
        for (int remaining = allKeysMask; remaining != 0; remaining &= remaining - 1) {
            select(Integer.numberOfTrailingZeros(remaining), booking.part);
            if (keyMask != 0 && oldKeyMask != 0) {
                // A departure that the booking returns to must not keep its older forward.
                if ((oldKeyMask & Integer.lowestOneBit(remaining)) != 0
                        || forwards.find(booking) != RecordTable.NOT_FOUND) {
                    forwards.write(booking, true);
                }
            } else if (isIdDue(booking, oldKeyMask == 0)) {
                ring.add(booking.idHigh, booking.idLow, Integer.bitCount(allKeysMask) - 1);
            }
        }
    }

    /** Records the purchased bookings in a part of the selected departure, before its retirement removes them. */
    void recordRetirement(int keyIndex, int part) {
        if (!isEnabled()) {
            return;
        }
        select(keyIndex, part);
        RecordTable shares = departures.getBookings(part).getRecords();
        for (int record = shares.findFirst(); record != RecordTable.NOT_FOUND; record = shares.findNext(record)) {
            scratchReader.readShare(keyIndex, part, record);
            if (!scratch.isHeld()) {
                ring.add(scratch.idHigh, scratch.idLow, scratch.referenceKeyCount - 1);
                if (scratch.referenceKeyCount > 1 && forwards.find(scratch) == RecordTable.NOT_FOUND) {
                    forwards.write(scratch, false);
                }
            }
        }
    }

    /** Stops the retention period of a part, because its departure is loaded again. */
    void recordLoad(int keyIndex, int part) {
        select(keyIndex, part);
        if (ring.getRetiredTime() != 0) {
            ring.setRetiredTime(0);
        }
    }

    void sweep(int keyIndex, int part, boolean isRetired) {
        select(keyIndex, part);
        if (isRetired && !ring.isEmpty()) {
            if (ring.getRetiredTime() == 0) {
                ring.setRetiredTime(departures.getLogTime());
            } else if (departures.getLogTime() - ring.getRetiredTime() >= Limits.RETIRED_ID_RETENTION_MILLIS) {
                ring.clear();
                forwards.discardRetirementForwards();
            }
        }
        forwards.sweep();
    }

    public boolean isEnabled() {
        return departures.hasFormatVersion(FormatVersion.THIRD);
    }

    /** A released hold is missing from the ring only if an older release created it, or its entry was overwritten. */
    private boolean isIdDue(BookingDraft booking, boolean isNew) {
        if (isNew) {
            return booking.isHeld();
        }
        return !booking.isHeld() || ring.findOtherKeyCount(booking.idHigh, booking.idLow) == BookingIdRing.NOT_FOUND;
    }

    /** Reads a purchased share that {@link #recordRetirement} has yet to record, because no sweep has run. */
    private boolean readUnsweptShare(int keyIndex) {
        if (departures.select(keyIndex).exists()) {
            return false;
        }
        BookingTable table = departures.getBookings(scratch.part);
        int record = table.getRecords().find(scratch.idHigh, scratch.idLow);
        if (record == RecordTable.NOT_FOUND || BookingTable.isHeld(table.getState(record))) {
            return false;
        }
        scratchReader.readShare(keyIndex, scratch.part, record);
        return true;
    }

    private void select(int keyIndex, int bookingPart) {
        departures.select(keyIndex);
        int partIndex = bookingPart - Parts.FIRST_BOOKING_PART;
        ring.wrap(departures.getSegment(), Parts.FIRST_USED_ID_PART + partIndex);
        forwards.wrap(departures.getSegment(), Parts.FIRST_FORWARD_PART + partIndex, departures.getLogTime());
    }

    private static boolean isReferenceDeclared(BookingDraft booking, byte[] array, int offset, int keyCount) {
        for (int index = 0; index < booking.referenceKeyCount; index++) {
            int keyIndex = BookingReader.findKeyIndex(array, offset, booking.referenceSegmentKeys[index]);
            if (keyIndex < 0 || keyIndex >= keyCount) {
                return false;
            }
        }
        return true;
    }
}
