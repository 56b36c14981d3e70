package io.cinnabar.inventory;

import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.BookingHistory;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import org.jspecify.annotations.Nullable;

/** Cancel, exchange, amend and erase. Each returns the cause of its rejection, or null if it took effect. */
final class AfterSaleCommands {
    private final Workspace workspace;
    private final Request request;
    private final BookingDraft booking;
    private final LineAllocator allocator;

    AfterSaleCommands(Workspace workspace, LineAllocator allocator) {
        this.workspace = workspace;
        this.allocator = allocator;
        request = workspace.request;
        booking = workspace.booking;
    }

    @Nullable
    Cause cancelLines() {
        Cause cause = readBookingWithSelectedLines();
        if (cause == null) {
            workspace.removeLines(getSelectedLineMask());
            workspace.writer.write(EventType.BOOKING_CANCELLED);
        }
        return cause;
    }

    @Nullable
    Cause exchangeLines() {
        Cause cause = readBookingWithSelectedLines();
        return cause != null
                ? cause
                : replaceLines(
                        request.opcode == Opcode.REACCOMMODATE
                                ? EventType.BOOKING_REACCOMMODATED
                                : EventType.BOOKING_EXCHANGED);
    }

    @Nullable
    Cause amendBooking() {
        Cause cause = readBookingWithSelectedLines(request.flag ? BookingStatus.PURCHASED : null);
        if (cause != null) {
            return cause;
        }
        // Storing the hold would hide that it has lost a departure, and so let it be purchased.
        if (booking.isHeld() && booking.hasRetiredDeparture()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        if (request.lineCount > 0) {
            return replaceLines(booking.isHeld() ? EventType.BOOKING_AMENDED : EventType.BOOKING_EXCHANGED);
        }
        int keptKeyMask = booking.getKeyMask(~getSelectedLineMask());
        if (request.flag && !workspace.writer.hasCapacityForDetails(keptKeyMask, request.tailLength)) {
            return Cause.STORAGE_FULL;
        }
        workspace.removeLines(getSelectedLineMask());
        EventType heldType = keptKeyMask == 0 ? EventType.BOOKING_RELEASED : EventType.BOOKING_AMENDED;
        writeBooking(booking.isHeld() ? heldType : EventType.BOOKING_CANCELLED);
        return null;
    }

    /** Stores the draft, with the request's details if it has any. */
    void writeBooking(EventType eventType) {
        if (request.flag && booking.getLineMask() != 0) {
            workspace.writer.writeWithDetails(eventType, request.tailOffset, request.tailLength);
        } else {
            workspace.writer.write(eventType);
        }
    }

    private @Nullable Cause replaceLines(EventType eventType) {
        Cause conflict = allocator.checkAddedDepartures();
        if (conflict != null) {
            return conflict;
        }
        int replacedLineMask = getSelectedLineMask();
        workspace.removeLines(replacedLineMask);
        Cause cause = allocator.addLines(request.flag ? request.tailLength : booking.getDetailsLength());
        if (cause == null) {
            writeBooking(eventType);
            return null;
        }
        for (int remaining = replacedLineMask; remaining != 0; remaining &= remaining - 1) {
            workspace.departures.setOccupied(booking.getFirstLine(remaining), true);
        }
        return cause;
    }

    @Nullable
    Cause eraseDetails() {
        Cause cause = workspace.readBookingForUpdate(BookingStatus.PURCHASED);
        if (cause == null) {
            workspace.writer.writeWithDetails(EventType.BOOKING_DETAILS_ERASED, 0, 0);
        }
        if (cause == Cause.BOOKING_NOT_FOUND && hasBookingEnded()) {
            // The receipt of a draft without lines says CANCELLED.
            booking.reset(request.idHigh, request.idLow);
            cause = null;
        }
        if (cause == null) {
            workspace.departures.getEvents().emitErasure(booking);
        }
        return cause;
    }

    private boolean hasBookingEnded() {
        BookingHistory.Outcome outcome = workspace.findOutcome();
        return outcome == BookingHistory.Outcome.UNKNOWN
                ? hasIssuedReference() && workspace.history.hasEndedWithoutRecord(booking, request.referenceKeyCount)
                : outcome == BookingHistory.Outcome.ENDED;
    }

    /** A reference that a caller builds from an id and a departure declares all coaches, and may name a wrong departure. */
    private boolean hasIssuedReference() {
        for (int keyIndex = 0; keyIndex < request.referenceKeyCount; keyIndex++) {
            if (Parts.toCoachMask(request.getPartMask(keyIndex)) == Parts.ALL_COACHES) {
                return false;
            }
        }
        return true;
    }

    @Nullable
    Cause readBookingWithSelectedLines() {
        return readBookingWithSelectedLines(BookingStatus.PURCHASED);
    }

    private @Nullable Cause readBookingWithSelectedLines(@Nullable BookingStatus requiredStatus) {
        Cause cause = workspace.readBookingForUpdate(requiredStatus);
        return cause == null && (request.lineMask & ~booking.getLineMask()) != 0 ? Cause.LINE_NOT_FOUND : cause;
    }

    int getSelectedLineMask() {
        if (request.keepsAllLines) {
            return 0;
        }
        return request.lineMask == 0 ? booking.getLineMask() : request.lineMask;
    }
}
