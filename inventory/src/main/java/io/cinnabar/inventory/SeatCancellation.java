package io.cinnabar.inventory;

import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.LineSeat;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Cancels single seats. The command has their labels, so it stays valid when a new definition changes their indexes. */
final class SeatCancellation {
    private final Workspace workspace;
    private final BookingDraft booking;
    private final Line keptLine = new Line();

    SeatCancellation(Workspace workspace) {
        this.workspace = workspace;
        booking = workspace.booking;
    }

    /** Returns the cause of the rejection, or null if it took effect. */
    @Nullable
    Cause cancelSeats() {
        Cause cause = workspace.readBookingForUpdate(BookingStatus.PURCHASED);
        if (cause != null) {
            return cause;
        }
        List<LineSeat> cancelled = workspace.request.cancelledSeats;
        if (cancelled.stream().anyMatch(seat -> (booking.getLineMask() & 1 << seat.lineNumber()) == 0)) {
            return Cause.LINE_NOT_FOUND;
        }
        Map<Integer, Map<LineSeat, Character>> keptSeatsByLine = new TreeMap<>();
        for (LineSeat seat : cancelled) {
            if (keptSeatsByLine
                            .computeIfAbsent(seat.lineNumber(), this::mapSeats)
                            .remove(seat)
                    == null) {
                return Cause.SEAT_NOT_BOOKED;
            }
        }
        keptSeatsByLine.forEach((lineNumber, seats) -> replaceSeats(lineNumber, seats.values()));
        workspace.writer.write(EventType.BOOKING_CANCELLED);
        return null;
    }

    /** Returns the packed seats of a line by their labels, in their order. */
    private Map<LineSeat, Character> mapSeats(int lineNumber) {
        Line line = booking.getLine(lineNumber);
        ByteWriter definition = new ByteWriter(1024);
        workspace.departures.getHeader(line.keyIndex).writeDefinition(definition);
        Map<LineSeat, Character> seats = new LinkedHashMap<>();
        DefinitionCodec.describeLine(
                        new ByteReader(definition.finish()), lineNumber, line.fromStop, line.toStop, line.listSeats())
                .seats()
                .forEach(labels ->
                        seats.put(new LineSeat(lineNumber, labels.coach(), labels.seat()), line.seats[seats.size()]));
        return seats;
    }

    private void replaceSeats(int lineNumber, Collection<Character> keptSeats) {
        keptLine.copyFrom(booking.getLine(lineNumber));
        workspace.removeLines(1 << lineNumber);
        keptLine.seatCount = 0;
        keptSeats.forEach(seat -> keptLine.seats[keptLine.seatCount++] = seat);
        if (keptLine.seatCount > 0) {
            workspace.departures.setOccupied(keptLine, true);
            booking.addLine(lineNumber, keptLine);
        }
    }
}
