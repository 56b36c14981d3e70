package io.cinnabar.inventory;

import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.DeclaredDepartures;
import io.cinnabar.inventory.state.DepartureHeader;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.inventory.state.QuotaTable;
import io.cinnabar.inventory.state.SeatMatrix;
import io.cinnabar.inventory.state.StoredDeparture;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.SaleOptions;
import io.cinnabar.protocol.inventory.SeatCriteria;
import org.jspecify.annotations.Nullable;

/** Adds a request's lines to the booking draft and occupies their seats: all of them, or none. */
final class LineAllocator {
    private final Workspace workspace;
    private final Request request;
    private final DeclaredDepartures departures;
    private final BookingDraft booking;
    private final SeatSearch seatSearch;

    LineAllocator(Workspace workspace) {
        this.workspace = workspace;
        request = workspace.request;
        departures = workspace.departures;
        booking = workspace.booking;
        seatSearch = new SeatSearch(departures);
    }

    /** If a departure that is new to the booking already has its id, reads that booking into the draft. */
    boolean readDuplicate() {
        for (int index = 0; index < request.lineCount; index++) {
            int keyIndex = request.lines[index].line.keyIndex;
            if (!booking.hasShare(keyIndex) && workspace.reader.readShare(keyIndex)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns why the draft, an existing booking, cannot gain the departures of the requested lines, or null. A retailer's booking
     * must not shadow or replace the forward of another seller's booking with the same id.
     */
    @Nullable
    Cause checkAddedDepartures() {
        if (readDuplicate()) {
            return workspace.getDuplicateCause();
        }
        byte[] caller = departures.getContext().getCallerName();
        for (int index = 0; CallerNames.isRetailer(caller) && index < request.lineCount; index++) {
            int keyIndex = request.lines[index].line.keyIndex;
            if (!booking.hasShare(keyIndex) && workspace.history.hasForeignForward(keyIndex, booking, caller)) {
                return Cause.BOOKING_ENDED;
            }
        }
        return null;
    }

    /** Returns null on success; otherwise the draft and all seats are as before. */
    @Nullable
    Cause addLines(int detailsLength) {
        Cause limit = checkLimits(detailsLength);
        if (limit != null) {
            return limit;
        }
        for (int index = 0; index < request.lineCount; index++) {
            Cause cause = checkLine(request.lines[index]);
            if (cause != null) {
                for (int earlierIndex = 0; earlierIndex < index; earlierIndex++) {
                    departures.setOccupied(request.lines[earlierIndex].line, false);
                }
                workspace.rejectedLineIndex = index;
                return cause;
            }
            departures.setOccupied(request.lines[index].line, true);
        }
        for (int index = 0; index < request.lineCount; index++) {
            request.lines[index].lineNumber = booking.addLine(request.lines[index].line);
        }
        return null;
    }

    /** Returns why the draft cannot take the request's lines, whichever their seats, or null. */
    @Nullable
    Cause checkLimits(int detailsLength) {
        int keyMask = booking.getKeyMask() | request.getLineKeyMask();
        if (exceedsLimits(keyMask)) {
            return Cause.BOOKING_TOO_LARGE;
        }
        return workspace.writer.hasCapacityForShares(keyMask)
                        && workspace.writer.hasCapacityForDetails(keyMask, detailsLength)
                ? null
                : Cause.STORAGE_FULL;
    }

    private boolean exceedsLimits(int keyMask) {
        for (int remaining = keyMask; remaining != 0; remaining &= remaining - 1) {
            int keyIndex = Integer.numberOfTrailingZeros(remaining);
            if (booking.countSeats(keyIndex) + request.countSeats(keyIndex) > Limits.MAX_BOOKED_SEATS_PER_DEPARTURE) {
                return true;
            }
        }
        return Integer.bitCount(keyMask) > Limits.MAX_DEPARTURES_PER_BOOKING
                || Integer.bitCount(booking.getLineMask()) + request.lineCount > Limits.MAX_LINES_PER_BOOKING;
    }

    /** Returns why the line cannot be sold, or null once its seats are known and free. */
    private @Nullable Cause checkLine(Request.RequestedLine requested) {
        Line line = requested.line;
        DepartureHeader header = departures.getHeader(line.keyIndex);
        if (!header.exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        if (!header.matchesHash(requested.definitionHash)) {
            return Cause.DEFINITION_CHANGED;
        }
        Cause cause = header.checkCancellation(line.fromStop, line.toStop);
        if (cause != null) {
            return cause;
        }
        if (!header.isOnSaleFrom(line.fromStop) && !overridesClosedSales(header, line)) {
            return Cause.SALES_CLOSED;
        }
        cause = header.checkStops(line.fromStop, line.toStop);
        if (cause != null) {
            return cause;
        }
        cause = line.seatCount == 0 ? null : findSeats(header, requested);
        SaleOptions options = requested.options;
        if (cause == null && options != null && options.quota() != null) {
            cause = checkQuota(line, options.quota());
        }
        return cause == null && booking.isHeld() && exceedsHoldLimit(line.keyIndex) ? Cause.HOLD_LIMIT_EXCEEDED : cause;
    }

    /** A limit across departures would make all of a retailer's holds conflict with each other. */
    private boolean exceedsHoldLimit(int keyIndex) {
        byte[] caller = departures.getContext().getCallerName();
        return CallerNames.isRetailer(caller)
                && booking.countSeats(keyIndex)
                                + request.countSeats(keyIndex)
                                + departures.get(keyIndex).getBookings().countHeldSeats(caller, booking)
                        > CallerNames.getMaxHeldSeats(caller);
    }

    private @Nullable Cause checkQuota(Line line, String name) {
        QuotaTable quotas = departures.get(line.keyIndex).getQuotas();
        line.setQuotaNumber(quotas.findQuota(name));
        return line.getQuotaNumber() == QuotaTable.NOT_FOUND ? Cause.QUOTA_NOT_FOUND : quotas.checkLine(line);
    }

    private @Nullable Cause findSeats(DepartureHeader header, Request.RequestedLine requested) {
        Line line = requested.line;
        SeatCriteria criteria = requested.getCriteria();
        if (!requested.isBestAvailable) {
            Cause cause = checkNamedSeats(header, line);
            if (cause != null
                    || (header.hasLayout()
                            ? LayoutSearch.allowsSeats(departures.get(line.keyIndex), line, criteria)
                            : !criteria.isBinding())) {
                return cause;
            }
            return criteria.isBinding() ? Cause.NO_MATCHING_SEATS : Cause.SEAT_UNAVAILABLE;
        }
        if (requested.classIndex >= header.getClassCount()) {
            return Cause.CLASS_NOT_FOUND;
        }
        int requestedCount = line.seatCount;
        if (!findBestSeats(header, requested)) {
            return criteria.getShortageCause();
        }
        if (line.seatCount > requestedCount
                && request.opcode == Opcode.REACCOMMODATE
                && departures.getRules().storesBoughtSeatCounts()) {
            line.setBoughtSeatCount(requestedCount);
        }
        return line.isWholeCompartment() && exceedsLimits(1 << line.keyIndex) ? Cause.BOOKING_TOO_LARGE : null;
    }

    private boolean findBestSeats(DepartureHeader header, Request.RequestedLine requested) {
        Line line = requested.line;
        SeatCriteria criteria = requested.getCriteria();
        int excludedCoachMask = requested.options == null ? 0 : requested.options.excludedCoachMask();
        if (header.hasLayout()) {
            StoredDeparture departure = departures.get(line.keyIndex);
            if (!criteria.equals(SeatCriteria.NONE) || departure.getLayout().hasCompartments(requested.classIndex)) {
                return LayoutSearch.findSeats(departure, line, requested.classIndex, excludedCoachMask, criteria);
            }
        }
        return !criteria.isBinding() && seatSearch.findSeats(line, requested.classIndex, excludedCoachMask);
    }

    private boolean overridesClosedSales(DepartureHeader header, Line line) {
        return request.opcode == Opcode.REACCOMMODATE && !header.isWithdrawn() && !header.hasLeft(line.fromStop);
    }

    private @Nullable Cause checkNamedSeats(DepartureHeader header, Line line) {
        for (int index = 0; index < line.seatCount; index++) {
            if (!header.hasSeat(line.seats[index])) {
                return Cause.SEAT_NOT_FOUND;
            }
        }
        SeatMatrix seats = departures.get(line.keyIndex).getSeats();
        int column = -1;
        long freeSeats = 0;
        for (int index = 0; index < line.seatCount; index++) {
            int seatNumber = header.getSeatNumber(line.seats[index]);
            if (seatNumber / Long.SIZE != column) {
                column = seatNumber / Long.SIZE;
                freeSeats = seats.getFreeSeats(column, line.fromStop, line.toStop);
            }
            if ((freeSeats & 1L << seatNumber) == 0) {
                return Cause.SEAT_UNAVAILABLE;
            }
        }
        return null;
    }
}
