package io.cinnabar.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Stop;
import java.time.LocalDate;
import java.util.List;

/** Numbered bookings over a few trains, which a test sells and later expects to find. */
final class SoldSeats {
    static final LocalDate SERVICE_DATE = LocalDate.of(2100, 6, 1);

    private static final int TRAIN_COUNT = 4;

    private SoldSeats() {}

    static void sell(CinnabarClient client, int firstNumber, int endNumber) {
        for (int number = firstNumber; number < endNumber; number++) {
            DepartureDefinition definition = new DepartureDefinition(
                    getDeparture(number),
                    List.of(new Stop("A", "Alder"), new Stop("B", "Birch")),
                    List.of(Coach.createNumbered("1", "economy", 100)));
            assertThat(client.submit(new Command.LoadDeparture(definition)).join())
                    .isInstanceOf(Result.Accepted.class);
            LineRequest line = new LineRequest.BestAvailable(definition.id(), 0, 1, 0, 1);
            Command.Buy buy = new Command.Buy(new BookingId(7, number), List.of(line), getDetails(number));
            assertThat(client.submit(buy).join()).isInstanceOf(Result.Accepted.class);
        }
    }

    /** Checks that the bookings below {@code endNumber} read back, and that the next one does not exist. */
    static void assertSoldExactly(CinnabarClient client, int endNumber) {
        assertSoldExactly(client, SERVICE_DATE, 0, endNumber);
    }

    static void assertSoldExactly(CinnabarClient client, LocalDate serviceDate, int firstNumber, int endNumber) {
        for (int number = firstNumber; number < endNumber; number++) {
            Result<Booking> result = readBooking(client, serviceDate, number);
            assertThat(result).isInstanceOf(Result.Accepted.class);
            assertThat(((Result.Accepted<Booking>) result).value().details()).isEqualTo(getDetails(number));
        }
        assertThat(readBooking(client, serviceDate, endNumber)).isInstanceOf(Result.Rejected.class);
    }

    private static Result<Booking> readBooking(CinnabarClient client, LocalDate serviceDate, int number) {
        return client.submit(new Query.GetBooking(new BookingId(7, number), getDeparture(serviceDate, number)))
                .join();
    }

    static DepartureId getDeparture(int number) {
        return getDeparture(SERVICE_DATE, number);
    }

    private static DepartureId getDeparture(LocalDate serviceDate, int number) {
        return new DepartureId("T" + number % TRAIN_COUNT, serviceDate);
    }

    private static byte[] getDetails(int number) {
        return ("passenger " + number).getBytes(UTF_8);
    }
}
