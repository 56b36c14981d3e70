package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.partition.MemoryUsage;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Departure;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatMap;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class OperateTests extends InventoryTestBase {
    @Test
    void loadingAgainChangesNothing() {
        DepartureDefinition definition = new DepartureDefinition(TRAIN_A, STOPS, COACHES);
        buy(requestBest(TRAIN_A, 1));
        assertThat(load(definition)).isEqualTo(Change.UNCHANGED);
        assertThat(accept(new Query.GetDeparture(TRAIN_A)))
                .isEqualTo(new Departure(definition, definition.computeHash(), true));
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(7);
    }

    @Test
    void replacementKeepsBookingsHoldsAndBlocksOnTheSameNames() {
        BookingReference sold = buy(requestSeats(TRAIN_A, 1, 3, new Seat(0, 3)), requestBest(TRAIN_B, 1))
                .reference();
        hold(requestSeats(TRAIN_A, 1, 3, new Seat(2, 0)));
        accept(new Command.SetSeatsBlocked(TRAIN_A, List.of(new Seat(0, 0), new Seat(1, 0)), true));
        accept(new Command.SetSalesOpen(TRAIN_A, false));
        List<Stop> stops =
                List.of(new Stop("new", ""), STOPS.get(0), STOPS.get(1), new Stop("between", ""), STOPS.get(3));
        List<Coach> coaches = List.of(COACHES.get(2), new Coach("1", "standard", Coach.Kind.SEATS, List.of("4", "1")));
        assertThat(load(new DepartureDefinition(TRAIN_A, stops, coaches))).isEqualTo(Change.UPDATED);

        Query.GetSeatMap seatMap = new Query.GetSeatMap(new LegRange(TRAIN_A, 3, 4));
        assertThat(accept(seatMap).coaches())
                .containsExactly(
                        List.of(SeatMap.State.HELD, SeatMap.State.FREE),
                        List.of(SeatMap.State.SOLD, SeatMap.State.BLOCKED));
        assertThat(accept(new Query.GetDeparture(TRAIN_A)).salesOpen()).isFalse();
        Booking booking = readBooking(sold);
        assertThat(booking.lines().getFirst())
                .extracting(BookedLine::fromStop, BookedLine::toStop, BookedLine::seats)
                .containsExactly(2, 4, List.of(new Seat(1, 0)));
        assertThat(assertRejected(new Command.Cancel(sold), Cause.STALE_REFERENCE)
                        .currentReference())
                .isEqualTo(booking.reference());
        accept(new Command.Cancel(booking.reference(), 1, Command.ALL_LINES));
        inventory.now += HOLD_MILLIS;
        assertThat(accept(seatMap).coaches())
                .flatMap(states -> states)
                .containsOnly(SeatMap.State.FREE, SeatMap.State.BLOCKED);
    }

    @Test
    void replacementThatAffectsAHeldSeatIsRejectedUntilItExpires() {
        BookingReference reference =
                hold(requestSeats(TRAIN_A, 1, 3, new Seat(0, 3))).reference();
        List<DepartureDefinition> definitions = List.of(
                new DepartureDefinition(TRAIN_A, STOPS, List.of(Coach.createNumbered("1", "standard", 3))),
                new DepartureDefinition(TRAIN_A, STOPS, List.of(Coach.createNumbered("1", "first", 4))),
                new DepartureDefinition(
                        TRAIN_A, STOPS, List.of(new Coach("1", "standard", Coach.Kind.BERTHS, List.of("4")))),
                new DepartureDefinition(TRAIN_A, STOPS.subList(0, 3), COACHES),
                new DepartureDefinition(TRAIN_A, STOPS.reversed(), COACHES),
                new DepartureDefinition(
                        TRAIN_A, List.of(new Stop("S1", "", null, null, false, true), STOPS.get(3)), COACHES));
        for (DepartureDefinition definition : definitions) {
            assertThat(assertRejected(new Command.LoadDeparture(definition), Cause.BOOKED_SEAT_AFFECTED)
                            .currentReference())
                    .isEqualTo(reference);
        }
        inventory.now += HOLD_MILLIS;
        definitions.forEach(definition -> assertThat(load(definition)).isEqualTo(Change.UPDATED));
    }

    @Test
    void loadRejectsADepartureWhoseSegmentHasAnother() {
        // No colliding ids are known, so the request gets the other segment key after validation.
        Command.LoadDeparture command =
                new Command.LoadDeparture(new DepartureDefinition(UNKNOWN_TRAIN, STOPS, COACHES));
        byte[] request = inventory.encode(command);
        Bytes.putLong(request, Integer.BYTES + 1, TRAIN_A.getSegmentKey());
        assertThatThrownBy(() -> inventory.validate(request, true)).isInstanceOf(MalformedMessageException.class);
        ByteWriter result = new ByteWriter();
        inventory.engine.executeCommand(request, 0, inventory.now, result);
        assertThat(InventoryHarness.decode(command, result.finish())
                        .getRejection()
                        .cause())
                .isEqualTo(Cause.KEY_COLLISION);
    }

    @Test
    void closedSalesRejectNewLinesButNotThePurchaseOfAHold() {
        BookingReference reference = hold(requestBest(TRAIN_A, 1)).reference();
        assertThat(accept(new Command.SetSalesOpen(TRAIN_A, false))).isEqualTo(Change.UPDATED);
        assertThat(accept(new Command.SetSalesOpen(TRAIN_A, false))).isEqualTo(Change.UNCHANGED);
        assertRejected(createHold(requestBest(TRAIN_A, 1)), Cause.SALES_CLOSED);
        accept(new Command.Purchase(reference, DETAILS));
        accept(new Command.SetSalesOpen(TRAIN_A, true));
        hold(requestBest(TRAIN_A, 1));
        assertRejected(new Command.SetSalesOpen(UNKNOWN_TRAIN, true), Cause.DEPARTURE_NOT_FOUND);
    }

    @Test
    void blockedSeatKeepsItsBookingAndIsNotSoldAgain() {
        BookingReference reference = buy(requestSeat(TRAIN_A, 0, 0)).reference();
        List<Seat> seats = List.of(new Seat(0, 0));
        assertThat(accept(new Command.SetSeatsBlocked(TRAIN_A, seats, true))).isEqualTo(Change.UPDATED);
        assertThat(accept(new Command.SetSeatsBlocked(TRAIN_A, seats, true))).isEqualTo(Change.UNCHANGED);
        accept(new Command.Cancel(reference));
        assertRejected(createHold(requestSeat(TRAIN_A, 0, 0)), Cause.SEAT_UNAVAILABLE);
        assertRejected(
                new Command.SetSeatsBlocked(TRAIN_A, List.of(new Seat(0, 0), new Seat(0, 4)), false),
                Cause.SEAT_NOT_FOUND);
        assertRejected(new Command.SetSeatsBlocked(TRAIN_A, seats, false, 1), Cause.DEFINITION_CHANGED);
        assertRejected(createHold(requestBest(TRAIN_A, 8)), Cause.SOLD_OUT);
        accept(new Command.SetSeatsBlocked(TRAIN_A, seats, false));
        hold(requestBest(TRAIN_A, 8));
    }

    @Test
    void bookingSurvivesTheRetirementAndReuseOfOneDeparture() {
        BookingReference reference =
                buy(requestBest(TRAIN_A, 1), requestBest(TRAIN_B, 1)).reference();
        BookingReference hold =
                hold(requestBest(TRAIN_A, 1), requestBest(TRAIN_B, 1)).reference();
        assertRejected(new Command.RetireDeparture(TRAIN_A), Cause.SALES_OPEN);
        retire(TRAIN_A);
        assertRejected(new Command.RetireDeparture(TRAIN_A), Cause.DEPARTURE_NOT_FOUND);
        assertRejected(new Command.Purchase(hold, DETAILS), Cause.DEPARTURE_NOT_FOUND);
        accept(new Command.Release(hold));
        assertThat(readBooking(reference).lines())
                .extracting(BookedLine::departure)
                .containsExactly(TRAIN_B);
        assertThat(readBooking(reference).details()).isEqualTo(DETAILS);

        load(new DepartureDefinition(TRAIN_A, STOPS, COACHES));
        assertRejected(new Command.Buy(reference.id(), List.of(requestBest(TRAIN_A, 3)), DETAILS), Cause.BOOKING_MOVED);
        Receipt unrelated = accept(new Command.Buy(reference.id(), List.of(requestBest(TRAIN_C, 1)), DETAILS));
        accept(new Command.Exchange(
                unrelated.reference(), 0, Command.ALL_LINES, List.of(requestBest(TRAIN_A, 3)), null));
        Command.Exchange exchange = new Command.Exchange(
                new BookingReference(reference.id(), TRAIN_B),
                0,
                Command.ALL_LINES,
                List.of(requestBest(TRAIN_A, 1)),
                null);
        assertRejected(exchange, Cause.DUPLICATE_BOOKING);
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(5);
    }

    @Test
    void departureClosesAndRetiresOnSchedule() {
        long start = inventory.now;
        DepartureDefinition definition = new DepartureDefinition(
                TRAIN_A,
                createTimedStops(start + 11, 1),
                COACHES,
                Instant.ofEpochMilli(start + 10),
                Instant.ofEpochMilli(start + 20));
        load(definition);
        inventory.now = start + 9;
        BookingReference reference = buy(requestBest(TRAIN_A, 1)).reference();
        inventory.now++;
        assertRejected(createHold(requestBest(TRAIN_A, 1)), Cause.SALES_CLOSED);
        assertRejected(new Command.SetSalesOpen(TRAIN_A, true), Cause.SALES_CLOSED);
        inventory.now = start + 19;
        readBooking(reference);
        inventory.now++;
        assertRejected(new Query.GetBooking(reference), Cause.BOOKING_NOT_FOUND);
        assertRejected(new Query.GetDeparture(TRAIN_A), Cause.DEPARTURE_NOT_FOUND);
        assertRejected(new Command.LoadDeparture(definition), Cause.RETIRE_TIME_PASSED);
        assertThat(load(new DepartureDefinition(TRAIN_A, STOPS, COACHES))).isEqualTo(Change.CREATED);
        assertThat(inventory.readManifest(TRAIN_A)).isEmpty();
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(8);
    }

    @Test
    void sweepFreesExpiredHoldsAndRetiredDepartures() {
        long retireTime = inventory.now + 100_000;
        load(new DepartureDefinition(
                TRAIN_A, createTimedStops(retireTime, 0), COACHES, null, Instant.ofEpochMilli(retireTime)));
        buy(requestBest(TRAIN_A, 1), requestBest(TRAIN_B, 1));
        // The first write to an image adds its header.
        assertRejected(createHold(requestBest(UNKNOWN_TRAIN, 1)), Cause.DEPARTURE_NOT_FOUND);
        inventory.engine.sweepAll(inventory.now += 20_000);
        long mutableBytes = inventory.engine.getMemoryUsage().mutableBytes();
        hold(requestBest(TRAIN_C, 5));
        assertRejected(createHold(requestBest(UNKNOWN_TRAIN, 1)), Cause.DEPARTURE_NOT_FOUND);
        inventory.engine.sweepAll(inventory.now += 20_000);
        // The hold's id stays, in a page of 512 bytes and a list of pages of 64.
        assertThat(inventory.engine.getMemoryUsage().mutableBytes()).isEqualTo(mutableBytes + 512 + 64);
        retire(TRAIN_B);
        retire(TRAIN_C);
        inventory.engine.sweepAll(retireTime);
        assertThat(inventory.engine.getSegmentCount()).isEqualTo(3);
        inventory.engine.sweepAll(retireTime + Limits.RETIRED_ID_RETENTION_MILLIS);
        assertThat(inventory.engine.getSegmentCount()).isZero();
    }

    @Test
    void departureWithoutBookingsIsSmall() {
        int departureCount = 10_000;
        for (int index = 0; index < departureCount; index++, inventory.now++) {
            load(new DepartureDefinition(createDepartureId("T" + index), STOPS, COACHES));
        }
        inventory.engine.sweepAll(inventory.now += 20_000);
        MemoryUsage usage = inventory.engine.getMemoryUsage();
        assertThat(usage.mutableBytes() + usage.indexBytes()).isLessThan(700L * departureCount);
    }

    @Test
    void operatingAndErasingNeedTheAdminRole() {
        StateMachine stateMachine = InventoryStateMachine.create();
        BookingReference reference = new BookingReference(createBookingId(), TRAIN_A);
        assertThat(List.<Command<?>>of(new Command.EraseDetails(reference, 0), new Command.RetireDeparture(TRAIN_A)))
                .allMatch(command -> stateMachine.isAdministrative(inventory.encode(command), 0));
        assertThat(List.<Command<?>>of(
                        createHold(requestBest(TRAIN_A, 1)),
                        new Command.Exchange(reference, 0, Command.ALL_LINES, List.of(requestBest(TRAIN_A, 1)), null)))
                .noneMatch(command -> stateMachine.isAdministrative(inventory.encode(command), 0));
    }
}
