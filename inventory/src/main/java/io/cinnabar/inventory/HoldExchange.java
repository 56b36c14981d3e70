package io.cinnabar.inventory;

import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import org.jspecify.annotations.Nullable;

/**
 * Gives a purchased booking the lines of a hold. There is one draft, so it reads the two bookings in turn: once to check each,
 * and once to change it. Meanwhile the hold's lines are those of the request.
 */
final class HoldExchange {
    private final Workspace workspace;
    private final Request request;
    private final BookingDraft booking;
    private final LineAllocator allocator;
    private final SellCommands sell;
    private final AfterSaleCommands afterSale;

    HoldExchange(Workspace workspace, LineAllocator allocator, SellCommands sell, AfterSaleCommands afterSale) {
        this.workspace = workspace;
        this.allocator = allocator;
        this.sell = sell;
        this.afterSale = afterSale;
        request = workspace.request;
        booking = workspace.booking;
    }

    /** Returns the cause of the rejection, or null if it took effect. */
    @Nullable
    Cause exchangeForHold() {
        Cause cause = afterSale.readBookingWithSelectedLines();
        cause = cause == null ? workspace.readOfferedHold() : cause;
        cause = cause == null ? sell.checkHoldComplete() : cause;
        if (cause != null) {
            return cause;
        }
        for (int remaining = booking.getLineMask(); remaining != 0; remaining &= remaining - 1) {
            request.lines[request.lineCount++].line.copyFrom(booking.getFirstLine(remaining));
        }
        cause = checkCapacity();
        if (cause == null) {
            moveLines();
        }
        request.lineCount = 0;
        return cause;
    }

    private @Nullable Cause checkCapacity() {
        workspace.readBooking();
        Cause conflict = allocator.checkAddedDepartures();
        if (conflict != null) {
            return conflict;
        }
        booking.removeLines(afterSale.getSelectedLineMask());
        return allocator.checkLimits(request.flag ? request.tailLength : booking.getDetailsLength());
    }

    private void moveLines() {
        workspace.readOfferedHold();
        workspace.removeLines(booking.getLineMask());
        workspace.writer.write(EventType.BOOKING_RELEASED);
        workspace.readBooking();
        workspace.removeLines(afterSale.getSelectedLineMask());
        for (int index = 0; index < request.lineCount; index++) {
            Line line = request.lines[index].line;
            workspace.departures.setOccupied(line, true);
            booking.addLine(line);
        }
        afterSale.writeBooking(EventType.BOOKING_EXCHANGED);
    }
}
