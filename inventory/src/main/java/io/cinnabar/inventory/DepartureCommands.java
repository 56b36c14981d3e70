package io.cinnabar.inventory;

import io.cinnabar.inventory.state.BookingTable;
import io.cinnabar.inventory.state.DeclaredDepartures;
import io.cinnabar.inventory.state.DepartureHeader;
import io.cinnabar.inventory.state.Rules;
import io.cinnabar.inventory.state.StoredDeparture;
import io.cinnabar.inventory.state.StoredImportFence;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureState.Origin;
import io.cinnabar.protocol.inventory.DepartureState.Status;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The commands on a whole departure. Each writes its own result, or returns why it is rejected. */
final class DepartureCommands {
    private final Workspace workspace;
    private final Request request;
    private final DeclaredDepartures departures;

    DepartureCommands(Workspace workspace) {
        this.workspace = workspace;
        request = workspace.request;
        departures = workspace.departures;
    }

    @Nullable
    Cause loadDeparture(ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        if (header.exists() && hasRequestedDefinition(header)) {
            return accept(result, Change.UNCHANGED);
        }
        int hash = computeRequestedHash();
        DepartureState old = header.isListed() ? header.decodeState() : new DepartureState(Status.OPEN, hash);
        return storeDefinition(
                new DepartureState(
                        header.exists() ? old.status() : Status.OPEN,
                        hash,
                        hash == old.importedHash() ? Origin.IMPORT : Origin.OPERATOR,
                        old.importSource(),
                        old.importedHash(),
                        old.removedFromTimetable(),
                        old.delayMinutes(),
                        old.cancellation()),
                result);
    }

    @Nullable
    Cause importDeparture(ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        DepartureState old = header.isListed() ? header.decodeState() : null;
        if (!Objects.equals(old, request.expectedState) || ignoresImportRecord(header)) {
            return Cause.DEPARTURE_CHANGED;
        }
        int hash = computeRequestedHash();
        DepartureState state = old != null && header.exists() && request.importRecord != null && request.keepsStatus
                ? new DepartureState(
                        old.status(),
                        hash,
                        old.origin(),
                        request.importSource,
                        old.importedHash(),
                        old.removedFromTimetable(),
                        old.delayMinutes(),
                        old.cancellation())
                : new DepartureState(
                        old != null && old.status() == Status.CLOSED ? Status.CLOSED : Status.OPEN,
                        hash,
                        Origin.IMPORT,
                        request.importSource,
                        hash,
                        false,
                        old == null ? 0 : old.delayMinutes(),
                        old == null ? Cancellation.NONE : old.cancellation());
        return header.exists() && hasRequestedDefinition(header)
                ? storeStatus(state, result)
                : storeDefinition(state, result);
    }

    @Nullable
    Cause replaceDeparture(ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        return !header.exists()
                        || violatesEmptyCondition(header)
                        || header.decodeDefinition().stops().size() != request.newStopIndexes.length
                ? Cause.DEPARTURE_CHANGED
                : importDeparture(result);
    }

    @Nullable
    Cause suspendDeparture(ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        return header.exists() && violatesEmptyCondition(header) ? Cause.DEPARTURE_CHANGED : withdrawDeparture(result);
    }

