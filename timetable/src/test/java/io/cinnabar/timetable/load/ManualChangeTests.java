package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManualChangeTests extends ImportTestBase {
    private static final String TRAIN = "t1 412 A=8:00 B=9:00";
    private static final String WHOLE_TRIP = "t1 412 A=8:00 B=9:00 C=10:00";
    private static final String RETIMED_TRAIN = "u1 412 A=8:10 B=9:10";
    private static final String NAMING_ROW = "t1,412,%s,,".formatted(ImportHarness.DATE);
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
    void leavesClosedAndRetiredDeparturesOffSale() {
        load("t1 - A=8:00 B=9:00", "t2 - A=12:00 B=13:00");
        harness.execute(new Command.SetSalesOpen(createId("t1"), false));
        harness.execute(new Command.SetSalesOpen(createId("t2"), false));
        assertThat(harness.execute(new Command.RetireDeparture(createId("t2"))).isAccepted())
                .isTrue();
        String[] trips = {"u1 - A=8:00 B=9:00", "t2 - A=12:05 B=13:05"};
        assertThat(describe(load(trips), Kind.KEPT))
                .contains("t1: closed by an operator", "t2: retired by an operator");
        assertOnSale();
        loadAfterAccepting(OVERWRITE, trips);
        assertOnSale("t2 AB 12:05");
    }

    @Test
    void asksBeforeRemovingACancelledStop() {
        String expressTrip = "t1 412 A=8:00 C=10:00";
        load(WHOLE_TRIP);
        harness.execute(new Command.SetCancelled(
                createId("412"), new Cancellation(false, List.of(1)), true, DepartureDefinition.ANY_HASH));
        assertThat(assertRefused(DEFAULTS, Kind.MANUAL, expressTrip)).contains("loses a cancelled stop");
        load(OVERWRITE, expressTrip);
        assertOnSale("412 AC 08:00");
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
        assertThat(harness.compare(DEFAULTS, TRAIN).findOmittedInputs()).containsExactly("--layouts");
        harness.compositions = null;
        harness.dates = new DateRange(ImportHarness.DATE.plusDays(1), ImportHarness.DATE.plusDays(7));
        assertThat(harness.compare(DEFAULTS, TRAIN).findOmittedInputs()).containsExactly("--compositions", "--layouts");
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

    @ParameterizedTest
    @CsvSource({"A=8:00 C=10:00, 07:30, 15:00", "A=8:00 B=9:00, 07:30, 15:00", "A=8:20 B=9:20 C=10:20, 08:50, 15:20"})
    void appliesChangedScheduleFlagsToManualStops(String manualCalls, String closeTime, String retireTime) {
        harness.retireAfter = Duration.ofHours(1);
        load(WHOLE_TRIP);
        setStops("412", manualCalls);
        load(WHOLE_TRIP);
        assertRepeatSendsNothing(DEFAULTS, WHOLE_TRIP);
        harness.closeBefore = Duration.ofMinutes(30);
        harness.retireAfter = Duration.ofHours(5);
        load(WHOLE_TRIP);
        assertSchedule(closeTime, retireTime);
        assertThat(load(WHOLE_TRIP).changedCount()).isZero();
        setStops("412", "A=8:00 B=9:00 C=10:00");
        load(WHOLE_TRIP);
        assertSchedule("08:30", retireTime);
    }

    @Test
    void computesTheScheduleFromKeptStopsAfterTheFeedRetimesTheTrain() {
        String retimedTrip = "t1 412 A=8:10 B=9:10 C=10:10";
        harness.closeBefore = Duration.ofMinutes(30);
        harness.retireAfter = Duration.ofHours(1);
        load(WHOLE_TRIP);
        setStops("412", "A=7:55 B=9:00 C=10:00");
        load(KEEP, retimedTrip);
        assertSchedule("08:30", "11:10");
        harness.retireAfter = Duration.ofHours(5);
        load(retimedTrip);
        assertSchedule("08:30", "15:10");
    }

    @Test
    void derivesTheRetireTimeOfAnUntimedLastStopFromTheFeed() {
        load(WHOLE_TRIP);
        DepartureDefinition definition = harness.getDefinition(createId("412"));
        List<Stop> stops = definition.stops();
        Stop untimedStop = new Stop(stops.get(2).code(), stops.get(2).name());
        harness.execute(new Command.LoadDeparture(new DepartureDefinition(
                definition.id(), List.of(stops.get(0), stops.get(1), untimedStop), definition.coaches())));
        harness.retireAfter = Duration.ofHours(1);
        load(WHOLE_TRIP);
        assertThat(harness.getDefinition(createId("412")).retireTime()).hasToString("2030-03-04T11:00:00Z");
    }

    @Test
    void appliesAFlagWhoseChangeEqualsTheShiftOfManualStops() {
        harness.retireAfter = Duration.ofMinutes(45);
        load(WHOLE_TRIP);
        setStops("412", "A=8:30 B=9:30 C=10:30");
        harness.retireAfter = Duration.ofMinutes(60);
        harness.closeBefore = Duration.ofMinutes(60);
        load(WHOLE_TRIP);
        harness.retireAfter = Duration.ofMinutes(90);
        harness.closeBefore = Duration.ofMinutes(30);
        load(WHOLE_TRIP);
        assertSchedule("09:00", "12:00");
        assertThat(load(WHOLE_TRIP).changedCount()).isZero();
    }

    @Test
    void appliesChangedScheduleFlagsToManualStopsWithAnUntimedFirstStop() {
        harness.retireAfter = Duration.ofHours(1);
        load(WHOLE_TRIP);
        insertUntimedStop(0);
        harness.closeBefore = Duration.ofMinutes(30);
        harness.retireAfter = Duration.ofHours(5);
        load(KEEP, WHOLE_TRIP);
        assertSchedule("08:30", "15:00");
    }

    @Test
    void appliesARaisedFlagDespiteAnUntimedLastStop() {
        harness.closeBefore = Duration.ofMinutes(30);
        harness.retireAfter = Duration.ofHours(1);
        load(WHOLE_TRIP);
        insertUntimedStop(3);
        load(WHOLE_TRIP);
        harness.retireAfter = Duration.ofHours(5);
        load(KEEP, WHOLE_TRIP);
        assertSchedule("09:30", "15:00");
        setStops("412", "A=8:00 B=9:00 C=10:00 D=10:30");
        load(WHOLE_TRIP);
        assertSchedule("09:30", "15:30");
    }

    @Test
    void acceptsUnchangedFlagsAfterAnUntimedStopFollowsARecomputedSchedule() {
        harness.closeBefore = Duration.ofMinutes(30);
        load(WHOLE_TRIP);
        setStops("412", "A=8:00 B=9:00");
        harness.retireAfter = Duration.ofHours(5);
        load(WHOLE_TRIP);
        insertUntimedStop(2);
        load(WHOLE_TRIP);
        assertSchedule("08:30", "15:00");
        harness.retireAfter = Duration.ofHours(6);
        load(WHOLE_TRIP);
        assertSchedule("08:30", "16:00");
    }

    @Test
    void asksIfAFlagChangesAManualScheduleOfManualStops() {
        harness.retireAfter = Duration.ofHours(1);
        load(WHOLE_TRIP);
        DepartureDefinition definition = harness.getDefinition(createId("412"));
        harness.execute(new Command.LoadDeparture(
                new DepartureDefinition(definition.id(), definition.stops().subList(0, 2), definition.coaches())));
        assertThat(load(WHOLE_TRIP).keptCount()).isOne();
        harness.retireAfter = Duration.ofHours(5);
        assertThat(assertRefused(DEFAULTS, Kind.MANUAL, WHOLE_TRIP)).contains("replace the retire_time");
        load(KEEP, WHOLE_TRIP);
        load(WHOLE_TRIP);
        assertThat(harness.getDefinition(createId("412")).retireTime()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"412, A=8:00 B=9:00, AB 08:00", "412, B=9:00 C=10:00, BC 09:00"})
    void keepsARemovedSectionOffSaleIfTheFeedListsItAsATrip(String number, String manualCalls, String expectedStops) {
        String[] trips = {TRAIN, "u %s B=9:00 C=10:00".formatted(number), "v 300 C=10:10 D=11:00"};
        load(WHOLE_TRIP);
        setStops("412", manualCalls);
        decideSection(true, trips[0], trips[1]);
        assertThat(loadAfterAccepting(KEEP, trips).createdCount()).isOne();
        assertOnSale("412 " + expectedStops, "300 CD 10:10");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void asksAboutANewTripThatContinuesManualStops(boolean isSection, boolean hasThreeTrips) {
        String[] trips = {
            "t1 412 A=8:00 D=8:30" + (hasThreeTrips ? "" : " B=9:00"),
            "t2 412 D=8:30" + (hasThreeTrips ? " B=9:00" : ""),
            "u 200 B=9:05 C=10:05"
        };
        load("t1 412 A=8:00 D=8:30 B=9:00 C=10:00");
        setStops("412", "A=8:00 D=8:30 B=9:00");
        if (hasThreeTrips) {
            harness.setDecisions("t1,412", "t2,412");
        }
        decideSection(isSection, trips);
    }

    @Test
    void keepsARemovedSectionOffSaleIfItKeepsTheTrainNumber() {
        load(WHOLE_TRIP);
        setStops("412", "B=9:00 C=10:00");
        harness.importTrips(DEFAULTS, TRAIN, "u 200 B=9:00 C=10:00");
        assertOnSale("412 BC 09:00");
    }

    @ParameterizedTest
    @CsvSource({
        "C=9:40 D=10:10, true, true",
        "C=9:40 D=10:10, true, false",
        "B=9:10 C=9:40 D=10:10, false, true",
        "B=9:10 C=9:40 D=10:10, false, false"
    })
    void asksAboutANewTripOnAKeptSection(String calls, boolean isListedLater, boolean isSection) {
        String[] trips = {"t1 412 A=8:40 B=9:10 C=9:40", "u 200 " + calls};
        String namingRow = "t1,412,%s,,".formatted(ImportHarness.DATE);
        load("t1 412 A=8:00 B=8:30 C=9:00 D=9:30");
        sell("412", "C", "D");
        setStops("412", "A=8:00 B=8:31 C=9:00 D=9:30");
        harness.setDecisions(namingRow);
        if (isListedLater) {
            load(KEEP, trips[0]);
        }
        decideSection(isSection, trips);
        assertSold("412", "C", "D");
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void asksAboutAKnownConnectionOnAKeptSectionOfANightTrain(boolean isSection) {
        String[] trips = {"t1 412 A=22:00 B=23:00 C=25:00", "u 200 C=1:00 D=2:00"};
        String namingRow = "t1,412,%s,,".formatted(ImportHarness.DATE);
        load(trips[0] + " D=26:00");
        harness.secondServiceTripId = "u";
        harness.calendarDateRows = "n,%s,1".formatted(ImportHarness.DATE);
        loadAfterAccepting(DEFAULTS, trips[0] + " D=26:00", trips[1]);
        setStops("412", "A=22:00 B=23:00 D=26:00");
        sell("412", "A", "D");
        harness.calendarDateRows += "\nn,%s,1".formatted(ImportHarness.DATE.plusDays(1));
        harness.dates = new DateRange(ImportHarness.DATE, ImportHarness.DATE.plusDays(1));
        harness.setDecisions(namingRow);
        List<String> rows = listRows(assertRefused(KEEP, Kind.AMBIGUOUS, trips));
        harness.setDecisions(namingRow, isSection ? "u,412@2030-03-04,2030-03-05" : rows.getFirst());
        assertThat(load(KEEP, trips).createdCount()).isEqualTo(isSection ? 1 : 2);
        assertThat(load(trips).createdCount()).isZero();
        assertSold("412", "A", "D");
    }

    @ParameterizedTest
    @CsvSource({
        "A=8:00 B=9:00 C=10:00, 200 C=10:00 D=11:00",
        "A=8:00 B=9:00 C=10:00, 200 C=12:30 D=13:30",
        "A=8:00 B=9:00 C=10:00, 200 D=11:00 E=12:00",
        "A=8:00 B=9:00 C=10:00, 412 D=16:00 E=17:00",
        "D=11:00 E=12:00 F=13:00, 200 B=9:00 C=10:00",
        "D=11:00 E=12:00 F=13:00, 200 C=10:10 D=11:10"
    })
    void asksAboutATripOnAKeptSectionThatLacksItsStops(String ownCalls, String otherTrip) {
        String[] trips = {"t1 412 " + ownCalls, "u " + otherTrip};
        String namingRow = "t1,412,%s,,".formatted(ImportHarness.DATE);
        load("t1 412 A=8:00 B=9:00 C=10:00 D=11:00 E=12:00 F=13:00");
        setStops("412", "A=8:00 B=9:00 E=12:00 F=13:00");
        sell("412", "A", "F");
        harness.setDecisions(namingRow);
        load(KEEP, trips[0]);
        assertThat(loadAfterAccepting(KEEP, trips).createdCount()).isOne();
    }

    @Test
    void acceptsAnUnchangedFeedThatEqualledEarlierManualStops() {
        load(WHOLE_TRIP);
        setStops("412", "A=8:00 B=9:00");
        load(TRAIN);
        setStops("412", "A=9:00 B=10:00");
        assertThat(load(TRAIN).keptCount()).isOne();
    }

    @Test
    void refusesToDropABookedSectionAfterAnEditionEqualledManualStops() {
        load("t1 412 A=8:00 B=9:00 C=10:00 D=11:00 E=12:00");
        setStops("412", "A=8:00 C=10:00 D=11:00 E=12:00");
        sell("412", "A", "E");
        load("t1 412 A=8:00 C=10:00 D=11:00 E=12:00");
        harness.setDecisions(NAMING_ROW);
        assertRefused(KEEP, Kind.CONFLICT, "t1 412 A=8:00 C=10:00", "u 200 C=13:30 D=14:30 E=15:30");
    }

    @Test
    void acceptsAnUnnumberedConnectionOfAnUnchangedTrainOnTheNextDate() {
        String[] trips = {"t - A=22:00 B=23:00 C=23:55", "u - C=0:10 D=1:00"};
        harness.serviceDates = harness.serviceDates.addMargin(2);
        harness.dates = new DateRange(DATE.minusDays(6), DATE);
        load(trips);
        harness.dates = new DateRange(DATE, DATE);
        setStops("t", "A=22:00 C=23:55");
        harness.dates = new DateRange(ImportHarness.DATE.plusDays(1), ImportHarness.DATE.plusDays(7));
        assertThat(load(trips).createdCount()).isEqualTo(14);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void keepsTheRetireTimeIfTheFeedsTimesAndFlagsAreUnchanged(boolean hasEqualEdition) {
        harness.closeBefore = Duration.ofMinutes(30);
        harness.retireAfter = Duration.ofHours(1);
        if (hasEqualEdition) {
            load("t1 412 A=8:00 B=9:00 D=9:30 C=10:00");
            setStops("412", "A=8:00 B=9:00 C=10:00");
            load(WHOLE_TRIP);
        } else {
            load("former 412 A=8:00 B=9:00 C=10:00");
        }
        setStops("412", "A=8:00 B=9:00");
        load(WHOLE_TRIP);
        load(WHOLE_TRIP);
        assertSchedule("07:30", "11:00");
    }

    @Test
    void keepsTheRetireTimeAfterAnotherManualChangeOfStops() {
        harness.closeBefore = Duration.ofMinutes(30);
        load(WHOLE_TRIP);
        setStops("412", "A=8:00 B=9:00 C=10:30");
        harness.retireAfter = Duration.ofHours(1);
        load(WHOLE_TRIP);
        setStops("412", "A=8:00 B=9:00");
        load(WHOLE_TRIP);
        assertSchedule("07:30", "11:30");
    }

    @Test
    void postponesTheRetireTimeIfTheFeedAddsTheUntimedLastStop() {
        String extendedTrip = TRAIN + " D=19:00";
        harness.closeBefore = Duration.ofMinutes(30);
        harness.retireAfter = Duration.ofHours(1);
        load(TRAIN);
        insertUntimedStop(2);
        sell("412", "A", "D");
        harness.setDecisions(NAMING_ROW);
        load(KEEP, extendedTrip);
        assertSchedule("08:30", "20:00");
    }

    @ParameterizedTest
    @CsvSource({
        "2, A=8:00 B=9:00 C=10:00 D=11:00, C=10:00 D=11:00",
        "2, A=8:00 B=9:00 C=18:00 D=19:00, C=18:00 D=19:00",
        "0, D=1:00 C=2:00 A=8:00 B=9:00, D=1:00 C=2:00"
    })
    void asksAboutATripAtAnUntimedStopOfAKeptSection(int stopIndex, String formerCalls, String otherCalls) {
        String[] trips = {TRAIN, "u 200 " + otherCalls};
        load("t1 412 " + formerCalls);
        setStops("412", "A=8:00 B=9:00");
        insertUntimedStop(stopIndex);
        assertThat(harness.buy(createId("412"), 0, 2, 0)).isTrue();
        harness.setDecisions(NAMING_ROW);
        assertThat(loadAfterAccepting(KEEP, trips).createdCount()).isOne();
    }

    @Test
    void asksAboutATripThatHasOnlyRemovedStopsOfAKeptSection() {
        load("t1 412 A=8:00 B=9:00 C=10:00 D=11:00 E=12:00");
        setStops("412", "A=8:00 B=9:00 E=12:00");
        sell("412", "A", "E");
        harness.setDecisions(NAMING_ROW);
        assertRefused(KEEP, Kind.AMBIGUOUS, TRAIN, "u 200 C=10:00 D=11:00");
    }

    @ParameterizedTest
    @CsvSource({"8:05, true", "8:05, false"})
    void asksAboutARemovedSectionAfterAnEditionWithoutIt(String startTime, boolean isSection) {
        String[] trips = {"t1 412 A=%s B=9:00".formatted(startTime), "u 200 B=9:00 C=10:00"};
        load(WHOLE_TRIP);
        setStops("412", "A=8:00 B=9:00");
        load(KEEP, trips[0]);
        decideSection(isSection, trips);
    }

    @Test
    void asksAboutATripWithoutATimeAtAKeptStop() {
        load("t1 412 A=8:00 B=9:00 C=10:00 D=11:00");
        setStops("412", "A=8:00 B=9:00 D=11:00");
        sell("412", "A", "D");
        harness.setDecisions(NAMING_ROW);
        harness.importTrips(KEEP, TRAIN, "u 200 C=10:00 D= E=12:00");
        assertOnSale("412 ABD 08:00");
    }

    @Test
    void refusesToKeepARetireTimeBeforeTheFirstStop() {
        assertRetireTimeIsPostponed("t1 412 A=18:00 B=19:00 D= E=20:00");
    }

    @Test
    void refusesToKeepARetireTimeThatMayPrecedeAnUntimedCallOfTheFeed() {
        assertRetireTimeIsPostponed("t1 412 A=9:55 B=10:55 D= E=20:00");
    }

    private void assertRetireTimeIsPostponed(String postponedTrip) {
        harness.retireAfter = Duration.ofHours(1);
        load("t1 412 A=8:00 B=9:00 D= E=10:00");
        setStops("412", "A=8:00 B=9:00");
        insertUntimedStop(2);
        sell("412", "A", "D");
        harness.setDecisions(NAMING_ROW);
        load(KEEP, "t1 412 A=8:00 B=9:00 D= E=9:55");
        load(KEEP, postponedTrip);
        assertThat(harness.getDefinition(createId("412")).retireTime()).hasToString("2030-03-04T21:00:00Z");
    }

    @Test
    void refusesToKeepAnEarlierRetireTimeThatAnImportHasAlreadyKept() {
        harness.retireAfter = Duration.ofHours(1);
        load(TRAIN + " D=10:00");
        setStops("412", "A=8:00 B=9:00");
        insertUntimedStop(2);
        sell("412", "A", "D");
        harness.setDecisions(NAMING_ROW);
        load(KEEP, TRAIN + " D=9:55");
        assertThat(harness.importTrips(KEEP, TRAIN + " D=20:00").canLoad()).isFalse();
    }

    @Test
    void keepsARetiredTrainOffSaleAfterThePrintedRowOfItsFirstTrip() {
        load("t - A=8:00 B=9:00 C=10:00");
        harness.execute(new Command.SetSalesOpen(createId("t"), false));
        assertThat(harness.execute(new Command.RetireDeparture(createId("t"))).isAccepted())
                .isTrue();
        String[] trips = {"t 100 A=8:00 B=9:00", "u 101 B=9:00 C=10:00"};
        harness.setDecisions(
                listRows(assertRefused(DEFAULTS, Kind.AMBIGUOUS, trips)).get(1));
        harness.importTrips(DEFAULTS, trips);
        assertOnSale();
    }

    @Test
    void acceptsARetimedTrainOnASectionThatAnOperatorAdded() {
        load(TRAIN, "u 200 B=10:00 C=11:00");
        setStops("412", "A=8:00 B=9:00 C=10:00");
        sell("412", "B", "C");
        assertThat(load(TRAIN, "u 200 B=10:05 C=11:05").changedCount()).isOne();
    }

    @Test
    void keepsARemovedSectionOffSaleAfterAnEditionWithoutIt() {
        load(WHOLE_TRIP);
        setStops("412", "A=8:00 B=9:00");
        load(TRAIN);
        harness.importTrips(DEFAULTS, TRAIN, "u 200 B=9:00 C=10:00");
        assertOnSale("412 AB 08:00");
    }

    @ParameterizedTest
    @CsvSource({"A=8:00 B=9:00, true", "A=8:00 B=9:00, false", "B=9:00 C=10:00, true", "B=9:00 C=10:00, false"})
    void asksAboutARemovedSectionIfTheTripsHaveTwoNumbers(String manualCalls, boolean isSection) {
        String[] trips = {TRAIN, "u 200 B=9:00 C=10:00"};
        load(WHOLE_TRIP);
        setStops("412", manualCalls);
        decideSection(isSection, trips);
    }

    @Test
    void createsATrainOnARemovedSectionWhenOverwritingManualStops() {
        String[] trips = {TRAIN, "u 200 B=9:00 C=10:00"};
        load(WHOLE_TRIP);
        setStops("412", "A=8:00 B=9:00");
        loadAfterAccepting(OVERWRITE, trips);
        assertOnSale("412 AB 08:00", "200 BC 09:00");
        sell("200", "B", "C");
        assertThat(load(OVERWRITE, trips).changedCount()).isZero();
    }

    @Test
    void acceptsAnUnchangedFeedAfterAStopMovesToAnotherDeparture() {
        String[] trips = {TRAIN, "v 414 A=9:00 B=10:00 C=11:00"};
        load(trips);
        setStops("414", "A=9:00 B=10:00");
        setStops("412", "A=8:00 B=9:00 C=10:00");
        assertThat(load(trips).keptCount()).isEqualTo(2);
        assertOnSale("412 ABC 08:00", "414 AB 09:00");
    }

    @ParameterizedTest
    @CsvSource({"412", "200"})
    void asksAboutAKeptSectionThatIsPostponedByOverThreeHours(String number) {
        // The second trip has either the number or the trip id of the departure.
        String secondTripId = number.equals("412") ? "u" : "t1";
        String[] trips = {"s 412 A=8:00 B=9:00 C=10:00", "%s %s C=13:30 D=14:30".formatted(secondTripId, number)};
        String namingRow = "s,412,%s,,".formatted(ImportHarness.DATE);
        load("t1 412 A=8:00 B=9:00 C=10:00 D=11:00");
        setStops("412", "A=8:00 C=10:00 D=11:00");
        sell("412", "C", "D");
        harness.setDecisions(namingRow);
        assertThat(loadAfterAccepting(KEEP, trips).createdCount()).isOne();
        assertSold("412", "C", "D");
    }

    @ParameterizedTest
    @CsvSource({"true, 23:00", "true, 23:01", "false, 23:00"})
    void asksUnlessTheTrainsNearManualStopsRepeatTheLastWeek(boolean isKnown, String time) {
        String nightTrip = "t1 412 A=22:00 B=23:00 C=30:00";
        String[] trips = {nightTrip.replace("23:00", time), "w 300 C=6:10 F=9:00"};
        harness.serviceDates = harness.serviceDates.addMargin(2);
        harness.dates = new DateRange(DATE.minusDays(6), DATE);
        load(isKnown ? new String[] {nightTrip, trips[1]} : new String[] {nightTrip});
        harness.dates = new DateRange(DATE, DATE);
        setStops("412", "A=22:00 C=30:00");
        harness.dates = new DateRange(ImportHarness.DATE.plusDays(1), ImportHarness.DATE.plusDays(7));
        if (!isKnown || !time.equals("23:00")) {
            harness.setDecisions(
                    listRows(assertRefused(KEEP, Kind.AMBIGUOUS, trips)).getFirst());
        }
        assertThat(load(trips).createdCount()).isEqualTo(14);
    }

    @Test
    void keepsAManualScheduleThatReplacedARecomputedOne() {
        replaceRecomputedSchedule("A=8:00 B=9:00");
        load(WHOLE_TRIP);
        assertThat(harness.getDefinition(createId("412")).retireTime()).isNull();
        harness.retireAfter = Duration.ofHours(6);
        assertRefused(DEFAULTS, Kind.MANUAL, WHOLE_TRIP);
    }

    @Test
    void keepsAManualScheduleThatReplacedOneFromManualTimes() {
        replaceRecomputedSchedule("A=8:00 B=9:10");
        load(WHOLE_TRIP);
    }

    @Test
    void asksOnceAboutANextDayVariantThatCallsAtAManualStop() {
        loadAfterAccepting(DEFAULTS, loadBeforeNextDayVariant("A=8:00 B=9:00 C=10:00 D=11:00"));
    }

    @Test
    void needsOneRowForANextDayVariantThatCallsAtAManualStop() {
        String[] trips = loadBeforeNextDayVariant("B=9:00 C=10:00 D=11:00");
        harness.setDecisions(
                listRows(assertRefused(KEEP, Kind.AMBIGUOUS, trips)).getFirst());
        assertThat(load(trips).createdCount()).isOne();
    }

    @Test
    void needsOneDecisionForAManualScheduleThatReplacedARecomputedOne() {
        replaceRecomputedSchedule("A=8:00 B=9:10");
        load(KEEP, WHOLE_TRIP);
        load(WHOLE_TRIP);
        assertThat(harness.getDefinition(createId("412")).retireTime()).isNull();
    }

    private String[] loadBeforeNextDayVariant(String calls) {
        String[] trips = {WHOLE_TRIP, "w 412 " + calls};
        harness.secondServiceTripId = "w";
        harness.calendarDateRows = "n,%s,1\ns,%<s,2".formatted(ImportHarness.DATE.plusDays(1));
        load(trips);
        setStops("412", "A=8:00 B=9:00 C=10:00 D=11:00");
        harness.dates = new DateRange(ImportHarness.DATE.plusDays(1), ImportHarness.DATE.plusDays(1));
        return trips;
    }

    private void replaceRecomputedSchedule(String formerCalls) {
        harness.retireAfter = Duration.ofHours(1);
        load(WHOLE_TRIP);
        setStops("412", formerCalls);
        harness.retireAfter = Duration.ofHours(5);
        load(WHOLE_TRIP);
        setStops("412", "A=8:00 B=9:30");
        DepartureDefinition definition = harness.getDefinition(createId("412"));
        harness.execute(new Command.LoadDeparture(
                new DepartureDefinition(definition.id(), definition.stops(), definition.coaches())));
    }

    /** Expects a question, and then merges the trips or declares the last one another train. */
    private void decideSection(boolean isSection, String... trips) {
        List<Stop> expectedStops = harness.getDefinition(createId("412")).stops();
        assertRefused(KEEP, Kind.AMBIGUOUS, trips);
        if (isSection) {
            harness.setDecisions(Stream.of(trips)
                    .map(trip -> trip.split(" ", -1)[0] + ",412")
                    .toArray(String[]::new));
        }
        assertThat((isSection ? load(KEEP, trips) : loadAfterAccepting(KEEP, trips)).createdCount())
                .isEqualTo(isSection ? 0 : 1);
        assertThat(harness.getDefinition(createId("412")).stops()).isEqualTo(expectedStops);
        assertRepeatSendsNothing(DEFAULTS, trips);
    }

    private void setStops(String train, String calls) {
        DepartureDefinition definition = harness.getDefinition(createId(train));
        List<Stop> stops = harness.readTimetable("t - " + calls)
                .listDepartures()
                .getFirst()
                .stops();
        assertThat(harness.execute(new Command.LoadDeparture(new DepartureDefinition(
                                definition.id(),
                                stops,
                                definition.coaches(),
                                definition.salesCloseTime(),
                                definition.retireTime())))
                        .isAccepted())
                .isTrue();
    }

    private void insertUntimedStop(int index) {
        DepartureDefinition definition = harness.getDefinition(createId("412"));
        List<Stop> stops = new ArrayList<>(definition.stops());
        stops.add(index, new Stop("D", "Station D"));
        harness.execute(new Command.LoadDeparture(new DepartureDefinition(
                definition.id(), stops, definition.coaches(), definition.salesCloseTime(), definition.retireTime())));
    }

    private void assertSchedule(String closeTime, String retireTime) {
        DepartureDefinition definition = harness.getDefinition(createId("412"));
        assertThat(definition.salesCloseTime()).hasToString("%sT%s:00Z".formatted(ImportHarness.DATE, closeTime));
        assertThat(definition.retireTime()).hasToString("%sT%s:00Z".formatted(ImportHarness.DATE, retireTime));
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

    @Test
    void asksBeforeAJoinedTripRestoresARemovedJunctionStop() {
        load(TRAIN, "u 412 B=9:00 C=10:00 D=11:00");
        setStops("412-B", "C=10:00 D=11:00");
        sell("412-A", "A", "B");

        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "t1 412 A=8:00 B=9:00 C=10:00 D=11:00");
    }
}
