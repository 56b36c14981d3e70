package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How stop times limit sales and retirement. The train leaves its five stops at hourly intervals. */
class DepartureTimeTests extends InventoryTestBase {
    private static final long HOUR = 3_600_000;
    private static final long LEAVE_TIME = InventoryHarness.START_TIME + HOUR;
    private static final long ARRIVAL_TIME = LEAVE_TIME + 4 * HOUR;
    private static final DepartureId TRAIN = createDepartureId("timed");
    private static final List<Stop> TIMED_STOPS = createTimedStops(LEAVE_TIME, HOUR);

    enum Storage {
        CURRENT,
        /** Loaded by an entry of release 0.1.2. */
        OLD,
        OLD_AND_SWEPT
    }

    @ParameterizedTest
    @EnumSource
    void eachStopIsOnSaleUntilTheTrainLeavesIt(Storage storage) {
        store(new DepartureDefinition(TRAIN, TIMED_STOPS, COACHES), storage);
        inventory.now = LEAVE_TIME - 1;
        assertStopsOnSale(0, 1, 2, 3);
        inventory.now++;
        assertStopsOnSale(1, 2, 3);
        inventory.now = LEAVE_TIME + 3 * HOUR - 1;
        assertStopsOnSale(3);
        inventory.now++;
        assertStopsOnSale();
        assertRejected(new Command.SetSalesOpen(TRAIN, true), Cause.SALES_CLOSED);
    }

    @ParameterizedTest
    @EnumSource
    void trainWithoutTimesIsOnSaleUntilItsServiceDateHasEndedEverywhere(Storage storage) {
        store(new DepartureDefinition(TRAIN, STOPS, COACHES), storage);
        inventory.now = Instant.parse("2027-01-16T00:00:00-12:00").toEpochMilli() - 1;
        assertStopsOnSale(0, 1, 2, 3);
        inventory.now++;
        assertStopsOnSale();
    }

    @Test
    void stopWithoutTimesIsOnSaleUntilTheTrainReachesTheNextStop() {
        List<Stop> stops = new ArrayList<>(TIMED_STOPS);
        stops.set(1, STOPS.get(1));
        stops.set(
                2,
                new Stop(
                        "S2",
                        "",
                        Instant.ofEpochMilli(LEAVE_TIME + HOUR),
                        stops.get(2).departureTime(),
                        true,
                        true));
        load(new DepartureDefinition(TRAIN, stops, COACHES));
        inventory.now = LEAVE_TIME + HOUR - 1;
        assertStopsOnSale(1, 2, 3);
        inventory.now++;
        assertStopsOnSale(2, 3);
    }

    @ParameterizedTest
    @EnumSource
    void delayReturnsAStopToSaleAndSurvivesANewDefinition(Storage storage) {
        store(new DepartureDefinition(TRAIN, TIMED_STOPS, COACHES), storage);
        inventory.now = LEAVE_TIME + HOUR / 2;
        assertThat(accept(new Command.SetDelay(TRAIN, 31))).isEqualTo(Change.UPDATED);
        assertStopsOnSale(0, 1, 2, 3);
        load(new DepartureDefinition(TRAIN, TIMED_STOPS, COACHES.subList(0, 2)));
        assertStopsOnSale(0, 1, 2, 3);
        accept(new Command.SetDelay(TRAIN, 30));
        assertStopsOnSale(1, 2, 3);
    }

    @Test
    void holdAndExchangeCannotSellAStopThatTheTrainHasLeft() {
        load(new DepartureDefinition(TRAIN, TIMED_STOPS, COACHES));
        BookingReference sold = buy(requestBest(TRAIN_A, 1)).reference();
        inventory.now = LEAVE_TIME - 1;
        BookingReference departed =
                hold(requestBest(TRAIN_A, 1), requestFrom(0)).reference();
        BookingReference later = hold(requestFrom(1)).reference();
        inventory.now++;

        assertRejected(new Command.Purchase(departed, DETAILS), Cause.SALES_CLOSED);
        assertRejected(new Command.Extend(departed, 0, HOLD_MILLIS), Cause.SALES_CLOSED);
        assertRejected(
                new Command.Exchange(sold, 0, Command.ALL_LINES, List.of(requestFrom(0)), null), Cause.SALES_CLOSED);
        accept(new Command.Release(departed));
        accept(new Command.Purchase(later, DETAILS));
    }

