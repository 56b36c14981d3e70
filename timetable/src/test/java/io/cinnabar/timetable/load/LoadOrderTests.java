package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No train gains a section before the departure that had it has lost it. */
class LoadOrderTests extends ImportTestBase {
    private static final LoadOptions SKIP_CONFLICTS = new LoadOptions("", Policy.APPLY_FEED, Policy.STOP, true);
    private static final String THROUGH_TRIP = "t 100 A=8:00 B=8:30 C=9:00";
    private static final String[] SPLIT_TRIPS = {"u 200 B=8:30 C=9:00", "t 100 A=8:00 B=8:30"};
    private static final String[] UNNUMBERED_TRIPS = {"t - A=8:00 B=9:00", "x - E=8:00 F=9:00"};
    private static final String[] RETIMED_TRIPS = {"t - A=8:45 B=9:45", "x - E=8:45 F=9:45"};

    @Test
    void keepsARenumberedDepartureThatGetsItsFirstBookingDuringTheImport() {
        load("t 101 A=8:00 B=9:00", "x 7 E=8:00 F=9:00");
        TimetableLoader loader =
                harness.compare(CLOSE_WITHDRAWN, "n 101 A=6:00 B=7:00", "t 103 A=8:02 B=9:02", "x 7 E=12:00 F=13:00");
        sell("101", "A", "B");
        loader.load();
        assertThat(describe(loader.getReport(), Kind.CONFLICT)).contains("101: changed during the import");
        assertOnSale("101 AB 08:00", "7 EF 08:00");
    }

    @Test
    void extendsNoTrainOverASectionThatIsSoldDuringTheImport() {
        load(THROUGH_TRIP, "u 200 C=9:00 D=9:30");
        TimetableLoader loader = harness.compare(CLOSE_WITHDRAWN, "t 100 A=8:00 B=8:30", "u 200 B=8:30 C=9:00 D=9:30");
        sell("100", "B", "C");
        loader.load();
        assertOnSale("100 ABC 08:00", "200 CD 09:00");
    }

