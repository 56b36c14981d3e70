package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.Stop;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Three departures of five stops, each with two standard coaches of four seats and a first-class coach of two. */
abstract class InventoryTestBase {
    static final DepartureId TRAIN_A = createDepartureId("A");
    static final DepartureId TRAIN_B = createDepartureId("B");
    static final DepartureId TRAIN_C = createDepartureId("C");
    static final DepartureId UNKNOWN_TRAIN = createDepartureId("unknown");
    static final List<Stop> STOPS = createStops(5);
    static final List<Coach> COACHES = List.of(
            Coach.createNumbered("1", "standard", 4),
            Coach.createNumbered("2", "standard", 4),
            Coach.createNumbered("3", "first", 2));
    static final byte[] DETAILS = "Ada Lovelace".getBytes(StandardCharsets.UTF_8);
    static final int HOLD_MILLIS = 2000;

    final InventoryHarness inventory = new InventoryHarness();
    private long bookingCount;

    @BeforeEach
    void loadDepartures() {
        for (DepartureId departure : List.of(TRAIN_A, TRAIN_B, TRAIN_C)) {
            assertThat(load(new DepartureDefinition(departure, STOPS, COACHES))).isEqualTo(Change.CREATED);
        }
    }

    @AfterEach
    void closeInventory() {
        inventory.close();
    }

    static DepartureId createDepartureId(String train) {
        return new DepartureId(train, LocalDate.of(2027, 1, 15));
    }

    /** Returns five stops that the train leaves at {@code firstTime} and then every {@code intervalMillis}. */
    static List<Stop> createTimedStops(long firstTime, long intervalMillis) {
        return IntStream.range(0, STOPS.size())
                .mapToObj(index -> new Stop(
                        "S" + index, "", null, Instant.ofEpochMilli(firstTime + index * intervalMillis), true, true))
                .toList();
    }

    static List<Stop> createStops(int stopCount) {
        return IntStream.range(0, stopCount)
                .mapToObj(index -> new Stop("S" + index, "Station " + index))
                .toList();
    }

    /** Returns a line for one seat from stop 0 to stop 4. */
    static LineRequest requestSeat(DepartureId departure, int coachIndex, int seatIndex) {
        return requestSeats(departure, 0, 4, new Seat(coachIndex, seatIndex));
    }

    static LineRequest requestSeats(DepartureId departure, int fromStop, int toStop, Seat... seats) {
        return new LineRequest.NamedSeats(departure, fromStop, toStop, List.of(seats));
    }

    /** Returns a line for standard seats from stop 0 to stop 4. */
    static LineRequest requestBest(DepartureId departure, int seatCount) {
        return new LineRequest.BestAvailable(departure, 0, 4, 0, seatCount);
    }

    BookingId createBookingId() {
        return new BookingId(0, ++bookingCount);
    }

    <T> T accept(Operation<Result<T>> operation) {
        return inventory.execute(operation).getValue();
    }

    <T> Rejection assertRejected(Operation<Result<T>> operation, Cause expected) {
        Rejection rejection = inventory.execute(operation).getRejection();
        assertThat(rejection.cause()).isEqualTo(expected);
        return rejection;
    }

    Change load(DepartureDefinition definition) {
        return accept(new Command.LoadDeparture(definition));
    }

    void retire(DepartureId departure) {
        accept(new Command.SetSalesOpen(departure, false));
        int bookingCount = (int) inventory.readManifest(departure).stream()
                .filter(booking -> booking.status() == BookingStatus.PURCHASED)
                .count();
        assertThat(accept(new Command.RetireDeparture(departure, bookingCount))).isEqualTo(Change.REMOVED);
    }

    Command.Hold createHold(LineRequest... lines) {
        return new Command.Hold(createBookingId(), List.of(lines), HOLD_MILLIS);
    }

    Receipt hold(LineRequest... lines) {
        return accept(createHold(lines));
    }

    Receipt buy(LineRequest... lines) {
        return accept(new Command.Buy(createBookingId(), List.of(lines), DETAILS));
    }

    Booking readBooking(BookingReference reference) {
        return accept(new Query.GetBooking(reference));
    }

    /** Returns the free standard seats from stop 0 to stop 4. */
    int countFreeSeats(DepartureId departure) {
        return accept(new Query.GetAvailability(List.of(new LegRange(departure, 0, 4))))
                .getFirst()
                .getValue()
                .freeSeatCounts()
                .getFirst();
    }

    static List<Seat> getSeats(Receipt receipt) {
        return receipt.addedLines().getFirst().seats();
    }
}
