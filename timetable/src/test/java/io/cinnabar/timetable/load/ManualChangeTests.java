package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import io.cinnabar.timetable.match.ImportRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManualChangeTests extends ImportTestBase {
    private static final String TRAIN = "t1 412 A=8:00 B=9:00";
    private static final String RETIMED_TRAIN = "u1 412 A=8:10 B=9:10";
    private static final LoadOptions KEEP = new LoadOptions("", Policy.STOP, Policy.KEEP_CLUSTER, false);
    private static final LoadOptions OVERWRITE = new LoadOptions("", Policy.STOP, Policy.APPLY_FEED, false);

    @Test
    void keepsAResizedCoachAndAppliesTheFeedsOtherChanges() {
        load(TRAIN);
        resizeCoach(60);
        assertThat(describe(load(TRAIN), Kind.KEPT)).contains("412: keeps the coaches of an operator");
        assertThat(describe(load(RETIMED_TRAIN), Kind.CHANGED)).contains("keeps the coaches");
        load(RETIMED_TRAIN);
        assertOnSale("412 AB 08:10");
        assertThat(countSeats()).isEqualTo(60);
        assertThat(describe(load(OVERWRITE, RETIMED_TRAIN), Kind.CHANGED)).contains("(60 -> 72)");
        assertThat(countSeats()).isEqualTo(72);
    }

    @Test
    void asksIfTheFeedChangesWhatAnOperatorChanged() {
        load(TRAIN);
        resizeCoach(60);
        harness.layouts = "layout,class,seat_count\nopen,standard,80";
        assertThat(assertRefused(DEFAULTS, Kind.MANUAL, TRAIN)).contains("coaches of an operator", "(60 -> 80)");
        load(KEEP, TRAIN);
        load(TRAIN);
        assertThat(countSeats()).isEqualTo(60);
    }

    @Test
    void leavesClosedAndRetiredDeparturesOffSaleUnderNewTripIds() {
        load("t1 - A=8:00 B=9:00", "t2 - A=12:00 B=13:00");
        harness.execute(new Command.SetSalesOpen(createId("t1"), false));
        harness.execute(new Command.SetSalesOpen(createId("t2"), false));
        assertThat(harness.execute(new Command.RetireDeparture(createId("t2"))).isAccepted())
                .isTrue();
        String[] trips = {"u1 - A=8:00 B=9:00", "u2 - A=12:05 B=13:05"};
        assertThat(describe(load(trips), Kind.KEPT))
                .contains("t1: closed by an operator", "t2: retired by an operator");
        assertOnSale();
        loadAfterConfirming(OVERWRITE, trips);
        assertOnSale("t2 AB 12:05");
    }

    @Test
    void neitherWithdrawsNorReplacesAnOperatorsDeparture() {
        harness.readTimetable(TRAIN, "t2 EXTRA C=8:00 D=9:00")
                .listDepartures()
                .forEach(definition -> harness.execute(new Command.LoadDeparture(definition)));
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.MANUAL, RETIMED_TRAIN)).contains("412: the feed would replace");
        assertThat(describe(load(CLOSE_WITHDRAWN, TRAIN), Kind.KEPT)).contains("EXTRA: not in the feed, but created");
        assertOnSale("412 AB 08:00", "EXTRA CD 08:00");
    }

    @Test
    void doesNotWithdrawAgainWhatAnOperatorReopened() {
        load(TRAIN, "t2 9 C=8:00 D=9:00");
        load(CLOSE_WITHDRAWN, TRAIN);
        harness.execute(new Command.SetSalesOpen(createId("9"), true));
        assertThat(describe(load(CLOSE_WITHDRAWN, TRAIN), Kind.KEPT)).contains("9: not in the feed, but reopened");
        assertOnSale("412 AB 08:00", "9 CD 08:00");
    }

    @Test
    void doesNotUndoAChangeMadeDuringTheImport() {
        load(TRAIN);
        TimetableLoader loader = harness.compare(DEFAULTS, RETIMED_TRAIN);
        resizeCoach(60);
        loader.load();
        assertThat(loader.getReport().conflictCount()).isOne();
        assertThat(countSeats()).isEqualTo(60);
    }

    @Test
    void findsOmittedInputsOnLoadedAndOnNewDates() {
        harness.layouts = "layout,class,seat_count\nstandard,standard,60";
        harness.compositions = "train,coach,layout\n*,1,standard";
        load(TRAIN);
        harness.layouts = null;
        assertThat(harness.compare(DEFAULTS, TRAIN).findOmittedInputs()).containsExactly(ImportRecord.Input.LAYOUTS);
        harness.compositions = null;
        harness.dates = new DateRange(ImportHarness.DATE.plusDays(1), ImportHarness.DATE.plusDays(7));
        assertThat(harness.compare(DEFAULTS, TRAIN).findOmittedInputs())
                .containsExactly(ImportRecord.Input.LAYOUTS, ImportRecord.Input.COMPOSITIONS);
    }

    @Test
    void asksIfAnOperatorsRetireTimePrecedesTheFeedsTimes() {
        load(TRAIN);
        DepartureDefinition definition = harness.getDefinition(createId("412"));
        harness.execute(new Command.LoadDeparture(new DepartureDefinition(
                definition.id(),
                definition.stops(),
                definition.coaches(),
                null,
                definition.stops().getLast().arrivalTime())));
        assertThat(assertRefused(DEFAULTS, Kind.MANUAL, RETIMED_TRAIN)).contains("retire_time");
        load(OVERWRITE, RETIMED_TRAIN);
        assertOnSale("412 AB 08:10");
    }

    private void resizeCoach(int seatCount) {
        DepartureDefinition definition = harness.getDefinition(createId("412"));
        harness.execute(new Command.LoadDeparture(new DepartureDefinition(
                definition.id(), definition.stops(), List.of(Coach.createNumbered("1", "standard", seatCount)))));
    }

    private int countSeats() {
        return harness.getDefinition(createId("412"))
                .coaches()
                .getFirst()
                .seatLabels()
                .size();
    }
}
