package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.BookingHistory;
import io.cinnabar.inventory.state.BookingReader;
import io.cinnabar.inventory.state.BookingWriter;
import io.cinnabar.inventory.state.DeclaredDepartures;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import org.jspecify.annotations.Nullable;

/** The flyweights and scratch space that the operations of one state machine instance share. */
final class Workspace {
    final Request request = new Request();
    final DeclaredDepartures departures = new DeclaredDepartures();
    final BookingDraft booking = new BookingDraft();
    final BookingReader reader = new BookingReader(departures, booking);
    final BookingHistory history = new BookingHistory(departures);
    final BookingWriter writer = new BookingWriter(departures, booking, history);

    /** The index of the requested line that caused the rejection. */
    int rejectedLineIndex;

    /** The count that {@link Cause#BOOKINGS_NOT_CONFIRMED} reports. */
    int rejectedBookingCount;

    void begin(byte[] array, int offset, boolean isCommand, ExecutionContext context) {
        request.parse(array, offset, isCommand);
        departures.bind(context, request.keyCount);
        rejectedLineIndex = Rejection.NO_LINE;
    }

    /** Reads the live booking that the request refers to, or returns why it cannot. */
    @Nullable
    Cause readBooking() {
        booking.reset(request.idHigh, request.idLow);
        for (int keyIndex = 0; keyIndex < request.referenceKeyCount; keyIndex++) {
            if (reader.readShare(keyIndex)) {
                if (booking.isHeld() && departures.getLogTime() >= booking.getExpiryTime()) {
                    return Cause.HOLD_EXPIRED;
                }
                return reader.readOtherShares() ? null : Cause.STALE_REFERENCE;
            }
        }
        return findOutcome() == BookingHistory.Outcome.MOVED ? Cause.STALE_REFERENCE : Cause.BOOKING_NOT_FOUND;
    }

    /** Returns what became of the draft's booking, which no departure of the request's reference or new booking has. */
    BookingHistory.Outcome findOutcome() {
        return history.findOutcome(booking, request.referenceKeyCount);
    }

    /** Reads the booking for a command that needs it in {@code requiredStatus}, or returns why it cannot change it. */
    @Nullable
    Cause readBookingForUpdate(BookingStatus requiredStatus) {
        Cause cause = readBooking();
        if (cause != null) {
            return cause;
        }
        for (int remaining = booking.getLineMask(); remaining != 0; remaining &= remaining - 1) {
            Line line = booking.getFirstLine(remaining);
            if ((line.getCoachMask() & ~Parts.toCoachMask(request.getPartMask(line.keyIndex))) != 0) {
                return Cause.STALE_REFERENCE;
            }
        }
        if (request.expectedVersion != Command.ANY_VERSION && request.expectedVersion != booking.getVersion()) {
            return Cause.VERSION_MISMATCH;
        }
        if (booking.isHeld() == (requiredStatus == BookingStatus.HELD)) {
            return null;
        }
        return booking.isHeld() ? Cause.NOT_PURCHASED : Cause.ALREADY_PURCHASED;
    }

    /** Frees the seats of the draft's lines in {@code lineMask}, and removes those lines. */
    void removeLines(int lineMask) {
        for (int remaining = lineMask; remaining != 0; remaining &= remaining - 1) {
            departures.setOccupied(booking.getFirstLine(remaining), false);
        }
        booking.removeLines(lineMask);
    }
}