    @ParameterizedTest
    @EnumSource
    void retirementBeforeTheArrivalNeedsTheCountOfPurchasedBookings(Storage storage) {
        store(new DepartureDefinition(TRAIN, TIMED_STOPS, COACHES), storage);
        BookingReference reference = buy(requestFrom(0)).reference();
        buy(requestFrom(0), requestBest(TRAIN_A, 1));
        accept(new Command.Cancel(buy(requestFrom(0)).reference()));
        accept(new Command.Hold(createBookingId(), List.of(requestFrom(0)), (int) (10 * HOUR)));
        inventory.now = ARRIVAL_TIME - 1;

        for (int wrongCount : List.of(0, 1, 3)) {
            assertThat(assertRejected(new Command.RetireDeparture(TRAIN, wrongCount), Cause.BOOKINGS_NOT_CONFIRMED)
                            .bookingCount())
                    .isEqualTo(2);
        }
        readBooking(reference);
        assertThat(accept(new Command.RetireDeparture(TRAIN, 2))).isEqualTo(Change.REMOVED);
    }

    @Test
    void retirementAfterTheDelayedArrivalNeedsNoCount() {
        load(new DepartureDefinition(TRAIN, TIMED_STOPS, COACHES));
        buy(requestFrom(0));
        accept(new Command.SetDelay(TRAIN, 30));
        inventory.now = ARRIVAL_TIME + HOUR / 2 - 1;
        assertRejected(new Command.RetireDeparture(TRAIN), Cause.BOOKINGS_NOT_CONFIRMED);
        inventory.now++;
        assertThat(accept(new Command.RetireDeparture(TRAIN))).isEqualTo(Change.REMOVED);
    }

    @Test
    void retireTimeBeforeTheArrivalIsRejected() {
        assertRejected(new Command.LoadDeparture(createRetiringDefinition(ARRIVAL_TIME - 1)), Cause.RETIRE_TIME_PASSED);
        assertThat(load(createRetiringDefinition(ARRIVAL_TIME))).isEqualTo(Change.CREATED);
        assertRejected(new Command.LoadDeparture(createRetiringDefinition(ARRIVAL_TIME - 1)), Cause.RETIRE_TIME_PASSED);
    }

    @ParameterizedTest
    @EnumSource(names = {"OLD", "OLD_AND_SWEPT"})
    void storedRetireTimeWaitsForTheArrival(Storage storage) {
        store(createRetiringDefinition(LEAVE_TIME), storage);
        BookingReference reference = buy(requestFrom(0)).reference();
        inventory.now = ARRIVAL_TIME - 1;
        readBooking(reference);
        inventory.engine.sweepAll(inventory.now);
        readBooking(reference);
        inventory.now++;
        assertRejected(new Query.GetDeparture(TRAIN), Cause.DEPARTURE_NOT_FOUND);
    }

    @Test
    void oldEntryStillSellsATrainThatHasLeft() {
        inventory.engine.setFormatVersion(FormatVersion.V2);
        load(new DepartureDefinition(TRAIN, TIMED_STOPS, COACHES));
        inventory.now = ARRIVAL_TIME;
        IntStream.range(0, 4).forEach(stop -> buy(requestFrom(stop)));
    }

    private void store(DepartureDefinition definition, Storage storage) {
        inventory.engine.setFormatVersion(storage == Storage.CURRENT ? FormatVersion.CURRENT : FormatVersion.V2);
        load(definition);
        inventory.engine.setFormatVersion(FormatVersion.CURRENT);
        if (storage == Storage.OLD_AND_SWEPT) {
            inventory.engine.sweepAll(inventory.now);
        }
    }

    private static DepartureDefinition createRetiringDefinition(long retireTime) {
        return new DepartureDefinition(TRAIN, TIMED_STOPS, COACHES, null, Instant.ofEpochMilli(retireTime));
    }

    private static LineRequest requestFrom(int fromStop) {
        return new LineRequest.BestAvailable(TRAIN, fromStop, fromStop + 1, 0, 1);
    }

    /** Asserts that a sale, the availability and the departure all agree on the stops that are on sale. */
    private void assertStopsOnSale(int... expectedStops) {
        for (int stop = 0; stop < 4; stop++) {
            int fromStop = stop;
            boolean isExpected = IntStream.of(expectedStops).anyMatch(expected -> expected == fromStop);
            Result<?> sale = inventory.execute(new Command.Buy(createBookingId(), List.of(requestFrom(stop)), DETAILS));
            assertThat(sale.isAccepted() ? null : sale.getRejection().cause())
                    .as("the rejection from stop=%d", stop)
                    .isEqualTo(isExpected ? null : Cause.SALES_CLOSED);
            assertThat(accept(new Query.GetAvailability(List.of(new LegRange(TRAIN, stop, 4))))
                            .getFirst()
                            .getValue()
                            .salesOpen())
                    .isEqualTo(isExpected);
        }
        assertThat(accept(new Query.GetDeparture(TRAIN)).salesOpen()).isEqualTo(expectedStops.length > 0);
    }
}
