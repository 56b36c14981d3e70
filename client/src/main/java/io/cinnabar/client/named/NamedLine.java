package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.DepartureId;
import java.time.LocalDate;
import java.util.List;

/** Seats of a booking on one departure. */
public record NamedLine(
        int lineNumber, String train, LocalDate date, NamedStop from, NamedStop to, List<BookedSeat> seats) {
    DepartureId toDepartureId() {
        return new DepartureId(train, date);
    }

    /** A seat with its class. */
    public record BookedSeat(String coach, String seat, String travelClass) {}
}
