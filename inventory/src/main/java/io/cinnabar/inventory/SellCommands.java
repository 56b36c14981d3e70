package io.cinnabar.inventory;

import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.DeclaredDepartures;
import io.cinnabar.inventory.state.DepartureHeader;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import org.jspecify.annotations.Nullable;

/** Hold, buy, purchase, extend and release. Each returns the cause of its rejection, or null if it took effect. */
final class SellCommands {
    private final Workspace workspace;
    private final Request request;
    private final DeclaredDepartures departures;
    private final BookingDraft booking;
    private final LineAllocator allocator;

    SellCommands(Workspace workspace, LineAllocator allocator) {
        this.workspace = workspace;
        this.allocator = allocator;
        request = workspace.request;
        departures = workspace.departures;
        booking = workspace.booking;
    }

    /** Executes a hold or a buy. */
    @Nullable
    Cause createBooking() {
        Cause cause = checkIdUnused();
        if (cause != null) {
            return cause;
        }
        if (request.opcode == Opcode.HOLD) {
            if (departures.getLogTime() >= BookingDraft.MAX_EXPIRY_TIME) {
                return Cause.HOLD_EXPIRED;
            }
            booking.setHeld(computeExpiryTime(), request.holdMillis);
        }
        cause = allocator.addLines(request.tailLength);
        if (cause == null) {
            workspace.writer.writeWithDetails(
                    booking.isHeld() ? EventType.BOOKING_HELD : EventType.BOOKING_BOUGHT,
                    request.tailOffset,
                    request.tailLength);
        }
        return cause;
    }

    /** Starts the draft of a hold or a buy, or returns what became of the booking that already has its id. */
    @Nullable
    Cause checkIdUnused() {
        booking.reset(request.idHigh, request.idLow);
        if (allocator.readDuplicate()) {
            boolean isExpired = booking.isHeld() && departures.getLogTime() >= booking.getExpiryTime();
            return isExpired && departures.getRules().hasBookingHistory()
                    ? Cause.BOOKING_ENDED
                    : workspace.getDuplicateCause();
        }
        return switch (workspace.findOutcome()) {
            case UNKNOWN -> null;
            case ENDED, PARTLY_KNOWN -> Cause.BOOKING_ENDED;
            case MOVED -> workspace.isForeignBooking() ? Cause.BOOKING_ENDED : Cause.BOOKING_MOVED;
        };
    }

    @Nullable
    Cause purchaseHold() {
        Cause cause = readCompleteHold();
        if (cause != null) {
            return cause;
        }
        if (!workspace.writer.hasCapacityForDetails(booking.getShareMask(), request.tailLength)) {
            return Cause.STORAGE_FULL;
        }
        booking.setPurchased();
        workspace.writer.writeWithDetails(EventType.BOOKING_PURCHASED, request.tailOffset, request.tailLength);
        return null;
    }

    @Nullable
    Cause extendHold() {
        Cause cause = readCompleteHold();
        if (cause != null) {
            return cause;
        }
        long expiryTime = computeExpiryTime();
        if (expiryTime > booking.getExpiryTime()) {
            booking.setHeld(expiryTime, request.holdMillis);
        }
        workspace.writer.write(EventType.BOOKING_EXTENDED);
        return null;
    }

    @Nullable
    Cause releaseHold() {
        Cause cause = workspace.readBookingForUpdate(BookingStatus.HELD);
        if (cause == null) {
            workspace.removeLines(booking.getLineMask());
            workspace.writer.write(EventType.BOOKING_RELEASED);
        }
        return cause;
    }

    /** A hold is atomic, so one that has lost a departure, or whose train has left, is withdrawn or is cancelled, can only be released. */
    private @Nullable Cause readCompleteHold() {
        Cause cause = workspace.readBookingForUpdate(BookingStatus.HELD);
        return cause == null ? checkHoldComplete() : cause;
    }

    /** Returns why the hold in the draft cannot be purchased, or null. */
    @Nullable
    Cause checkHoldComplete() {
        if (booking.hasRetiredDeparture()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        for (int remaining = booking.getLineMask(); remaining != 0; remaining &= remaining - 1) {
            Line line = booking.getFirstLine(remaining);
            DepartureHeader header = departures.getHeader(line.keyIndex);
            Cause cause = header.checkCancellation(line.fromStop, line.toStop);
            if (cause != null) {
                return cause;
            }
            if (header.hasLeft(line.fromStop) || header.isWithdrawn()) {
                return Cause.SALES_CLOSED;
            }
        }
        return null;
    }

    private long computeExpiryTime() {
        return Math.min(departures.getLogTime() + request.holdMillis, BookingDraft.MAX_EXPIRY_TIME);
    }
}
