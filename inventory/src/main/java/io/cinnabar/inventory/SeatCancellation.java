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
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Cancels single seats. The command has their labels, so it stays valid when a new definition changes their indexes. */
final class SeatCancellation {
    private record Ticket(LineSeat labels, char packedSeat) {}

    private final Workspace workspace;
    private final BookingDraft booking;
    private final Line keptLine = new Line();
    private final ByteWriter definition = new ByteWriter();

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
        Map<Integer, List<Ticket>> keptTicketsByLine = new TreeMap<>();
        for (LineSeat seat : cancelled) {
            List<Ticket> kept = keptTicketsByLine.computeIfAbsent(seat.lineNumber(), this::listTickets);
            int index = kept.stream().map(Ticket::labels).toList().indexOf(seat);
            if (index < 0) {
                return Cause.SEAT_NOT_BOOKED;
            }
            kept.remove(index);
        }
        keptTicketsByLine.forEach(this::replaceTickets);
        workspace.writer.write(EventType.BOOKING_CANCELLED);
        return null;
    }

    private List<Ticket> listTickets(int lineNumber) {
        Line line = booking.getLine(lineNumber);
        definition.truncate(0);
        workspace.departures.getHeader(line.keyIndex).writeDefinition(definition);
        List<Ticket> tickets = new ArrayList<>(
                Collections.nCopies(line.getWithoutSeatCount(), new Ticket(new LineSeat(lineNumber), (char) 0)));
        DefinitionCodec.describeLine(
                        new ByteReader(definition.getArray(), 0, definition.getLength()),
                        lineNumber,
                        line.fromStop,
                        line.toStop,
                        line.listSeats())
                .seats()
                .forEach(labels -> tickets.add(new Ticket(
                        new LineSeat(lineNumber, labels.coach(), labels.seat()), line.seats[tickets.size()])));
        return tickets;
    }

    private void replaceTickets(int lineNumber, List<Ticket> keptTickets) {
        keptLine.copyFrom(booking.getLine(lineNumber));
        workspace.removeLines(1 << lineNumber);
        if (keptLine.seatCount == 0) {
            keptLine.setWithoutSeatCount(keptTickets.size());
        } else {
            keptLine.setCompartmentTerms(false, keptLine.getGender());
            keptLine.seatCount = 0;
            keptTickets.forEach(ticket -> keptLine.seats[keptLine.seatCount++] = ticket.packedSeat);
        }
        if (!keptTickets.isEmpty()) {
            workspace.departures.setOccupied(keptLine, true);
            booking.addLine(lineNumber, keptLine);
        }
    }
}