    @Nullable
    Cause withdrawDeparture(ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        DepartureState old = header.isListed() ? header.decodeState() : null;
        if (old == null || !old.equals(request.expectedState) || ignoresImportRecord(header)) {
            return Cause.DEPARTURE_CHANGED;
        }
        if (!header.exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        return storeStatus(
                new DepartureState(
                        old.status() == Status.CLOSED ? Status.CLOSED : Status.WITHDRAWN,
                        old.definitionHash(),
                        old.origin(),
                        request.opcode == Opcode.SUSPEND_DEPARTURE ? request.importSource : old.importSource(),
                        old.importedHash(),
                        true,
                        old.delayMinutes(),
                        old.cancellation()),
                result);
    }

    @Nullable
    Cause setSalesOpen(ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        if (!header.exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        boolean open = request.flag;
        if (open && header.decodeState().cancellation().isWhole()) {
            return Cause.DEPARTURE_CANCELLED;
        }
        if (open && header.isPastCloseTime()) {
            return Cause.SALES_CLOSED;
        }
        DepartureState state = header.decodeState();
        if (!open && state.status() == Status.OPEN && departures.getRules().keepsReopenedWhenClosed()) {
            // A closed departure that is removed from the timetable would count as withdrawn, and take no moves.
            state = state.withRemovedFromTimetable(false);
        }
        return storeStatus(state.withStatus(open ? Status.OPEN : Status.CLOSED), result);
    }

    @Nullable
    Cause setDelay(ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        if (!header.exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        DepartureState old = header.decodeState();
        if (old.delayMinutes() == request.delayMinutes) {
            return accept(result, Change.UNCHANGED);
        }
        departures.get(0).setState(old.withDelay(request.delayMinutes));
        emitEvent(EventType.DEPARTURE_DELAYED);
        return accept(result, Change.UPDATED);
    }

    @Nullable
    Cause setCancelled(ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        if (!header.exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        if (!header.matchesHash(request.definitionHash)) {
            return Cause.DEFINITION_CHANGED;
        }
        Cancellation scope = request.cancellation;
        if (!scope.stopIndexes().isEmpty() && scope.stopIndexes().getLast() >= header.getStopCount()) {
            return Cause.STOP_NOT_FOUND;
        }
        DepartureState old = header.decodeState();
        boolean cancelled = request.flag;
        Cancellation cancellation =
                cancelled ? old.cancellation().add(scope) : old.cancellation().remove(scope);
        if (cancellation.equals(old.cancellation())) {
            return accept(result, Change.UNCHANGED);
        }
        departures.get(0).setState(old.withCancellation(cancellation));
        emitEvent(cancelled ? EventType.DEPARTURE_CANCELLED : EventType.DEPARTURE_REINSTATED);
        return accept(result, Change.UPDATED);
    }

    @Nullable
    Cause setSeatsBlocked(ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        if (!header.exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        if (!header.matchesHash(request.definitionHash)) {
            return Cause.DEFINITION_CHANGED;
        }
        for (int index = 0; index < request.elementCount; index++) {
            if (!header.hasSeat(request.getTailSeat(index))) {
                return Cause.SEAT_NOT_FOUND;
            }
        }
        boolean blocked = request.flag;
        IntArrayList changedSeats = new IntArrayList();
        for (int index = 0; index < request.elementCount; index++) {
            if (departures.get(0).getSeats().setBlocked(request.getTailSeat(index), blocked)) {
                changedSeats.addInt(request.getTailSeat(index));
            }
        }
        if (changedSeats.isEmpty()) {
            return accept(result, Change.UNCHANGED);
        }
        emitEvent(
                blocked ? EventType.DEPARTURE_SEATS_BLOCKED : EventType.DEPARTURE_SEATS_UNBLOCKED,
                changedSeats.toIntArray());
        return accept(result, Change.UPDATED);
    }

    @Nullable
    Cause retireDeparture(ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        if (!header.exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        if (header.isSalesOpen()) {
            return Cause.SALES_OPEN;
        }
        if (header.isBeforeArrival()) {
            int bookingCount = countPurchasedBookings();
            if (bookingCount > 0 && bookingCount != request.confirmedBookingCount) {
                workspace.rejectedBookingCount = bookingCount;
                return Cause.BOOKINGS_NOT_CONFIRMED;
            }
        }
        departures.get(0).retire(departures.getContext());
        return accept(result, Change.REMOVED);
    }

    @Nullable
    Cause setFeedRecords(ByteWriter result) {
        StoredImportFence.writeFeedRecords(
                departures.getContext().getSegment(0), Objects.requireNonNull(request.importRecord));
        return accept(result, Change.UPDATED);
    }

    /** Stores the departure's record of an accepted command, if it has one. */
    void storeImportRecord() {
        if (request.opcode.canBeFenced() && request.importRecord != null && request.importRecord.length > 0) {
            departures.getHeader(0).writeImportRecord(request.importRecord);
        }
    }

    /** An importer that does not read the record cannot know which fields are an operator's. */
    private boolean ignoresImportRecord(DepartureHeader header) {
        return request.importRecord == null && header.readImportRecord().length > 0;
    }

    /** Creates the departure with the request's definition, or replaces a different one. */
    private @Nullable Cause storeDefinition(DepartureState state, ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        DepartureDefinition definition = request.decodeDefinition();
        if (header.hasInvalidRetireTime(definition, state.delayMinutes())) {
            return Cause.RETIRE_TIME_PASSED;
        }
        StoredDeparture departure = departures.get(0);
        if (!departure.hasCapacityForDefinition(definition, request.tailLength)) {
            return Cause.STORAGE_FULL;
        }
        if (!header.exists()) {
            byte[] retiredRecord = header.readImportRecord();
            departure.clear(departures.getContext());
            departure.writeDefinition(definition, state, retiredRecord);
            emitEvent(EventType.DEPARTURE_CREATED);
            return accept(result, Change.CREATED);
        }
        DepartureDefinition oldDefinition = header.decodeDefinition();
        if (!oldDefinition.id().equals(definition.id())) {
            return Cause.KEY_COLLISION;
        }
        DefinitionReplacement replacement = new DefinitionReplacement(workspace, oldDefinition, definition);
        if (request.opcode == Opcode.RESEAT_DEPARTURE && !replacement.assignSeats(request.assignments)) {
            return Cause.DEPARTURE_CHANGED;
        }
        if (replacement.readAffectedBooking()) {
            return Cause.BOOKED_SEAT_AFFECTED;
        }
        if (replacement.hasSeatConflict()) {
            return Cause.SEAT_UNAVAILABLE;
        }
        if (request.opcode == Opcode.REPLACE_DEPARTURE && replacement.dropsBlock()) {
            return Cause.DEPARTURE_CHANGED;
        }
        replacement.apply(state);
        return accept(result, Change.UPDATED);
    }

    /** Stores the state, and reports whether that changed the status. */
    private @Nullable Cause storeStatus(DepartureState state, ByteWriter result) {
        DepartureState old = departures.getHeader(0).decodeState();
        if (!state.equals(old)) {
            departures.get(0).setState(state);
        }
        if (state.status() == old.status()) {
            return accept(result, Change.UNCHANGED);
        }
        emitEvent(EventType.DEPARTURE_STATUS_CHANGED);
        return accept(result, Change.UPDATED);
    }

    private void emitEvent(EventType type, int... seats) {
        departures.getEvents().emitDeparture(type, departures.get(0), seats);
    }

    private boolean violatesEmptyCondition(DepartureHeader header) {
        return request.flag
                && (header.hasBlockedSeats()
                        || (Rules.forEntry(departures.getContext()).countsQuotasAsContent() && header.hasQuotas())
                        || departures.get(0).getBookings().hasLiveShare());
    }

    private int countPurchasedBookings() {
        int[] count = {0};
        BookingTable table = departures.get(0).getBookings();
        table.forEachShare(share -> count[0] += table.isPurchased(share) ? 1 : 0);
        return count[0];
    }

    private int computeRequestedHash() {
        return DefinitionCodec.computeHash(request.array, request.tailOffset, request.tailLength);
    }

    private boolean hasRequestedDefinition(DepartureHeader header) {
        ByteWriter stored = new ByteWriter();
        header.writeDefinition(stored);
        return request.hasTail(stored.finish());
    }

    private static @Nullable Cause accept(ByteWriter result, Change change) {
        result.writeBoolean(true).writeEnum(change);
        return null;
    }
}
