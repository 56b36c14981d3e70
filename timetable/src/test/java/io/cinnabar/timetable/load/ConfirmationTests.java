package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** While a protected departure is not confirmed, no train gains a section on its date or an adjacent one. */
class ConfirmationTests extends ImportTestBase {
    private static final String TRIP = "t 100 A=8:00 B=8:30";
    private static final String OTHER_TRIP = "x 7 E=15:00 F=16:00";

    @ParameterizedTest
    @CsvSource({
        "t - A=8:00 B=8:30; o - A=15:00 B=15:30, u - C=8:00 D=8:30; o - A=15:00 B=15:30",
        "t 26 A=8:00 B=8:30; r 26 B=15:00 A=15:30, t 26 C=8:00 B=8:30; r 26 B=15:00 A=15:30",
        "t 100 A=8:00 B=8:30, u 200 A=8:40 B=9:10; v 100 A=15:00 B=15:30",
        "t 100 A=8:00 B=8:30, t 100 A=8:10 B=8:40; u 200 A=8:01 B=8:31",
        "t 100 A=8:00 B=8:30 C=9:00 D=9:30, t 100 A=8:00 B=8:30 C=9:00; u 200 B=8:30 C=9:00 D=9:30"
    })
    void asksAboutABookedTrainThatAnotherMayReplace(String before, String after) {
        load(before.split("; ", -1));
        harness.listDepartures().forEach(summary -> harness.buy(summary.id(), 0, 1, 0));
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, after.split("; ", -1)))
                .contains(",cancelled,");
    }

    @Test
    void asksAboutAMistypedNameOfADistantTrain() {
        load("t1 - A=8:00 B=8:30");
        sell("t1", "A", "B");
        harness.setDecisions("u,tl,,,");
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "u - A=8:40 B=9:10");
    }

    @Test
    void shortensABookedTrainIfNoTrainGainsASection() {
        load(TRIP + " C=9:00");
        sell("100", "A", "B");
        load(TRIP);
        assertOnSale("100 AB 08:00");
    }

    @Test
    void loadsSimultaneousTrainsWhoseNumbersShareOnlyAPart() {
        assertThat(load("t 97-64 A=8:00 B=18:00", "u 64 A=11:00 C=16:00").createdCount())
                .isEqualTo(2);
    }

    @Test
    void asksAboutALongTrainWhoseLastSectionIsListedOnALaterDate() {
        harness.serviceDates = harness.dates;
        load("t 412 A=8:00 B=30:00 C=56:00 D=58:00");
        sell("412", "C", "D");
        harness.dates = new DateRange(DATE, DATE.plusDays(2));
        harness.serviceDates = harness.dates;
        harness.calendarDateRows = "s,%s,2\ns,%s,2".formatted(DATE, DATE.plusDays(1));
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "u 9 C=8:05 D=10:05");
    }

    @Test
    void joinsNoSectionsWithDifferentCoaches() {
        load("t 412 A=8:00 B=9:00 C=10:00");
        harness.compositions += "\n412-B,NIGHT,open";
        load(CLOSE_WITHDRAWN, "u 412 A=8:00 B=9:00", "v 412 B=9:00 C=10:00");
        assertThat(harness.getDefinition(createId("412-B")).coaches().getFirst().label())
                .isEqualTo("NIGHT");
    }

    @Test
    void asksAboutACancelledTrainAtEachAdditionUntilItReturns() {
        load(TRIP);
        sell("100", "A", "B");
        harness.setDecisions(listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, OTHER_TRIP))
                .getFirst());
        load(CLOSE_WITHDRAWN, OTHER_TRIP);
        loadAfterAccepting(DEFAULTS, OTHER_TRIP, "y 9 E=18:00 F=19:00");
        load(CLOSE_WITHDRAWN, TRIP);
        assertSold("100", "A", "B");
    }

    @ParameterizedTest
    @CsvSource({
        "t 100 A=8:45 B=9:15 C=9:45",
        "u 200 A=8:00 B=8:30",
        "u 100 A=18:00 B=18:30",
        "u IC100 A=8:05 B=8:35",
        "t 102 A=8:05 B=8:35",
        "t IC100 A=11:30 B=12:00",
        "u IC100 A=11:30 B=12:00",
        "t 102 A=11:30 B=12:00"
    })
    void asksAboutACancelledTrainThatReturnsChangedWhileItsRowRemains(String trip) {
        load(TRIP + " C=9:00");
        sell("100", "A", "B");
        harness.setDecisions(",100,,cancelled,");
        load(CLOSE_WITHDRAWN, OTHER_TRIP);
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trip, OTHER_TRIP);
        harness.setDecisions(",100,,cancelled,", trip.charAt(0) + ",other,,,");
        assertThat(load(CLOSE_WITHDRAWN, trip, OTHER_TRIP).createdCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource({
        "u IC100 A=12:00 B=12:30",
        "u 100/101 A=18:00 B=18:30",
        "u 100-2 A=0:10 B=0:40",
        "u 100 A=12:00 B=12:30; v 100 A=18:00 B=18:30"
    })
    void asksAboutADistantNamesakeOfACancelledTrainWithOrWithoutItsRow(String trips) {
        cancelBookedTrain(TRIP, OTHER_TRIP);
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips.split("; ", -1));
        harness.setDecisions();
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips.split("; ", -1));
    }

    @Test
    void asksAboutACancelledTrainThatReturnsFarAcrossMidnight() {
        cancelBookedTrain("t 100 A=22:00 B=22:30", OTHER_TRIP);
        selectEdition(1);
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "t 100 A=2:00 B=2:30");
    }

    @Test
    void asksAboutTheNextDateOfACancelledTrainAndItsLine() {
        String laterTrip = "u 100 A=18:00 B=18:30";
        cancelBookedTrain(TRIP, laterTrip);
        harness.dates = new DateRange(DATE.plusDays(1), DATE.plusDays(1));
        harness.secondServiceTripId = "t";
        harness.calendarDateRows = "n,%s,1".formatted(DATE.plusDays(1));
        assertThat(loadAfterAccepting(DEFAULTS, TRIP, laterTrip).createdCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, true"})
    void asksAboutAWeeklyTrainAfterACancelledOne(boolean isInCalendar, boolean isInCluster) {
        String weeklyTrip = isInCluster ? "u 100 A=8:15 B=8:45" : TRIP;
        if (isInCluster) {
            selectEdition(-6);
            load(weeklyTrip);
        }
        selectEdition(0);
        load(TRIP, OTHER_TRIP);
        sell("100", "A", "B");
        harness.setDecisions(",100,%s,cancelled,".formatted(DATE));
        load(CLOSE_WITHDRAWN, OTHER_TRIP);
        harness.setDecisions();
        selectEdition(1);
        if (isInCalendar) {
            harness.calendarDateRows = "s,%s,1\ns,%s,1".formatted(DATE.plusDays(7), DATE.plusDays(8));
        }
        assertThat(loadAfterAccepting(DEFAULTS, weeklyTrip).createdCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"t, 2:00, 2:30, 1", "u, 2:00, 2:30, 1", "t, 18:00, 18:30, 1", "u, 22:15, 22:45, 1", "t, 2:00, 2:30, 8"})
    void asksAboutACancelledTrainThatReturnsWeeklyOnTheNextDate(
            String tripId, String startTime, String endTime, int lastDayOffset) {
        cancelBookedTrain("t 100 A=22:00 B=22:30", OTHER_TRIP);
        harness.setDecisions();
        harness.dates = new DateRange(DATE, DATE.plusDays(lastDayOffset));
        harness.secondServiceTripId = tripId;
        harness.calendarDateRows = "n,%s,1\nn,%s,1".formatted(DATE.plusDays(1), DATE.plusDays(8));
        assertRefused(
                CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "%s 100 A=%s B=%s".formatted(tripId, startTime, endTime), OTHER_TRIP);
    }

    @Test
    void asksAboutACancelledTrainThatReturnsOnTwoImportedDatesWithAnotherTripId() {
        cancelBookedTrain("t 100 A=22:00 B=22:30", OTHER_TRIP);
        harness.setDecisions();
        harness.dates = new DateRange(DATE, DATE.plusDays(8));
        harness.secondServiceTripId = "u";
        harness.calendarDateRows = "n,%s,1\nn,%s,1".formatted(DATE.plusDays(1), DATE.plusDays(8));
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "u 100 A=18:00 B=18:30", OTHER_TRIP);
    }

    @ParameterizedTest
    @CsvSource({"-6, 555", "-6, -", "2, 555"})
    void asksAboutACancelledTrainThatReturnsAtTheTimesOfAnotherLoadedTrain(int dayOffset, String number) {
        cancelBookedTrain("t 100 A=22:00 B=22:30", OTHER_TRIP);
        harness.setDecisions();
        selectEdition(dayOffset);
        load("z %s A=2:00 B=2:30".formatted(number));
        selectEdition(1);
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "u 100 A=2:00 B=2:30");
    }

    @Test
    void asksAboutACancelledTrainThatReturnsAtTheTimesOfAnotherNewTrain() {
        cancelBookedTrain("t 100 A=22:00 B=22:30", OTHER_TRIP);
        harness.setDecisions();
        selectSingleRunBeforeOtherTrips();
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "u 100 A=2:00 B=2:30", "z 555 A=2:00 B=2:30");
    }

    @Test
    void asksAboutAnExtraTrainAtTheTimesOfAnother() {
        String[] trips = {"t 100 A=23:50 B=24:20", "u 900 A=0:30 B=1:00", "z 555 A=0:30 B=1:00"};
        load(trips[0]);
        sell("100", "A", "B");
        selectSingleRunBeforeOtherTrips();
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips);
        loadAfterAccepting(DEFAULTS, trips);
    }

    /** The trip {@code u} runs only on the day after {@code DATE}, and the others on the following six. */
    private void selectSingleRunBeforeOtherTrips() {
        harness.dates = new DateRange(DATE.plusDays(1), DATE.plusDays(7));
        harness.serviceDates = new DateRange(DATE.plusDays(2), DATE.plusDays(7));
        harness.secondServiceTripId = "u";
        harness.calendarDateRows = "n,%s,1".formatted(DATE.plusDays(1));
    }

    private void cancelBookedTrain(String trip, String remainingTrip) {
        load(trip, remainingTrip);
        String name = harness.listDepartures().getFirst().id().getTrain();
        sell(name, "A", "B");
        harness.setDecisions(",%s,%s,cancelled,".formatted(name, DATE));
        load(CLOSE_WITHDRAWN, remainingTrip);
    }

    @Test
    void asksAboutAnEarlierRowIfAnotherTrainHasTheNumber() {
        load(TRIP);
        sell("100", "A", "B");
        harness.setDecisions("u,100,,,");
        load("u 100 A=8:45 B=9:15");
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "u 300 A=18:00 B=18:30", "v 100 A=13:00 B=13:30"))
                .contains("'u'", "'v'");
    }

    @Test
    void asksAboutARecurringTrainOnlyIfAnExtraOneRunsNearIt() {
        String[] trips = {"t - A=23:50 B=24:20", "r - A=1:30 B=2:00"};
        harness.dates = new DateRange(DATE.minusDays(6), DATE);
        harness.serviceDates = harness.dates;
        load(trips);
        sell("t", "A", "B");
        selectWeek(1);
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips[0], trips[1], "u - A=0:30 B=1:00");
        assertThat(load(trips).createdCount()).isEqualTo(14);
    }

    @Test
    void asksAboutALongTrainThatStartedBeforeTheComparedDates() {
        harness.serviceDates = harness.dates;
        load("t 412 A=8:00 B=30:00 C=56:00 D=58:00");
        sell("412", "C", "D");
        selectEdition(2);
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "u 9 C=8:40 D=10:40");
    }

    @Test
    void asksAboutATripWhoseMergingRowIsOmitted() {
        String[] trips = {TRIP, "u 200 A=8:00 B=8:30", "v 300 A=8:00 B=8:30"};
        harness.setDecisions("t,100,,,", "u,100,,,", "v,100,,,");
        load(trips);
        harness.setDecisions("t,100,,,", "u,100,,,");
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips)).contains("'v'", ",coupled,");
        harness.setDecisions("t,100,,,", "u,100,,,", "v,300,,,");
        assertThat(load(trips).createdCount()).isOne();
    }

    @Test
    void asksAboutARetimedTripWhoseMergingRowIsOmitted() {
        harness.setDecisions("t,100,,,", "u,100,,,", "v,100,,,");
        load(TRIP, "u 200 A=8:00 B=8:30", "v 300 A=8:00 B=8:30");
        sell("100", "A", "B");
        String[] trips = {"t 100 A=8:05 B=8:35", "u 200 A=8:05 B=8:35", "v 300 A=8:05 B=8:35"};
        harness.setDecisions("t,100,,,", "u,100,,,");
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips)).contains("'v'", ",coupled,");
        harness.setDecisions("t,100,,,", "u,100,,,", "v,100,,,");
        load(trips);
        assertOnSale("100 AB 08:05");
    }

    @Test
    void asksAboutAWithdrawnDepartureOnceATrainIsAdded() {
        load(TRIP, OTHER_TRIP);
        sell("100", "A", "B");
        load(CLOSE_WITHDRAWN, OTHER_TRIP);
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, OTHER_TRIP, "u 200 A=13:00 B=13:30");
    }

    @Test
    void acceptsARowThatMovesADepartureFarAcrossMidnight() {
        load("t 100 A=23:00 B=23:30");
        sell("100", "A", "B");
        selectEdition(1);
        loadAfterConfirming(CLOSE_WITHDRAWN, "t 100 A=3:00 B=3:30");
        assertOnSale("100 AB 03:00");
    }

    @Test
    void asksNothingAboutUnchangedTrainsOnTheNextDates() {
        selectWeek(-6);
        load(TRIP, "u - C=8:00 D=9:00");
        sell("100", "A", "B");
        sell("u", "C", "D");
        selectWeek(1);
        assertThat(load(TRIP, "u - C=8:00 D=9:00").createdCount()).isEqualTo(14);
    }

    @Test
    void asksNothingAboutAnUnchangedTrainWhenDaylightSavingTimeStarts() {
        harness.timeZone = "America/Toronto";
        selectWeek(-1);
        load(TRIP);
        assertThat(harness.buy(harness.listDepartures().getLast().id(), 0, 1, 0))
                .isTrue();
        selectWeek(6);
        assertThat(load(TRIP).createdCount()).isEqualTo(7);
    }

    @Test
    void asksAboutAnOperatorsDepartureWithoutTimes() {
        DepartureDefinition definition =
                harness.readTimetable(TRIP).listDepartures().getFirst();
        harness.execute(new Command.LoadDeparture(new DepartureDefinition(
                createId("EXTRA"),
                List.of(new Stop("A", "Station A"), new Stop("B", "Station B")),
                definition.coaches())));
        harness.setDecisions(
                listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, TRIP)).getFirst());
        assertThat(load(CLOSE_WITHDRAWN, TRIP).createdCount()).isOne();
    }

    @Test
    void asksBeforeAClosedDepartureLosesASection() {
        load(TRIP + " C=9:00");
        harness.execute(new Command.SetSalesOpen(createId("100"), false));
        harness.setDecisions("t,100,,,");
        assertThat(assertRefused(DEFAULTS, Kind.MANUAL, TRIP)).contains("--overwrite-manual");
        load(new LoadOptions("", Policy.STOP, Policy.APPLY_FEED, false), TRIP);
    }

    @Test
    void decidesOneStartOfARepeatedTrip() {
        harness.frequencyRows = "t,8:00,10:00,1800,1";
        load("t 100 A=8:00 B=8:20");
        sell("100-0830", "A", "B");
        harness.frequencyRows = "t,8:12,10:12,1800,1";
        load(CLOSE_WITHDRAWN, "t 100 A=8:12 B=8:32");
        assertThat(harness.getDefinition(createId("100-0830"))
                        .stops()
                        .getFirst()
                        .departureTime())
                .hasToString(DATE + "T08:42:00Z");
        harness.setDecisions("t,100-0830,,,8:43");
        assertThatThrownBy(() -> load("t 100 A=8:12 B=8:32")).hasMessageContaining("is no start of the trip");
    }

    @ParameterizedTest
    @CsvSource({"u 100 B=8:30 C=9:00 D=9:30", "u IC100 G=8:00 H=10:00"})
    void refusesOneNumberTwiceAtOneTimeWhateverTheStations(String listing) {
        String trip = "t 100 A=8:00 C=9:00 E=10:00";
        assertThatThrownBy(() -> load(trip, listing)).hasMessageContainingAll("'t'", "'u'", "--train-column");
        load(new LoadOptions("first", Policy.STOP, Policy.STOP, false), trip);
        assertRefused(new LoadOptions("second", Policy.STOP, Policy.STOP, false), Kind.AMBIGUOUS, listing);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "t,100,,cancelled,|trip_id and start_time must be empty",
                ",*,,cancelled,|needs status=separate",
                ",100,,gone,|neither cancelled nor separate",
                ",100,,,|trip_id",
                "T,100,,,|a spreadsheet may have changed",
                "t,100@2030-03-09,2030-03-04,,|more than one day"
            })
    void refusesAnInvalidRow(String row, String expectedMessage) {
        harness.setDecisions(row);
        assertThatThrownBy(() -> load(TRIP)).hasMessageContaining(expectedMessage);
    }

    @Test
    void asksAboutATrainThatIsListedUnderTwoNumbers() {
        assertThat(assertRefused(DEFAULTS, Kind.AMBIGUOUS, "t 100 A=8:00 B=8:30 C=9:00", "u 200 B=8:30 C=9:00 D=9:30"))
                .contains(",coupled,");
    }
}
