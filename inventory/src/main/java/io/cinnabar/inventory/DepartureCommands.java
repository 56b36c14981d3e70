package io.cinnabar.inventory;

import io.cinnabar.inventory.state.CoachOccupancy;
import io.cinnabar.inventory.state.DepartureCursor;
import io.cinnabar.inventory.state.DepartureHeader;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import org.jspecify.annotations.Nullable;

/** Load, open or close, block or unblock, and retire. Each writes its own result, or returns why it is rejected. */
final class DepartureCommands {
    private final Workspace workspace;
    private final Request request;
    private final DepartureCursor departures;

    DepartureCommands(Workspace workspace) {
        this.workspace = workspace;
        request = workspace.request;
        departures = workspace.departures;
    }

    @Nullable
    Cause loadDeparture(ByteWriter result) {
        DepartureHeader header = departures.select(0);
        if (header.exists() && hasRequestedDefinition(header)) {
            return accept(result, Change.UNCHANGED);
        }
        DepartureDefinition definition = request.decodeDefinition();
        if (departures.getLogTime() >= DepartureHeader.toLogTime(definition.retireTime())) {
            return Cause.RETIRE_TIME_PASSED;
        }
        if (!header.exists()) {
            departures.clear();
            departures.writeDefinition(definition, true);
            return accept(result, Change.CREATED);
        }
        DepartureDefinition oldDefinition = header.decodeDefinition();
        if (!oldDefinition.id().equals(definition.id())) {
            return Cause.KEY_COLLISION;
        }
        DefinitionReplacement replacement = new DefinitionReplacement(workspace, oldDefinition, definition);
        if (replacement.readAffectedBooking()) {
            return Cause.BOOKED_SEAT_AFFECTED;
        }
        replacement.apply();
        return accept(result, Change.UPDATED);
    }

    @Nullable
    Cause setSalesOpen(ByteWriter result) {
        DepartureHeader header = departures.select(0);
        if (!header.exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        boolean open = request.flag;
        if (open && header.isPastCloseTime()) {
            return Cause.SALES_CLOSED;
        }
        if (header.getSalesSwitch() == open) {
            return accept(result, Change.UNCHANGED);
        }
        departures.setSalesSwitch(open);
        return accept(result, Change.UPDATED);
    }

    @Nullable
    Cause setSeatsBlocked(ByteWriter result) {
        DepartureHeader header = departures.select(0);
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
        Change change = Change.UNCHANGED;
        for (int index = 0; index < request.elementCount; index++) {
            char seat = request.getTailSeat(index);
            CoachOccupancy coach = departures.getCoachForWrite(Line.getCoachIndex(seat));
            if (coach.isBlocked(Line.getSeatIndex(seat)) != blocked) {
                coach.setBlocked(Line.getSeatIndex(seat), blocked);
                change = Change.UPDATED;
            }
        }
        return accept(result, change);
    }

    @Nullable
    Cause retireDeparture(ByteWriter result) {
        DepartureHeader header = departures.select(0);
        if (!header.exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        if (header.isSalesOpen()) {
            return Cause.SALES_OPEN;
        }
        departures.clear();
        return accept(result, Change.REMOVED);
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
