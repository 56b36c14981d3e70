package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DeparturePage;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureState.Origin;
import io.cinnabar.protocol.inventory.DepartureState.Status;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What the list of departures shows of operators and imports, and the commands that are conditional on it. */
class DepartureStateTests extends InventoryTestBase {
    private static final DepartureId TRAIN = createDepartureId("imported");
    private static final DepartureDefinition IMPORTED = new DepartureDefinition(TRAIN, STOPS, COACHES);
    private static final DepartureDefinition SHRUNK = new DepartureDefinition(TRAIN, STOPS, COACHES.subList(0, 1));

    static Stream<Command<Change>> listManualChanges() {
        return Stream.of(
                new Command.LoadDeparture(SHRUNK),
                new Command.SetSalesOpen(TRAIN, false),
                new Command.SetDelay(TRAIN, 5));
    }

    @ParameterizedTest
    @MethodSource("listManualChanges")
    void importIsRejectedAfterAManualChangeThatItHasNotSeen(Command<Change> manualChange) {
        DepartureState seen = importFirstEdition();
        accept(manualChange);
        DepartureState changed = readRow().state();

        assertRejected(new Command.ImportDeparture(IMPORTED, "feed", seen), Cause.DEPARTURE_CHANGED);
        assertRejected(new Command.ImportDeparture(IMPORTED, "feed", null), Cause.DEPARTURE_CHANGED);
        assertRejected(new Command.WithdrawDeparture(TRAIN, seen), Cause.DEPARTURE_CHANGED);
        assertThat(readRow().state()).isEqualTo(changed);
    }

    @Test
    void commandsThatRequireAnEmptyDepartureAreRejectedAfterAHold() {
        DepartureState seen = importFirstEdition();
        List<Integer> indexes = IntStream.range(0, STOPS.size()).boxed().toList();
        hold(requestBest(TRAIN, 1));

        assertRejected(new Command.ReplaceDeparture(IMPORTED, "next", seen, true, indexes), Cause.DEPARTURE_CHANGED);
        assertRejected(new Command.SuspendDeparture(TRAIN, "next", seen, true), Cause.DEPARTURE_CHANGED);
        assertThat(readRow().state()).isEqualTo(seen);
        accept(new Command.SuspendDeparture(TRAIN, "next", seen, false));
        assertThat(readRow().state().importSource()).isEqualTo("next");
        accept(new Command.ReplaceDeparture(IMPORTED, "feed", readRow().state(), false, indexes));
        assertThat(readRow().state()).isEqualTo(seen);
    }

    @Test
    void rowTellsAnOperatorsDefinitionFromAnImportedOne() {
        DepartureState imported = importFirstEdition();
        load(SHRUNK);
        assertThat(readRow().state())
                .isEqualTo(new DepartureState(
                        Status.OPEN,
                        SHRUNK.computeHash(),
                        Origin.OPERATOR,
                        "feed",
                        IMPORTED.computeHash(),
                        false,
                        0,
                        Cancellation.NONE));
        load(IMPORTED);
        assertThat(readRow().state()).isEqualTo(imported);
    }

    @Test
    void importReopensWhatItWithdrewButNotWhatAnOperatorClosed() {
        DepartureState imported = importFirstEdition();
        BookingReference held = hold(requestBest(TRAIN, 1)).reference();
        assertThat(accept(new Command.WithdrawDeparture(TRAIN, imported))).isEqualTo(Change.UPDATED);
        assertThat(readRow().state().status()).isEqualTo(Status.WITHDRAWN);
        assertRejected(createHold(requestBest(TRAIN, 1)), Cause.SALES_CLOSED);
        assertRejected(new Command.Purchase(held, DETAILS), Cause.SALES_CLOSED);
        accept(new Command.ImportDeparture(IMPORTED, "feed", readRow().state()));
        assertThat(readRow().state()).isEqualTo(imported);

        accept(new Command.SetSalesOpen(TRAIN, false));
        accept(new Command.WithdrawDeparture(TRAIN, readRow().state()));
        accept(new Command.ImportDeparture(SHRUNK, "feed", readRow().state()));
        assertThat(readRow().state().status()).isEqualTo(Status.CLOSED);
    }