    @Test
    void rechecksTheBookingsOfDeparturesThatMoveAndExchangeASection() {
        load(THROUGH_TRIP, "u 200 C=9:00 D=9:30");
        sell("100", "A", "B");
        harness.setDecisions("t,100,,,");
        TimetableLoader loader =
                harness.compare(CLOSE_WITHDRAWN, "t 100 A=10:00 B=10:30", "u 200 B=10:30 C=11:00 D=11:30");
        sell("100", "B", "C");
        loader.load();
        assertOnSale("100 ABC 08:00", "200 CD 09:00");
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "u"})
    void defersATrainThatMayBeADeferredDepartureMovedFarAcrossMidnight(String tripId) {
        harness.dates = new DateRange(DATE, DATE.plusDays(1));
        load("t 100 A=22:00 B=23:00", "x 7 E=8:00 F=9:00 G=10:00");
        sell("7", "E", "G");
        harness.dates = new DateRange(DATE, DATE.plusDays(2));
        harness.importTrips(SKIP_CONFLICTS, tripId + " 102 A=2:00 B=3:00", "x 7 E=8:00 F=9:00", "k 100 C=8:00 D=9:00");
        assertThat(harness.listDepartures())
                .filteredOn(summary -> summary.id().getServiceDate().equals(DATE.plusDays(2)))
                .extracting(summary -> summary.id().getTrain())
                .containsExactly("100", "7");
    }

    @ParameterizedTest
    @CsvSource({"t, 5:00, 6:00", "u, 5:00, 6:00", "t, 15:00, 16:00"})
    void defersAMovedTrainThatTakesTheNumberOfAnotherDeparture(String tripId, String startTime, String endTime) {
        selectEdition(2);
        load("v 102 A=5:00 B=6:00");
        selectEdition(1);
        loadAfterAccepting(DEFAULTS, "t 100 A=22:00 B=23:00");
        selectEdition(0);
        load("x 7 E=8:00 F=9:00 G=10:00");
        sell("7", "E", "G");
        harness.dates = new DateRange(DATE, DATE.plusDays(2));
        harness.serviceDates = new DateRange(DATE.plusDays(2), DATE.plusDays(2));
        harness.secondServiceTripId = "k";
        harness.calendarDateRows = "n,%s,1".formatted(DATE.plusDays(1));
        harness.importTrips(
                SKIP_CONFLICTS,
                tripId + " 102 A=2:00 B=3:00",
                "v 104 A=%s B=%s".formatted(startTime, endTime),
                "k 100 C=8:00 D=9:00");
        assertOnSale("7 EFG 08:00", "100 AB 22:00", "102 AB 05:00");
    }

    @Test
    void defersAMovedDailyTrainOnlyAroundASkippedConflict() {
        harness.dates = new DateRange(DATE, DATE.plusDays(4));
        load("t 100 A=8:00 B=9:00", "x 7 E=8:00 F=9:00 G=10:00");
        sell("7", "E", "G");
        TimetableLoader loader = harness.importTrips(SKIP_CONFLICTS, "t 100 A=10:00 B=11:00", "x 7 E=8:00 F=9:00");
        assertThat(loader.getReport().conflictCount()).isEqualTo(3);
    }

    @Test
    void keepsASeatThatIsBlockedDuringTheImport() {
        load(THROUGH_TRIP);
        harness.layouts = "layout,class,seat_count\nopen,standard,60";
        TimetableLoader loader = harness.compare(CLOSE_WITHDRAWN, THROUGH_TRIP);
        harness.blockSeat(createId("100"), 70);
        loader.load();
        assertThat(loader.getReport().conflictCount()).isOne();
        assertThat(harness.listDepartures()).allMatch(DepartureSummary::hasBlockedSeats);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void sellsASectionOnceAfterAnInterruption(int commandCount) {
        load(THROUGH_TRIP, "u 200 C=9:00 D=9:30");
        String[] trips = {"u 200 B=8:30 C=9:00 D=9:30", "t 100 A=7:55 B=8:25"};
        interruptImport(commandCount, trips);
        assertThat(harness.listDepartures())
                .filteredOn(summary -> summary.salesOpen()
                        && harness.getDefinition(summary.id()).stops().size() == 3)
                .hasSizeLessThan(2);
        load(trips);
        assertOnSale("100 AB 07:55", "200 BCD 08:30");
    }

    @Test
    void reopensASuspendedDepartureIfTheRepeatedImportSkipsAConflict() {
        load(UNNUMBERED_TRIPS);
        interruptImport(1, RETIMED_TRIPS);
        sell("x", "E", "F");
        harness.importTrips(SKIP_CONFLICTS, RETIMED_TRIPS);
        assertOnSale("t AB 08:00", "x EF 08:00");
    }

    @Test
    void reopensASuspendedDepartureIfTheRepeatedImportLoadsNothing() {
        load(UNNUMBERED_TRIPS);
        interruptImport(1, RETIMED_TRIPS);
        sell("x", "E", "F");
        assertThat(harness.importTrips(CLOSE_WITHDRAWN, RETIMED_TRIPS).canLoad())
                .isFalse();
        assertOnSale("t AB 08:00", "x EF 08:00");
    }

    @Test
    void reopensTheOtherSuspendedDeparturesAfterAnInterruptedRollback() {
        load(UNNUMBERED_TRIPS);
        interruptImport(2, RETIMED_TRIPS);
        harness.blockSeat(createId("x"), 1);
        interruptImport(1, RETIMED_TRIPS);
        harness.importTrips(SKIP_CONFLICTS, RETIMED_TRIPS);
        assertOnSale("t AB 08:00", "x EF 08:00");
    }

    @Test
    void reopensNoSuspendedDepartureAfterAnotherHasMoved() {
        load(UNNUMBERED_TRIPS);
        interruptImport(3, RETIMED_TRIPS);
        harness.blockSeat(createId("x"), 1);
        harness.importTrips(SKIP_CONFLICTS, RETIMED_TRIPS);
        assertOnSale();
        loadAfterAccepting(CLOSE_WITHDRAWN, RETIMED_TRIPS);
        assertOnSale("t AB 08:45", "x EF 08:45");
    }

    @Test
    void reopensNoSuspendedDepartureThatAnOperatorHasReplaced() {
        load(UNNUMBERED_TRIPS);
        interruptImport(1, RETIMED_TRIPS);
        DepartureDefinition suspended = harness.getDefinition(createId("t"));
        harness.execute(new Command.LoadDeparture(
                new DepartureDefinition(createId("manual"), suspended.stops(), suspended.coaches())));
        harness.importTrips(CLOSE_WITHDRAWN, RETIMED_TRIPS);
        assertOnSale("manual AB 08:00", "x EF 08:00");
    }

    @Test
    void reopensASuspendedDepartureAfterChangesOnDistantDates() {
        load(UNNUMBERED_TRIPS);
        interruptImport(1, RETIMED_TRIPS);
        selectEdition(7);
        load("n 7 G=8:00 H=9:00");
        selectEdition(0);
        sell("x", "E", "F");
        harness.importTrips(CLOSE_WITHDRAWN, RETIMED_TRIPS);
        assertOnSale("t AB 08:00", "x EF 08:00", "7 GH 08:00");
    }

    @Test
    void reopensNoTrainBesideASkippedConflict() {
        load(SPLIT_TRIPS);
        load(CLOSE_WITHDRAWN, THROUGH_TRIP);
        assertThroughTrainAloneAfterSkipping(SPLIT_TRIPS);
    }

    @Test
    void createsNoDistantTrainBesideASkippedConflict() {
        load(THROUGH_TRIP);
        assertThroughTrainAloneAfterSkipping("t 100 A=12:00 B=12:30", "u 200 B=12:30 C=13:00");
    }

    @Test
    void retimesNoTrainBesideASkippedConflict() {
        load(THROUGH_TRIP, "u 200 B=15:00 C=15:30");
        sell("100", "B", "C");
        harness.importTrips(SKIP_CONFLICTS, SPLIT_TRIPS);
        assertOnSale("100 ABC 08:00", "200 BC 15:00");
    }

    @Test
    void loadsTheDatesThatAreNotAdjacentToASkippedConflict() {
        harness.dates = new DateRange(DATE, DATE.plusDays(2));
        load(THROUGH_TRIP);
        sell("100", "B", "C");
        harness.importTrips(SKIP_CONFLICTS, SPLIT_TRIPS);
        assertThat(harness.listDepartures())
                .filteredOn(summary -> summary.id().getTrain().equals("200"))
                .extracting(summary -> summary.id().getServiceDate())
                .containsExactly(DATE.plusDays(2));
    }

    @Test
    void reportsAnotherImportThatCreatesDeparturesDuringTheLoad() {
        assertThat(loadTwoEditionsTogether()).hasMessageContaining("repeat the import");
        load(CLOSE_WITHDRAWN, "t - A=8:00 B=9:00");
        assertThat(harness.listDepartures())
                .filteredOn(DepartureSummary::salesOpen)
                .hasSize(1);
    }

    @Test
    void createsOneDepartureIfTwoImportsRunTogether() {
        loadTwoEditionsTogether();
        assertThat(harness.listDepartures())
                .filteredOn(DepartureSummary::salesOpen)
                .hasSize(1);
    }

    @Test
    void loadsNothingMoreAfterAnotherImportHasOvertakenIt() {
        AtomicInteger remainingCount = new AtomicInteger(1);
        harness.beforeImportCommand = () -> {
            if (remainingCount.getAndDecrement() == 0) {
                load(CLOSE_WITHDRAWN, "t - A=8:00 B=9:00", "y - E=8:00 F=9:00");
            }
        };
        assertThatThrownBy(() -> load("t - A=8:00 B=9:00", "x - E=8:00 F=9:00"))
                .isInstanceOf(ConcurrentChangeException.class);
        assertOnSale("t AB 08:00", "y EF 08:00");
    }

    @Test
    void continuesAfterAnotherImportThatOnlyCompares() {
        harness.beforeImportCommand = () -> harness.compare(CLOSE_WITHDRAWN, "u - A=8:00 B=9:00");
        load("t - A=8:00 B=9:00", "x - E=8:00 F=9:00");
        assertOnSale("t AB 08:00", "x EF 08:00");
    }

    private void interruptImport(int commandCount, String... trips) {
        AtomicInteger remainingCount = new AtomicInteger(commandCount);
        harness.beforeImportCommand = () -> {
            if (remainingCount.getAndDecrement() == 0) {
                throw new CancellationException();
            }
        };
        assertThatThrownBy(() -> load(trips)).isInstanceOf(CancellationException.class);
    }

    /** Returns the failure of the import that ends last. */
    private Throwable loadTwoEditionsTogether() {
        TimetableLoader other = harness.compare(CLOSE_WITHDRAWN, "u - A=8:00 B=9:00");
        harness.beforeImportCommand = () -> {
            harness.beforeImportCommand = () -> {};
            other.load();
        };
        return catchThrowable(() -> load("t - A=8:00 B=9:00"));
    }

    private void assertThroughTrainAloneAfterSkipping(String... trips) {
        sell("100", "B", "C");
        harness.importTrips(SKIP_CONFLICTS, trips);
        assertOnSale("100 ABC 08:00");
    }
}
