package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DescribedReceipt;
import java.time.LocalDate;
import java.util.List;

/** Seats of a booking on one departure. */
public record NamedLine(
        int lineNumber, String train, LocalDate date, NamedStop from, NamedStop to, List<BookedSeat> seats) {
    public static NamedLine from(String train, LocalDate date, DescribedReceipt.Line line) {
        return new NamedLine(
                line.lineNumber(),
                train,
                date,
                toStop(line.from()),
                toStop(line.to()),
                line.seats().stream()
                        .map(seat -> new BookedSeat(seat.coach(), seat.seat(), seat.travelClass()))
                        .toList());
    }

    private static NamedStop toStop(DescribedReceipt.Call call) {
        return new NamedStop(call.code(), call.name(), call.time());
    }

    DepartureId toDepartureId() {
        return new DepartureId(train, date);
    }

    /** A seat with its class. */
    public record BookedSeat(String coach, String seat, String travelClass) {}
}
