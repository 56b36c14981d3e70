package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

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
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.Stop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SellTests extends InventoryTestBase {
    @Test
    void purchasedHoldKeepsSeatsAndDetailsAfterExpiryTime() {
        Receipt hold = hold(requestSeat(TRAIN_A, 1, 2), requestBest(TRAIN_B, 2));
        assertThat(hold.status()).isEqualTo(BookingStatus.HELD);
        assertThat(hold.expiryTime()).isEqualTo(inventory.now + HOLD_MILLIS);
        assertThat(hold.reference().keys())
                .containsExactlyInAnyOrder(
                        new BookingReference.Key(TRAIN_A.getSegmentKey(), 2),
                        new BookingReference.Key(TRAIN_B.getSegmentKey(), 1));
        inventory.now += HOLD_MILLIS - 1;
        assertThat(accept(new Command.Purchase(hold.reference(), 1, DETAILS)))
                .isEqualTo(new Receipt(hold.reference(), BookingStatus.PURCHASED, 2, 0, List.of()));
        inventory.now += 100_000;
        inventory.engine.sweepAll(inventory.now);
        Booking booking = readBooking(hold.reference());
        assertThat(booking.details()).isEqualTo(DETAILS);
        assertThat(booking.lines())
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("definitionHash")
                .isEqualTo(hold.addedLines());
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(7);
        assertThat(countFreeSeats(TRAIN_B)).isEqualTo(6);
    }

    @Test
    void adjacentRangesShareASeatAndOverlappingRangesDoNot() {
        Seat seat = new Seat(0, 0);
        buy(requestSeats(TRAIN_A, 1, 2, seat));
        hold(requestSeats(TRAIN_A, 0, 1, seat), requestSeats(TRAIN_A, 2, 3, seat));
        assertRejected(createHold(requestSeats(TRAIN_A, 2, 4, seat)), Cause.SEAT_UNAVAILABLE);
        buy(requestSeats(TRAIN_A, 3, 4, seat));
    }

    @Test
    void bestAvailablePrefersAdjacentSeatsThenOneCoachThenAnySeats() {
        buy(requestSeats(TRAIN_A, 0, 4, new Seat(0, 0), new Seat(0, 2), new Seat(1, 1)));
        Receipt adjacent = hold(requestBest(TRAIN_A, 2));
        assertThat(getSeats(adjacent)).containsExactly(new Seat(1, 2), new Seat(1, 3));
        accept(new Command.Release(adjacent.reference()));
        Receipt oneCoach = hold(requestBest(TRAIN_A, 3));
        assertThat(getSeats(oneCoach)).containsExactly(new Seat(1, 0), new Seat(1, 2), new Seat(1, 3));
        accept(new Command.Release(oneCoach.reference()));
        assertRejected(createHold(requestBest(TRAIN_A, 6)), Cause.SOLD_OUT);
        assertThat(getSeats(hold(requestBest(TRAIN_A, 4))))
                .containsExactly(new Seat(0, 1), new Seat(0, 3), new Seat(1, 0), new Seat(1, 2));
    }

    @Test
    void adjacentSeatsMaySpanTwoWordsOfARow() {
        load(new DepartureDefinition(TRAIN_A, STOPS, List.of(Coach.createNumbered("1", "standard", 130))));
        buy(requestSeat(TRAIN_A, 0, 62), requestSeat(TRAIN_A, 0, 127));
        assertThat(getSeats(buy(requestBest(TRAIN_A, 64))))
                .startsWith(new Seat(0, 63))
                .endsWith(new Seat(0, 126));
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(64);
    }

    @Test
    void rejectedLineUndoesEarlierLines() {
        Rejection rejection = assertRejected(
                createHold(requestBest(TRAIN_B, 8), requestSeat(TRAIN_A, 0, 0), requestSeat(TRAIN_A, 0, 0)),
                Cause.SEAT_UNAVAILABLE);
        assertThat(rejection.lineIndex()).isEqualTo(2);
        assertThat(countFreeSeats(TRAIN_A) + countFreeSeats(TRAIN_B)).isEqualTo(16);
        buy(requestBest(TRAIN_B, 8));
        inventory.now += HOLD_MILLIS;
        assertThat(countFreeSeats(TRAIN_B)).isZero();
    }

    @Test
    void namesTheCauseOfEachInvalidLine() {
        List<Stop> stops = new ArrayList<>(STOPS);
        stops.set(2, new Stop("S2", "", null, null, false, false));
        DepartureDefinition definition = new DepartureDefinition(TRAIN_A, stops, COACHES);
        load(definition);
        Seat seat = new Seat(0, 0);
        assertRejected(createHold(requestBest(UNKNOWN_TRAIN, 1)), Cause.DEPARTURE_NOT_FOUND);
        assertRejected(createHold(requestSeats(TRAIN_A, 0, 5, seat)), Cause.STOP_NOT_FOUND);
        assertRejected(createHold(requestSeats(TRAIN_A, 2, 4, seat)), Cause.PICKUP_NOT_ALLOWED);
        assertRejected(createHold(requestSeats(TRAIN_A, 0, 2, seat)), Cause.DROP_OFF_NOT_ALLOWED);
        assertRejected(createHold(requestSeat(TRAIN_A, 3, 0)), Cause.SEAT_NOT_FOUND);
        assertRejected(createHold(requestSeat(TRAIN_A, 2, 2)), Cause.SEAT_NOT_FOUND);
        assertRejected(createHold(new LineRequest.BestAvailable(TRAIN_A, 0, 4, 2, 1)), Cause.CLASS_NOT_FOUND);
        assertRejected(
                createHold(new LineRequest.BestAvailable(TRAIN_B, 0, 4, 1, 1, definition.computeHash())),
                Cause.DEFINITION_CHANGED);
        assertThat(getSeats(hold(new LineRequest.BestAvailable(TRAIN_A, 0, 4, 1, 1, definition.computeHash()))))
                .containsExactly(new Seat(2, 0));
    }

    @Test
    void holdExpiresOnAllDeparturesAndIsLaterForgotten() {
        Command.Hold command = createHold(requestBest(TRAIN_A, 8), requestBest(TRAIN_B, 1));
        BookingReference reference = accept(command).reference();
        inventory.now += HOLD_MILLIS - 1;
        assertThat(countFreeSeats(TRAIN_A)).isZero();
        inventory.now++;
        long digest = inventory.engine.computeDigest();
        assertThat(countFreeSeats(TRAIN_A) + countFreeSeats(TRAIN_B)).isEqualTo(16);
        assertRejected(new Query.GetBooking(reference), Cause.HOLD_EXPIRED);
        assertThat(inventory.engine.computeDigest()).isEqualTo(digest);

        buy(requestBest(TRAIN_A, 4));
        inventory.now += Limits.MIN_EXPIRED_HOLD_RETENTION_MILLIS - 1;
        assertRejected(new Command.Purchase(reference, DETAILS), Cause.HOLD_EXPIRED);
        assertRejected(new Command.Release(reference), Cause.HOLD_EXPIRED);
        assertRejected(command, Cause.BOOKING_ENDED);
        inventory.now++;
        assertRejected(new Command.Purchase(reference, DETAILS), Cause.BOOKING_NOT_FOUND);
        assertRejected(command, Cause.BOOKING_ENDED);
        hold(requestBest(TRAIN_A, 4));
        assertThat(countFreeSeats(TRAIN_A)).isZero();
    }

    @Test
    void extendNeverShortensAHold() {
        Receipt hold = hold(requestBest(TRAIN_A, 1));
        assertThat(accept(new Command.Extend(hold.reference(), 1, 1)).expiryTime())
                .isEqualTo(hold.expiryTime());
        long expiryTime = accept(new Command.Extend(hold.reference(), 2, Limits.MAX_HOLD_MILLIS))
                .expiryTime();
        assertThat(expiryTime).isEqualTo(inventory.now + Limits.MAX_HOLD_MILLIS);
        inventory.now = expiryTime - 1;
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(7);
        inventory.now = expiryTime + Limits.MAX_HOLD_MILLIS - 1;
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(8);
        assertRejected(new Query.GetBooking(hold.reference()), Cause.HOLD_EXPIRED);
    }

    @Test
    void checksIdVersionStatusAndReference() {
        Receipt hold = hold(requestSeat(TRAIN_A, 1, 0));
        BookingReference reference = hold.reference();
        assertThat(assertRejected(
                        new Command.Buy(
                                reference.id(), List.of(requestBest(TRAIN_B, 1), requestBest(TRAIN_A, 1)), DETAILS),
                        Cause.DUPLICATE_BOOKING))
                .isEqualTo(new Rejection(Cause.DUPLICATE_BOOKING, Rejection.NO_LINE, reference, 1));
        BookingReference otherCoach =
                new BookingReference(reference.id(), List.of(new BookingReference.Key(TRAIN_A.getSegmentKey(), 1)));
        assertThat(assertRejected(new Command.Release(otherCoach), Cause.STALE_REFERENCE)
                        .currentReference())
                .isEqualTo(reference);
        assertThat(assertRejected(new Command.Release(reference, 2), Cause.VERSION_MISMATCH)
                        .currentVersion())
                .isEqualTo(1);
        assertRejected(new Command.Cancel(reference), Cause.NOT_PURCHASED);
        assertThat(accept(new Command.Purchase(new BookingReference(reference.id(), TRAIN_A), DETAILS))
                        .reference())
                .isEqualTo(reference);
        assertRejected(new Command.Purchase(reference, DETAILS), Cause.ALREADY_PURCHASED);
        assertRejected(new Command.Extend(reference, 0, 1), Cause.ALREADY_PURCHASED);
        assertRejected(new Command.Release(reference), Cause.ALREADY_PURCHASED);
    }

    @Test
    void retryAfterReleaseGetsTheFirstReceiptAndHoldsNothing() {
        Command.Hold command = createHold(requestBest(TRAIN_A, 2));
        byte[] request = inventory.encode(command);
        byte[] result = inventory.executeEncoded(request, true);
        BookingReference reference =
                InventoryHarness.decode(command, result).getValue().reference();
        assertThat(accept(new Command.Release(reference)))
                .isEqualTo(new Receipt(reference, BookingStatus.RELEASED, 2, 0, List.of()));
        assertThat(inventory.executeEncoded(request, true)).isEqualTo(result);
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(8);
    }

    @Test
    void sellsTheLargestBookingOnTheLargestDepartures() {
        List<Coach> coaches = IntStream.range(0, 32)
                .mapToObj(index -> Coach.createNumbered("C" + index, "class " + index, 256))
                .toList();
        List<LineRequest> lines = new ArrayList<>();
        for (int train = 0; train < 8; train++) {
            DepartureId departure = createDepartureId("large " + train);
            load(new DepartureDefinition(departure, createStops(128), coaches));
            Seat[] seats = IntStream.range(240, 256)
                    .mapToObj(index -> new Seat(31, index))
                    .toArray(Seat[]::new);
            lines.add(requestSeats(departure, 126, 127, seats));
            lines.addAll(Collections.nCopies(3, new LineRequest.BestAvailable(departure, 0, 127, 31, 16)));
        }
        byte[] details = new byte[Limits.MAX_DETAILS_BYTES];
        new SplittableRandom(1).nextBytes(details);
        BookingReference reference =
                accept(new Command.Hold(createBookingId(), lines)).reference();
        accept(new Command.Purchase(reference, details));
        Booking booking = readBooking(reference);
        assertThat(booking.details()).isEqualTo(details);
        assertThat(booking.lines()).hasSize(32);
        assertThat(booking.lines().getLast().seats()).endsWith(new Seat(31, 47));
        Query.GetAvailability query =
                new Query.GetAvailability(List.of(new LegRange(lines.getLast().departure(), 64, 127)));
        assertThat(accept(query).getFirst().getValue().freeSeatCounts()).endsWith(256, 192);

        LineRequest seatOnNinthDeparture = requestBest(TRAIN_A, 1);
        assertRejected(
                new Command.Exchange(reference, 0, Set.of(0), List.of(seatOnNinthDeparture), null),
                Cause.BOOKING_TOO_LARGE);
        assertRejected(
                new Command.Exchange(reference, 0, Set.of(0), List.of(lines.getLast()), null), Cause.BOOKING_TOO_LARGE);
        LineRequest smallLine = requestBest(lines.getFirst().departure(), 1);
        assertRejected(
                new Command.Exchange(reference, 0, Set.of(0), List.of(smallLine, smallLine), null),
                Cause.BOOKING_TOO_LARGE);
        accept(new Command.Cancel(reference, 0, Set.of(31)));
        accept(new Command.Cancel(reference));
        assertThat(accept(query).getFirst().getValue().freeSeatCounts()).containsOnly(256);
    }

    @Test
    void capsTheRecordsOfOneBookingPart() {
        DepartureDefinition definition = new DepartureDefinition(
                TRAIN_A,
                STOPS,
                IntStream.range(0, 8)
                        .mapToObj(index -> Coach.createNumbered("C" + index, "standard", 256))
                        .toList());
        load(definition);
        Iterator<BookingId> ids = Stream.generate(this::createBookingId)
                .filter(id -> Parts.getBookingPart(id.high(), id.low()) == Parts.FIRST_BOOKING_PART)
                .iterator();
        List<LineRequest> oneSeat = List.of(requestBest(TRAIN_A, 1));
        BookingReference sold =
                accept(new Command.Buy(ids.next(), oneSeat, DETAILS)).reference();
        BookingReference held = accept(new Command.Hold(ids.next(), oneSeat)).reference();

        // Expired holds are remembered for ten seconds, so their records accumulate without occupying seats.
        List<LineRequest> lines = Collections.nCopies(Limits.MAX_LINES_PER_BOOKING, requestBest(TRAIN_A, 2));
        Result<Receipt> result;
        int holdCount = 0;
        do {
            inventory.now += holdCount++ % 30 == 0 ? 1 : 0;
            result = inventory.execute(new Command.Hold(ids.next(), lines, 1));
        } while (result.isAccepted() && holdCount < 1_000_000);
        assertThat(result.getRejection().cause()).isEqualTo(Cause.STORAGE_FULL);

        inventory.now++;
        assertRejected(new Command.Exchange(sold, 0, Command.ALL_LINES, lines, null), Cause.STORAGE_FULL);
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(8 * 256 - 2);
        accept(new Command.Extend(held, 0, Limits.MAX_HOLD_MILLIS));
        accept(new Command.Purchase(held, DETAILS));
        assertThat(load(new DepartureDefinition(TRAIN_A, createStops(6), definition.coaches())))
                .isEqualTo(Change.UPDATED);
        assertThat(readBooking(sold).details()).isEqualTo(DETAILS);
        accept(new Command.Cancel(sold));

        inventory.now += 20_000;
        accept(new Command.Hold(ids.next(), lines));
        assertThat(inventory.readManifest(TRAIN_A)).hasSize(2);
    }

    @Test
    void capsTheDetailsOfOneBookingPart() {
        load(new DepartureDefinition(
                TRAIN_A, STOPS, List.of(Coach.createNumbered("1", "standard", 256), COACHES.get(1))));
        List<BookingId> ids = IntStream.range(0, 2000)
                .mapToObj(index -> createBookingId())
                .filter(id -> Parts.getBookingPart(id.high(), id.low()) == Parts.FIRST_BOOKING_PART)
                .toList();
        byte[] details = new byte[Limits.MAX_DETAILS_BYTES - Integer.BYTES];
        List<LineRequest> lines = List.of(requestBest(TRAIN_A, 1));
        ids.subList(0, 256).forEach(id -> accept(new Command.Buy(id, lines, details)));
        assertRejected(new Command.Buy(ids.get(256), lines, new byte[1]), Cause.STORAGE_FULL);
        BookingReference hold = accept(new Command.Hold(ids.get(256), lines)).reference();
        assertRejected(new Command.Purchase(hold, details), Cause.STORAGE_FULL);
        accept(new Command.Cancel(new BookingReference(ids.getFirst(), TRAIN_A)));
        accept(new Command.Purchase(hold, details));
    }
}
