package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WithdrawalTests extends ImportTestBase {
    private static final String FIRST = "t1 1 A=8:00 B=9:00";
    private static final String SECOND = "t2 2 C=8:00 D=9:00";
    private static final LoadOptions KEEP_WITHDRAWN = new LoadOptions("", Policy.KEEP_CLUSTER, Policy.STOP, false);

    @Test
    void withdrawsANumberThatLeftTheFeedAndReopensItWhenItReturns() {
        load(FIRST, SECOND);
        sell("2", "C", "D");
        assertThat(assertRefused(DEFAULTS, Kind.WITHDRAWN, FIRST)).isEqualTo("2: not in the feed");
        load(CLOSE_WITHDRAWN, FIRST);
        assertOnSale("1 AB 08:00");
        assertThat(describe(load(FIRST, SECOND), Kind.CHANGED)).contains("2: in the feed again");
        assertSold("2", "C", "D");
    }

    @Test
    void aReopeningEndsWhenTheFeedHasTheTrainAgainWhileItIsClosed() {
        load(FIRST, SECOND);
        load(CLOSE_WITHDRAWN, FIRST);
        harness.execute(new Command.SetSalesOpen(createId("2"), true)).getValue();
        harness.execute(new Command.SetSalesOpen(createId("2"), false)).getValue();
        load(FIRST, SECOND);
        harness.execute(new Command.SetSalesOpen(createId("2"), true)).getValue();

        load(CLOSE_WITHDRAWN, FIRST);

        assertOnSale("1 AB 08:00");
    }

    @Test
    void withdrawsNothingOutsideTheDatesOrTheFeedsValidity() {
        harness.dates = new DateRange(DATE, DATE.plusDays(2));
        load(FIRST, SECOND);
        harness.dates = new DateRange(DATE, DATE.plusDays(1));
        harness.serviceDates = new DateRange(DATE.plusDays(1), DATE.plusDays(9));
        TimetableLoader.Report report = load(CLOSE_WITHDRAWN, FIRST);
        assertThat(describe(report, Kind.KEPT)).contains("1: not in the feed, but the feed does not cover this date");
        assertThat(harness.listDepartures().stream()
                        .filter(summary -> !summary.salesOpen())
                        .map(summary -> summary.id().toString()))
                .containsExactly("2@2030-03-05");
    }

    @Test
    void aPartialFeedNeitherReplacesNorDuplicatesATrainOnSale() {
        load(FIRST, "t2 - C=8:00 D=9:00");
        assertThat(load(KEEP_WITHDRAWN, FIRST).withdrawnCount()).isOne();
        assertOnSale("1 AB 08:00", "t2 CD 08:00");
        assertThat(assertRefused(KEEP_WITHDRAWN, Kind.AMBIGUOUS, "u2 - C=8:10 D=9:10"))
                .contains("t2: ", "'u2'");
    }

    @Test
    void aNamedFeedWithdrawsOnlyItsOwnDepartures() {
        LoadOptions north = new LoadOptions("north", Policy.APPLY_FEED, Policy.STOP, false);
        LoadOptions south = new LoadOptions("south", Policy.APPLY_FEED, Policy.STOP, false);
        load(north, FIRST, SECOND);
        assertRefused(south, Kind.AMBIGUOUS, "t1 1 E=8:00 F=9:00");
        harness.setDecisions(",1,,separate,");
        load(south, "t1 1 E=8:00 F=9:00");
        harness.setDecisions();
        load(north, FIRST);
        assertOnSale("1 AB 08:00", "1-0800 EF 08:00");
        assertThat(assertRefused(south, Kind.AMBIGUOUS, "t1 1 E=10:00 F=11:00", "t9 1 A=8:05 B=9:05"))
                .contains("--feed-name north");
    }

    @Test
    void derivesTheRetireTimeOfAWithdrawnDepartureFromTheFlag() {
        harness.retireAfter = Duration.ofHours(1);
        load(FIRST, SECOND);
        sell("2", "C", "D");
        harness.retireAfter = Duration.ofHours(5);
        load(CLOSE_WITHDRAWN, FIRST);

        assertThat(harness.getDefinition(createId("2")).retireTime()).hasToString("2030-03-04T14:00:00Z");
        assertOnSale("1 AB 08:00");
        assertRepeatSendsNothing(CLOSE_WITHDRAWN, FIRST);
    }

    @Test
    void clearsTheRetireTimeOfASkippedDepartureUntilAnImportLoadsIt() {
        String postponedTrip = "t1 1 A=18:00 B=19:00";
        harness.retireAfter = Duration.ofHours(1);
        load(FIRST);
        sell("1", "A", "B");

        harness.importTrips(new LoadOptions("", Policy.STOP, Policy.STOP, true), postponedTrip);
        assertThat(harness.getDefinition(createId("1")).retireTime()).isNull();

        loadAfterAccepting(DEFAULTS, postponedTrip);
        assertThat(harness.getDefinition(createId("1")).retireTime()).hasToString("2030-03-04T20:00:00Z");
    }

    @Test
    void withdrawsEveryDepartureOfADateWithoutTrains() {
        harness.calendarDateRows = "s,20300304,2";
        assertThatThrownBy(() -> load(CLOSE_WITHDRAWN, FIRST)).hasMessageContaining("no departure from=2030-03-04");
        harness.calendarDateRows = "";
        load(FIRST, SECOND);

        harness.calendarDateRows = "s,20300304,2";
        assertThat(harness.compare(DEFAULTS, FIRST, SECOND).countUndecidedWithdrawals())
                .isEqualTo(2);
        load(CLOSE_WITHDRAWN, FIRST, SECOND);

        assertOnSale();
        assertRepeatSendsNothing(CLOSE_WITHDRAWN, FIRST, SECOND);
    }

    @Test
    void layoutsFlagIsKnownOnlyForImportedDepartures() {
        load(FIRST);

        assertThat(ImportedFlags.hasLayoutsFlag(harness, createId("1"))).isTrue();
        assertThat(ImportedFlags.hasLayoutsFlag(harness, createId("2"))).isFalse();
    }
}
