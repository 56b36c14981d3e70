package io.cinnabar.inventory;

import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.BookingHistory;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import org.jspecify.annotations.Nullable;

/** Cancel, exchange and erase. Each returns the cause of its rejection, or null if it took effect. */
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
        if (cause != null) {
            return cause;
        }
        if (allocator.readDuplicate()) {
            return Cause.DUPLICATE_BOOKING;
        }
        int replacedLineMask = getSelectedLineMask();
        boolean replacesDetails = request.flag;
        workspace.removeLines(replacedLineMask);
        cause = allocator.addLines(replacesDetails ? request.tailLength : booking.getDetailsLength());
        if (cause != null) {
            for (int remaining = replacedLineMask; remaining != 0; remaining &= remaining - 1) {
                workspace.departures.setOccupied(booking.getFirstLine(remaining), true);
            }
        } else if (replacesDetails) {
            workspace.writer.writeWithDetails(EventType.BOOKING_EXCHANGED, request.tailOffset, request.tailLength);
        } else {
            workspace.writer.write(
                    request.opcode == Opcode.REACCOMMODATE
                            ? EventType.BOOKING_REACCOMMODATED
                            : EventType.BOOKING_EXCHANGED);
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

    private @Nullable Cause readBookingWithSelectedLines() {
        Cause cause = workspace.readBookingForUpdate(BookingStatus.PURCHASED);
        return cause == null && (request.lineMask & ~booking.getLineMask()) != 0 ? Cause.LINE_NOT_FOUND : cause;
    }

    private int getSelectedLineMask() {
        return request.lineMask == 0 ? booking.getLineMask() : request.lineMask;
    }
}
