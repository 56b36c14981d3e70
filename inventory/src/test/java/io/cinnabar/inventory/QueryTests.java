package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.Availability;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.ManifestPage;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryTests extends InventoryTestBase {
    @Test
    void availabilityAnswersEachRangeSeparately() {
        buy(requestSeats(TRAIN_A, 0, 2, new Seat(0, 0), new Seat(2, 1)));
        accept(new Command.SetSalesOpen(TRAIN_B, false));
        List<Result<Availability>> results = accept(new Query.GetAvailability(List.of(
                new LegRange(TRAIN_A, 1, 3),
                new LegRange(UNKNOWN_TRAIN, 0, 1),
                new LegRange(TRAIN_A, 2, 4),
                new LegRange(TRAIN_A, 2, 5),
                new LegRange(TRAIN_B, 0, 1))));
        assertThat(results.get(0).getValue().freeSeatCounts()).containsExactly(7, 1);
        assertThat(results.get(1).getRejection().cause()).isEqualTo(Cause.DEPARTURE_NOT_FOUND);
        assertThat(results.get(2).getValue().freeSeatCounts()).containsExactly(8, 2);
        assertThat(results.get(3).getRejection().cause()).isEqualTo(Cause.STOP_NOT_FOUND);
        assertThat(results.get(4).getValue().salesOpen()).isFalse();
    }

    @Test
    void seatMapShowsSoldBeforeHeldBeforeBlocked() {
        buy(requestSeats(TRAIN_A, 0, 1, new Seat(0, 0)));
        hold(requestSeats(TRAIN_A, 1, 2, new Seat(0, 0), new Seat(0, 1)));
        accept(new Command.SetSeatsBlocked(TRAIN_A, List.of(new Seat(0, 1), new Seat(0, 2)), true));
        assertThat(accept(new Query.GetSeatMap(new LegRange(TRAIN_A, 0, 2)))
                        .coaches()
                        .getFirst())
                .containsExactly(SeatMap.State.SOLD, SeatMap.State.HELD, SeatMap.State.BLOCKED, SeatMap.State.FREE);
        assertRejected(new Query.GetSeatMap(new LegRange(TRAIN_A, 0, 5)), Cause.STOP_NOT_FOUND);
        assertRejected(new Query.GetSeatMap(new LegRange(UNKNOWN_TRAIN, 0, 1)), Cause.DEPARTURE_NOT_FOUND);
    }

    @Test
    void bookingIsFoundByIdAndAnyOfItsDepartures() {
        BookingReference single = buy(requestBest(TRAIN_A, 1)).reference();
        assertThat(accept(new Query.GetBooking(single.id(), TRAIN_A)).reference())
                .isEqualTo(single);
        BookingReference journey =
                buy(requestBest(TRAIN_A, 1), requestBest(TRAIN_B, 1)).reference();
        for (DepartureId departure : List.of(TRAIN_A, TRAIN_B)) {
            assertThat(assertRejected(new Query.GetBooking(journey.id(), departure), Cause.STALE_REFERENCE)
                            .currentReference())
                    .isEqualTo(journey);
        }
        assertRejected(new Query.GetBooking(journey.id(), TRAIN_C), Cause.BOOKING_NOT_FOUND);
    }

    @Test
    void manifestCursorIsStableWhileBookingsChange() {
        load(new DepartureDefinition(TRAIN_A, STOPS, List.of(Coach.createNumbered("1", "standard", 256))));
        SplittableRandom random = new SplittableRandom(1);
        Supplier<BookingId> buyRandomId = () -> accept(
                        new Command.Buy(new BookingId(random.nextLong(), 0), List.of(requestBest(TRAIN_A, 1)), DETAILS))
                .reference()
                .id();
        List<BookingId> permanentIds = IntStream.range(0, 100)
                .mapToObj(index -> buyRandomId.get())
                .sorted()
                .toList();
        List<BookingId> listedIds = new ArrayList<>();
        BookingId cursor = null;
        do {
            List<BookingId> transientIds =
                    IntStream.range(0, 20).mapToObj(index -> buyRandomId.get()).toList();
            ManifestPage page = accept(new Query.GetManifest(TRAIN_A, cursor, 7, false));
            assertThat(page.bookings()).hasSizeBetween(1, 7).allMatch(booking -> booking.details().length == 0);
            page.bookings().forEach(booking -> listedIds.add(booking.reference().id()));
            cursor = page.nextCursor();
            transientIds.forEach(id -> accept(new Command.Cancel(new BookingReference(id, TRAIN_A))));
        } while (cursor != null);
        assertThat(listedIds).isSorted().doesNotHaveDuplicates().containsAll(permanentIds);
    }

    @Test
    void manifestPageIsBoundedInBytes() {
        for (int count = 0; count < 5; count++) {
            accept(new Command.Buy(createBookingId(), List.of(requestBest(TRAIN_A, 1)), new byte[100_000]));
        }
        assertThat(accept(new Query.GetManifest(TRAIN_A, null, 1000, true)).bookings())
                .hasSize(2);
        assertThat(inventory.readManifest(TRAIN_A)).hasSize(5);
        assertRejected(new Query.GetManifest(UNKNOWN_TRAIN, null, 1, true), Cause.DEPARTURE_NOT_FOUND);
    }
}