    @Test
    void holdOnAWithdrawnDepartureStaysUnusableWhenAnOperatorClosesItToo() {
        DepartureState imported = importFirstEdition();
        BookingReference held = hold(requestBest(TRAIN, 1)).reference();
        accept(new Command.WithdrawDeparture(TRAIN, imported));

        accept(new Command.SetSalesOpen(TRAIN, false));

        assertRejected(new Command.Purchase(held, DETAILS), Cause.SALES_CLOSED);
        accept(new Command.SetSalesOpen(TRAIN, true));
        accept(new Command.Purchase(held, DETAILS));
    }

    @Test
    void rowShowsThatAnOperatorReopenedAWithdrawnDeparture() {
        accept(new Command.WithdrawDeparture(TRAIN, importFirstEdition()));
        accept(new Command.SetSalesOpen(TRAIN, true));

        assertThat(readRow().salesOpen()).isTrue();
        assertThat(readRow().state().removedFromTimetable()).isTrue();
    }

    @Test
    void retiredDepartureIsListedUntilThirtyDaysAfterItsArrival() {
        DepartureState imported = importFirstEdition();
        retire(TRAIN);
        inventory.now = Instant.parse("2027-02-15T12:00:00Z").toEpochMilli() - 1;
        inventory.engine.sweepAll(inventory.now);

        assertThat(readRow())
                .isEqualTo(new DepartureSummary(
                        TRAIN,
                        imported.withStatus(Status.RETIRED),
                        false,
                        false,
                        false,
                        null,
                        ByteBuffer.wrap(DefinitionCodec.encode(IMPORTED))));
        assertRejected(new Command.ImportDeparture(IMPORTED, "feed", null), Cause.DEPARTURE_CHANGED);
        assertRejected(new Query.GetDeparture(TRAIN), Cause.DEPARTURE_NOT_FOUND);
        inventory.now++;
        assertThat(listRows()).isEmpty();
    }

    @Test
    void rowCountsPurchasesAndUnexpiredHoldsAsBookings() {
        importFirstEdition();
        hold(requestBest(TRAIN, 1));
        assertThat(readRow().hasBookings()).isTrue();
        inventory.now += HOLD_MILLIS;
        assertThat(readRow().hasBookings()).isFalse();
        BookingReference sold = buy(requestBest(TRAIN, 1)).reference();
        assertThat(readRow().hasBookings()).isTrue();
        accept(new Command.Cancel(sold));
        assertThat(readRow().hasBookings()).isFalse();
    }

    @Test
    void departureOfAnOldReleaseIsListedWithUnknownOriginUntilAnImportAdoptsIt() {
        inventory.engine.setFormatVersion(FormatVersion.V2);
        load(IMPORTED);
        buy(requestBest(TRAIN, 1));
        accept(new Command.SetSalesOpen(TRAIN, false));
        inventory.engine.setFormatVersion(FormatVersion.CURRENT);
        DepartureSummary expected = new DepartureSummary(
                TRAIN,
                new DepartureState(Status.CLOSED, IMPORTED.computeHash()),
                false,
                true,
                false,
                Instant.parse("2027-01-16T12:00:00Z"),
                null);

        assertThat(readRow()).isEqualTo(expected);
        inventory.engine.sweepAll(inventory.now);
        assertThat(readRow()).isEqualTo(expected);
        assertThat(accept(new Command.ImportDeparture(IMPORTED, "feed", expected.state())))
                .isEqualTo(Change.UNCHANGED);
        assertThat(readRow().state().origin()).isEqualTo(Origin.IMPORT);
    }

    private DepartureState importFirstEdition() {
        assertThat(accept(new Command.ImportDeparture(IMPORTED, "feed", null))).isEqualTo(Change.CREATED);
        return readRow().state();
    }

    private DepartureSummary readRow() {
        assertThat(listRows()).hasSize(1);
        return listRows().getFirst();
    }

    private List<DepartureSummary> listRows() {
        return accept(new Query.ListDepartures(
                        new DepartureFilter(null, null, TRAIN.getTrain()), DeparturePage.FIRST_CURSOR))
                .departures();
    }
}
