package io.cinnabar.inventory.state;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.protocol.inventory.EventType;

/**
 * Writes a {@link BookingDraft} back. Every departure of the booking stores a share with its own lines and the id of the
 * details, so a manifest reads one segment, and retiring one departure leaves the others complete.
 */
public final class BookingWriter {
    private final DeclaredDepartures departures;
    private final BookingDraft booking;
    private final BookingHistory history;

    public BookingWriter(DeclaredDepartures departures, BookingDraft booking, BookingHistory history) {
        this.departures = departures;
        this.booking = booking;
        this.history = history;
    }

    /** Returns whether each existing departure in {@code keyMask} can store another share. */
    public boolean hasCapacityForShares(int keyMask) {
        for (int remaining = keyMask; remaining != 0; remaining &= remaining - 1) {
            StoredDeparture departure = departures.get(Integer.numberOfTrailingZeros(remaining));
            if (departure.exists() && !departure.getBookings().hasCapacityForShare()) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether each existing departure in {@code keyMask} can have details of {@code newLength} bytes. */
    public boolean hasCapacityForDetails(int keyMask, int newLength) {
        for (int remaining = keyMask; remaining != 0; remaining &= remaining - 1) {
            StoredDeparture departure = departures.get(Integer.numberOfTrailingZeros(remaining));
            int oldLength = booking.hasShare(departure.keyIndex) ? booking.detailsLength : 0;
            if (departure.exists() && !departure.getBookings().hasCapacityForDetails(booking, oldLength, newLength)) {
                return false;
            }
        }
        return true;
    }

    /** Stores the draft as its next version, with a range of the command's array as its details. */
    public void writeWithDetails(EventType eventType, int offset, int length) {
        ExecutionContext context = departures.getContext();
        booking.releaseDetails(context);
        booking.setDetails(length == 0 ? 0 : context.storeDetails(offset, length), length);
        write(eventType);
    }

    /** Stores the draft as its next version, with the same details. A draft without lines is removed. */
    public void write(EventType eventType) {
        int keyMask = booking.getKeyMask();
        if (keyMask == 0) {
            booking.releaseDetails(departures.getContext());
        }
        if (departures.getRules().engine().recordsEvents()) {
            recordSale(eventType);
        }
        booking.version = booking.version == Integer.MAX_VALUE ? 1 : booking.version + 1;
        booking.referenceKeyCount = 0;
        for (int remaining = keyMask; remaining != 0; remaining &= remaining - 1) {
            int keyIndex = Integer.numberOfTrailingZeros(remaining);
            booking.addReferenceKey(departures.get(keyIndex).key, booking.getCoachMask(keyIndex));
        }
        for (int remaining = keyMask | booking.shareMask; remaining != 0; remaining &= remaining - 1) {
            int keyIndex = Integer.numberOfTrailingZeros(remaining);
            BookingTable table = departures.get(keyIndex).getBookings();
            if (!booking.hasShare(keyIndex)) {
                table.insert(booking);
            } else if ((keyMask & 1 << keyIndex) != 0) {
                table.update(booking.shares[keyIndex], booking);
            } else {
                table.remove(booking.shares[keyIndex]);
            }
        }
        history.recordChange(booking, keyMask);
        departures.getEvents().emitChange(eventType, booking, departures);
    }

    private void recordSale(EventType eventType) {
        if (booking.version == 0) {
            booking.setSeller(departures.getContext().getCallerName());
        }
        if (eventType == EventType.BOOKING_BOUGHT || eventType == EventType.BOOKING_PURCHASED) {
            booking.setSaleTime(departures.getLogTime());
        }
    }
}
