package io.cinnabar.protocol.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

class BookingProjectionTests {
    @Test
    void everyDepartureIsListedWhateverTheirCount() {
        BookingProjection projection = new BookingProjection(true);
        for (int departureCount = 1; departureCount <= 50; departureCount++) {
            DepartureId departure = new DepartureId("T" + departureCount, LocalDate.of(2100, 1, 1));
            BookingReference reference = new BookingReference(
                    new BookingId(1, departureCount), List.of(new BookingReference.Key(departure.getSegmentKey(), 1)));
            List<BookedLine> lines = List.of(new BookedLine(0, departure, 0, 1, List.of(new Seat(0, 0)), 1));
            projection.addBooking(
                    new Booking(reference, BookingStatus.PURCHASED, 1, 0, lines, new byte[0], Sale.UNKNOWN, List.of()));

            assertThat(projection.listAllLiveShares(0)).hasSize(departureCount);
        }
    }
}
