package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.BookingHistory;
import io.cinnabar.inventory.state.BookingReader;
import io.cinnabar.inventory.state.BookingWriter;
import io.cinnabar.inventory.state.DeclaredDepartures;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Opcode;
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
        WrappedCommandContext.applyBookingId(context, request);
        departures.bind(context, request.keyCount);
        rejectedLineIndex = Rejection.NO_LINE;
    }

    /** Reads the live booking that the request refers to, or returns why it cannot. */
    @Nullable
    Cause readBooking() {
        return readBooking(request.idHigh, request.idLow, request.getReferenceKeyMask());
    }

    private @Nullable Cause readBooking(long idHigh, long idLow, int keyMask) {
        booking.reset(idHigh, idLow);
        for (int remaining = keyMask; remaining != 0; remaining &= remaining - 1) {
            if (reader.readShare(Integer.numberOfTrailingZeros(remaining))) {
                if (isForeignBooking()) {
                    return Cause.BOOKING_NOT_FOUND;
                }
                if (booking.isHeld() && departures.getLogTime() >= booking.getExpiryTime()) {
                    return Cause.HOLD_EXPIRED;
                }
                return reader.readOtherShares() ? null : Cause.STALE_REFERENCE;
            }
        }
        return history.findOutcome(booking, keyMask) == BookingHistory.Outcome.MOVED && !isForeignBooking()
                ? Cause.STALE_REFERENCE
                : Cause.BOOKING_NOT_FOUND;
    }

    /** Returns what became of the draft's booking, which no departure of the request's reference or new booking has. */
    BookingHistory.Outcome findOutcome() {
        return history.findOutcome(booking, request.getReferenceKeyMask());
    }

    /** Reads the booking for a command that needs it in {@code requiredStatus}, or in either if that is null, or returns why it cannot change it. */
    @Nullable
    Cause readBookingForUpdate(@Nullable BookingStatus requiredStatus) {
        Cause cause = readBooking();
        return cause == null ? checkUpdate(request.expectedVersion, requiredStatus) : cause;
    }

    /** Reads the second booking of an exchange for a hold. */
    @Nullable
    Cause readOfferedHold() {
        Cause cause = readBooking(request.holdIdHigh, request.holdIdLow, request.holdKeyMask);
        if (cause != null) {
            return cause == Cause.BOOKING_NOT_FOUND ? Cause.HOLD_NOT_FOUND : cause;
        }
        return checkUpdate(request.expectedHoldVersion, BookingStatus.HELD);
    }

    private @Nullable Cause checkUpdate(int expectedVersion, @Nullable BookingStatus requiredStatus) {
        for (int remaining = booking.getLineMask(); remaining != 0; remaining &= remaining - 1) {
            Line line = booking.getFirstLine(remaining);
            if ((line.getCoachMask() & ~Parts.toCoachMask(request.getPartMask(line.keyIndex))) != 0) {
                return Cause.STALE_REFERENCE;
            }
        }
        if (expectedVersion != Command.ANY_VERSION && expectedVersion != booking.getVersion()) {
            return Cause.VERSION_MISMATCH;
        }
        if (requiredStatus == null || booking.isHeld() == (requiredStatus == BookingStatus.HELD)) {
            return null;
        }
        return booking.isHeld() ? Cause.NOT_PURCHASED : Cause.ALREADY_PURCHASED;
    }

    /** Returns whether the draft is another seller's booking, of which a retailer learns nothing. */
    boolean isForeignBooking() {
        if (!request.opcode.isCommand()) {
            return request.opcode == Opcode.GET_SELLER_BOOKING && !booking.hasSeller(request.seller);
        }
        byte[] caller = departures.getContext().getCallerName();
        return CallerNames.isRetailer(caller) && !booking.hasSeller(caller);
    }

    /** Returns the rejection for the booking in the draft, which has an id that the request needs. */
    Cause getDuplicateCause() {
        return isForeignBooking() ? Cause.BOOKING_ENDED : Cause.DUPLICATE_BOOKING;
    }

    /** Frees the seats of the draft's lines in {@code lineMask}, and removes those lines. */
    void removeLines(int lineMask) {
        for (int remaining = lineMask; remaining != 0; remaining &= remaining - 1) {
            departures.setOccupied(booking.getFirstLine(remaining), false);
        }
        booking.removeLines(lineMask);
    }
}
