package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.timetable.gtfs.DateRange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OmittedInputTests extends ImportTestBase {
    private static final String[] LISTINGS = {"t 100 A=8:00 B=8:30 C=9:00", "u 200 B=8:30 C=9:00 D=9:30"};
    private static final LoadOptions NAMED_FEED =
            new LoadOptions("north", LoadOptions.Policy.STOP, LoadOptions.Policy.STOP, false);

    @Test
    void findsTheInputsOfADateThatTheEditionLacks() {
        harness.trainColumn = "run_code";
        load(LISTINGS[0]);
        selectEdition(1);
        harness.trainColumn = null;
        harness.layouts = null;
        harness.compositions = null;
        assertThat(listOmittedInputs(LISTINGS[0])).containsExactly("LAYOUTS", "COMPOSITIONS", "TRAIN_COLUMN");
    }

    @Test
    void findsOmittedRowsThatMergedTrips() {
        harness.setDecisions("t,100,,,", "u,100,,,");
        load(LISTINGS);
        assertThat(listOmittedInputs(LISTINGS)).isEmpty();
        harness.setDecisions("t,100,,,");
        assertThat(listOmittedInputs(LISTINGS)).containsExactly("TRAIN_NAMES");
        harness.setDecisions();
        harness.dates = new DateRange(DATE.plusDays(1), DATE.plusDays(7));
        assertThat(listOmittedInputs(LISTINGS)).containsExactly("TRAIN_NAMES");
        selectEdition(1);
        assertThat(listOmittedInputs(LISTINGS)).containsExactly("TRAIN_NAMES");
        harness.setDecisions("t,100,,,", "u,100,,,");
        assertThat(listOmittedInputs(LISTINGS)).isEmpty();
    }

    @Test
    void findsOneOmittedMergingRowOnANewDate() {
        String[] trips = {"t 100 A=8:00 B=9:00", "u 200 A=8:00 B=9:00", "v 300 A=8:00 B=9:00", "w 400 A=8:00 B=9:00"};
        harness.setDecisions("t,100,,,", "u,100,,,", "v,100,,,");
        load(trips);
        selectEdition(1);
        assertThat(listOmittedInputs(trips)).isEmpty();
        harness.setDecisions("t,100,,,", "u,100,,,");
        assertThat(listOmittedInputs(trips)).containsExactly("TRAIN_NAMES");
        harness.setDecisions("t,100,,,", "u,100,,,", "v,300,,,");
        assertThat(listOmittedInputs(trips)).isEmpty();
    }

    @Test
    void findsAnOmittedFeedNameWithTheInputsOfThatFeed() {
        load(new LoadOptions("north", LoadOptions.Policy.STOP, LoadOptions.Policy.STOP, false), LISTINGS[0]);
        harness.dates = new DateRange(DATE.plusDays(1), DATE.plusDays(1));
        assertThat(listOmittedInputs(LISTINGS[0])).containsExactly("FEED_NAME");
        harness.compositions = null;
        assertThat(listOmittedInputs(LISTINGS[0])).containsExactly("COMPOSITIONS", "FEED_NAME");
        assertThat(listOmittedInputs("x 7 E=8:00 F=9:00")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"100, 2, false", "100, 3, false", "joint, 3, false", "100, 3, true"})
    void findsOmittedMergingRowsAfterDatesWithoutTheMerge(String name, int firstDayOffset, boolean runsAlone) {
        String firstRow = "t,%s,,,".formatted(name);
        String secondRow = "u,%s,,,".formatted(name);
        harness.setDecisions(firstRow, secondRow);
        load(LISTINGS);
        harness.setDecisions();
        selectEdition(2);
        load(runsAlone ? LISTINGS[0] : "x 7 E=8:00 F=9:00");
        selectEdition(3);
        harness.dates = new DateRange(DATE.plusDays(firstDayOffset), DATE.plusDays(3));
        assertThat(listOmittedInputs(LISTINGS)).containsExactly("TRAIN_NAMES");
        harness.setDecisions(firstRow);
        assertThat(listOmittedInputs(LISTINGS)).containsExactly("TRAIN_NAMES");
        harness.setDecisions(firstRow, secondRow);
        assertThat(listOmittedInputs(LISTINGS)).isEmpty();
    }

    @Test
    void findsOmittedInputsAfterEmptyDatesUntilAnImportResetsThem() {
        harness.setDecisions("t,100,,,", "u,100,,,");
        load(LISTINGS);
        selectEdition(60);
        harness.setDecisions();
        harness.compositions = null;
        assertThat(listOmittedInputs(LISTINGS)).containsExactly("COMPOSITIONS", "TRAIN_NAMES");
        load(LISTINGS);
        selectEdition(63);
        assertThat(listOmittedInputs(LISTINGS)).isEmpty();
    }

    @Test
    void findsAnOmittedFeedNameAfterEmptyDates() {
        load(new LoadOptions("north", LoadOptions.Policy.STOP, LoadOptions.Policy.STOP, false), LISTINGS[0]);
        selectEdition(3);
        assertThat(listOmittedInputs(LISTINGS[0])).containsExactly("FEED_NAME");
        assertThat(listOmittedInputs("x 100 E=8:00 F=9:00")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"t, u, 8:30", "t, u, 8:31", "p, q, 8:30", "p, q, 8:31"})
    void findsOmittedMergingRowsBehindOtherTripsOfTheirNumbers(String firstTripId, String secondTripId, String time) {
        harness.setDecisions("t,100,,,", "u,100,,,");
        load(LISTINGS);
        harness.setDecisions();
        selectEdition(6);
        load("w 100 A=10:00 B=10:30", "x 200 B=14:30 C=15:00");
        selectEdition(7);
        String[] trips = {
            firstTripId + " 100 A=8:00 B=8:30 C=9:00", "%s 200 B=%s C=9:00 D=9:30".formatted(secondTripId, time)
        };
        assertThat(listOmittedInputs(trips)).containsExactly("TRAIN_NAMES");
        harness.setDecisions(firstTripId + ",100,,,");
        assertThat(listOmittedInputs(trips)).containsExactly("TRAIN_NAMES");
        harness.setDecisions(firstTripId + ",100,,,", secondTripId + ",100,,,");
        assertThat(listOmittedInputs(trips)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"w", "z"})
    void acceptsAnUnmergedTripThatHasTheNumberOfAMergedTrain(String tripId) {
        String calls = " 100 A=10:00 B=10:30";
        selectEdition(-1);
        load("w" + calls);
        selectEdition(5);
        harness.setDecisions("t,100,,,", "u,100,,,");
        load(LISTINGS);
        harness.dates = new DateRange(DATE.plusDays(5), DATE.plusDays(6));
        harness.secondServiceTripId = tripId;
        harness.calendarDateRows = "n,%s,1".formatted(DATE.plusDays(6));
        assertThat(listOmittedInputs(LISTINGS[0], LISTINGS[1], tripId + calls)).isEmpty();
    }

    @Test
    void findsOmittedMergingRowsOfAnEditionWithoutKnownIdentifiersUntilAnImportResetsThem() {
        harness.setDecisions("t,Morning,,,", "u,Morning,,,");
        load("t - A=8:00 B=8:30 C=9:00", "u - B=8:33 C=9:03 D=9:30");
        harness.setDecisions();
        selectEdition(1);
        load("x - E=8:00 F=9:00");
        selectEdition(3);
        String[] trips = {"p - A=8:00 B=8:30 C=9:00", "q - B=8:33 C=9:03 D=9:30", "y - E=8:00 F=9:00"};
        harness.setDecisions("p,Morning,,,", "q,Morning,,,");
        assertThat(listOmittedInputs(trips)).isEmpty();
        harness.setDecisions();
        assertThat(listOmittedInputs(trips)).containsExactly("TRAIN_NAMES");
        load(trips);
        selectEdition(4);
        assertThat(listOmittedInputs(trips)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"t 100, u 200", "p 110, q 210"})
    void findsTheInputsOfUnnamedDeparturesWithTheFirstFeedName(String firstTrip, String secondTrip) {
        LoadOptions options = new LoadOptions("main", LoadOptions.Policy.STOP, LoadOptions.Policy.STOP, false);
        harness.setDecisions("t,100,,,", "u,100,,,");
        load(LISTINGS);
        harness.setDecisions();
        harness.compositions = null;
        assertThat(listOmittedInputs(options, "x 7 E=8:00 F=9:00")).isEmpty();
        selectEdition(3);
        assertThat(listOmittedInputs(
                        options, firstTrip + " A=8:00 B=8:30 C=9:00", secondTrip + " B=8:30 C=9:00 D=9:30"))
                .containsExactly("COMPOSITIONS", "TRAIN_NAMES");
    }

    @ParameterizedTest
    @CsvSource({"100, 200, 8:32, 9:02", "100, 200, 8:40, 9:10", "-, -, 8:32, 9:02", "110, 210, 8:34, 9:04"})
    void findsLaterTripsWithoutRowsBesideTheRowsOfEarlierTrips(
            String firstNumber, String secondNumber, String startTime, String nextTime) {
        assertThat(listOmittedInputsOfLaterTrips(
                        "p %s A=8:00 B=8:30 C=9:00".formatted(firstNumber),
                        "q %s B=%s C=%s D=9:30".formatted(secondNumber, startTime, nextTime)))
                .containsExactly("TRAIN_NAMES");
    }

    @Test
    @ExpectedToFail("With other identifiers and times, the feed equals one of two new trains")
    void findsLaterTripsWithoutRowsThatChangeTheirIdentifiersAndTimes() {
        assertThat(listOmittedInputsOfLaterTrips("p 110 A=9:00 B=9:30 C=10:00", "q 210 B=9:30 C=10:00 D=10:30"))
                .containsExactly("TRAIN_NAMES");
    }

    @Test
    void acceptsDatedMergingRowsOnLaterDates() {
        harness.setDecisions("t,100,%s,,".formatted(DATE), "u,100,%s,,".formatted(DATE));
        load(LISTINGS);
        selectEdition(3);
        assertThat(listOmittedInputs("t 100 A=8:00", "u 200 B=8:30", "k 500 E=8:00 F=9:00"))
                .isEmpty();
    }

    @Test
    void acceptsANewTripIdOfATrainThatWasMergedOnOneDate() {
        String calls = " 100 A=8:00 B=8:30 C=9:00 D=9:30";
        harness.setDecisions("t,100,,,", "u,100,,,");
        load(LISTINGS);
        selectEdition(1);
        load("t 100 A=8:00", "u 200 B=8:30", "c" + calls);
        selectEdition(7);
        assertThat(listOmittedInputs("t 100 A=8:00", "u 200 B=8:30", "d" + calls))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"8:30, 9:00", "8:32, 9:02"})
    void acceptsANewTripIdOfATrainThatRanBesideTheMergedOne(String startTime, String nextTime) {
        String calls = " 300 B=%s C=%s E=9:30".formatted(startTime, nextTime);
        load("c" + calls);
        selectEdition(4);
        harness.setDecisions("t,100,,,", "u,100,,,", "c,Coupled,,,");
        load(LISTINGS[0], LISTINGS[1], "c" + calls);
        selectEdition(7);
        harness.setDecisions("t,100,,,", "u,100,,,");
        assertThat(listOmittedInputs(LISTINGS[0], LISTINGS[1], "d" + calls)).isEmpty();
    }

    @Test
    void namesTheOmittedThirdTripAndARowThatDeclaresItSeparate() {
        String[] trips = {LISTINGS[0], LISTINGS[1], "v 300 B=8:31 C=9:01 D=9:31 E=10:00"};
        harness.setDecisions("t,100,,,", "u,100,,,", "v,100,,,");
        load(trips);
        selectEdition(1);
        harness.setDecisions("t,100,,,", "u,100,,,");
        assertThat(listOmittedInputs(trips)).containsExactly("TRAIN_NAMES");
        String message = harness.compare(DEFAULTS, trips).describeOmittedMerge().orElseThrow();
        assertThat(message).contains("trip_id='v'");
        harness.setDecisions("t,100,,,", "u,100,,,", listRows(message).getFirst());
        assertThat(listOmittedInputs(trips)).isEmpty();
    }

    @Test
    void findsOmittedMergingRowsWithNewIdentifiersWeeksAfterTheMerge() {
        harness.setDecisions("t,100,,,", "u,100,,,");
        load(LISTINGS);
        harness.setDecisions();
        selectEdition(20);
        load("x 7 E=8:00 F=9:00");
        selectEdition(21);
        assertThat(listOmittedInputs("p 110 A=8:00 B=8:30 C=9:00", "q 210 B=8:30 C=9:00 D=9:30"))
                .containsExactly("TRAIN_NAMES");
    }

    @ParameterizedTest
    @CsvSource({"t IC100, u IC200", "t 110, u 210", "t 7, u 9", "p IC100, q IC200"})
    void findsRenumberedAndRetimedTripsOfAMergeUntilAnImportResetsIt(String firstTrip, String secondTrip) {
        harness.setDecisions("t,100,,,", "u,100,,,");
        load(LISTINGS);
        harness.setDecisions();
        selectEdition(14);
        load("x 7 E=8:00 F=9:00", "y 9 E=12:00 F=13:00");
        selectEdition(21);
        String[] trips = {firstTrip + " A=9:00 B=9:30 C=10:00", secondTrip + " B=9:30 C=10:00 D=10:30"};
        assertThat(listOmittedInputs(trips[0])).isEmpty();
        assertThat(listOmittedInputs(trips)).containsExactly("TRAIN_NAMES");
        load(trips[0]);
        selectEdition(22);
        assertThat(listOmittedInputs(trips)).containsExactly("TRAIN_NAMES");
        load(trips);
        selectEdition(28);
        assertThat(listOmittedInputs(trips)).isEmpty();
    }

    @Test
    void findsRenumberedAndRetimedTripsBesideTheirDatedRows() {
        harness.setDecisions("t,100,%s,,".formatted(DATE), "u,100,%s,,".formatted(DATE));
        load(LISTINGS);
        selectEdition(7);
        String[] trips = {"t IC100 A=8:05 B=8:35 C=9:05", "u IC200 B=8:35 C=9:05 D=9:35"};
        assertThat(listOmittedInputs(trips)).containsExactly("TRAIN_NAMES");
        harness.setDecisions("t,100,,,", "u,100,,,");
        assertThat(listOmittedInputs(trips)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"E, F, 0", "A, B, 0", "E, F, 1"})
    void acceptsANewTrainBehindAnotherWithTheDigitsOfAMerge(String firstStop, String lastStop, int dayOffset) {
        String regionalTrip = "r RE100 %s=15:00 %s=17:00".formatted(firstStop, lastStop);
        String newTrip = "n RE556 %s=16:00 %s=18:05".formatted(firstStop, lastStop);
        harness.setDecisions("t,100,,,", "u,100,,,");
        harness.dates = new DateRange(DATE.minusDays(1), DATE);
        load(LISTINGS);
        selectEdition(dayOffset);
        load(
                dayOffset == 0 ? LISTINGS[0] : "t 100 A=8:00",
                dayOffset == 0 ? LISTINGS[1] : "u 200 B=8:30",
                regionalTrip);
        selectEdition(7);
        assertThat(listOmittedInputs(LISTINGS[0], LISTINGS[1], regionalTrip, newTrip))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"v 102 A=10:00 B=10:30 C=11:00, t 102", "v IC100 E=15:00 F=16:00, v IC100"})
    void findsMergedTripsThatTakeTheIdentifiersOfAFormerTrain(String formerTrip, String identifiers) {
        harness.setDecisions("t,100,,,", "u,100,,,");
        harness.dates = new DateRange(DATE.minusDays(1), DATE);
        load(LISTINGS[0], LISTINGS[1], formerTrip);
        selectEdition(14);
        load("t 100 A=8:00", "u 200 B=8:30", "o 900 E=5:00 F=5:30");
        harness.setDecisions();
        selectEdition(21);
        assertThat(listOmittedInputs(identifiers + " A=10:00 B=10:30 C=11:00", "u 202 B=10:30 C=11:00 D=11:30"))
                .containsExactly("TRAIN_NAMES");
    }

    @Test
    void findsRenumberedAndDivertedTripsBesideTheRowsOfEarlierTrips() {
        assertThat(listOmittedInputsOfLaterTrips("p IC100 A=9:00 E=9:30 F=10:00", "q IC200 E=9:30 F=10:00 D=10:30"))
                .containsExactly("TRAIN_NAMES");
    }

    @ParameterizedTest
    @CsvSource({"1, true", "5, true", "5, false"})
    void findsOmittedInputsBesideADepartureOfAnOperator(int dayOffset, boolean hasNewTrain) {
        String[] trips = {LISTINGS[0], hasNewTrain ? "x 7 E=8:00 F=9:00" : "x 7 E=8:00"};
        load(NAMED_FEED, trips);
        createOperatorDeparture(dayOffset, LISTINGS[0]);
        assertThat(listOmittedInputs(NAMED_FEED, trips)).isEmpty();
        harness.compositions = null;
        assertThat(listOmittedInputs(NAMED_FEED, trips)).containsExactly("COMPOSITIONS");
        assertThat(listOmittedInputs(trips)).containsExactly("COMPOSITIONS", "FEED_NAME");
    }

    @Test
    void findsOmittedInputsBesideAWithdrawnDeparture() {
        String compositions = harness.compositions;
        harness.compositions = null;
        load(LISTINGS[0]);
        harness.compositions = compositions;
        harness.dates = new DateRange(DATE, DATE.plusDays(1));
        harness.calendarDateRows = "s,%s,2".formatted(DATE);
        load(ImportHarness.CLOSE_WITHDRAWN, LISTINGS[0]);
        harness.calendarDateRows = "";
        selectEdition(0);
        assertThat(listOmittedInputs(LISTINGS[0])).isEmpty();
        harness.compositions = null;
        assertThat(listOmittedInputs(LISTINGS[0])).containsExactly("COMPOSITIONS");
    }

    @Test
    void comparesEachNewDateWithItsNearestLoadedDate() {
        selectEdition(9);
        load(LISTINGS[0]);
        harness.compositions = null;
        selectEdition(0);
        load(LISTINGS[0]);
        harness.serviceDates = new DateRange(DATE, DATE.plusDays(9));
        harness.dates = new DateRange(DATE, DATE.plusDays(4));
        assertThat(listOmittedInputs(LISTINGS[0])).isEmpty();
        harness.dates = new DateRange(DATE, DATE.plusDays(8));
        assertThat(listOmittedInputs(LISTINGS[0])).containsExactly("COMPOSITIONS");
    }

    @Test
    void findsTheInputsOfOverwrittenDeparturesOfAnotherFeedName() {
        LoadOptions options = new LoadOptions("main", LoadOptions.Policy.STOP, LoadOptions.Policy.APPLY_FEED, false);
        load(NAMED_FEED, LISTINGS[0]);
        harness.setDecisions("t,100,,,");
        assertThat(listOmittedInputs(options, LISTINGS[0])).isEmpty();
        harness.compositions = null;
        assertThat(listOmittedInputs(options, LISTINGS[0])).containsExactly("COMPOSITIONS");
    }

    @ParameterizedTest
    @CsvSource({
        "A=10:00 B=10:30 C=11:00, u 200 B=10:30 C=11:00 D=11:30, y 202 B=10:30",
        "A=8:10 B=8:40 C=9:10, u 200 B=8:40 C=9:10 D=9:40, y 202 B=10:30",
        "A=10:00 B=10:30 C=11:00, u 202 B=10:30 C=11:00 D=11:30, y 202 B=10:30 C=11:00 D=11:30"
    })
    void findsARenumberedMergeWhoseSecondTripHasRunAlone(String calls, String secondTrip, String formerTrip) {
        setDatedMergingRows();
        load(LISTINGS[0], LISTINGS[1], "v 102 " + calls, formerTrip);
        selectEdition(5);
        load("t 100 A=8:00", LISTINGS[1], "v 102 " + calls);
        selectEdition(7);
        assertRefusedUntilDeclaredSeparate("t 102 " + calls, secondTrip);
    }

    @ParameterizedTest
    @CsvSource({"u 200 B=8:30", "u 200 B=8:30 C=9:00 D=9:30"})
    void findsAMergedTripWithTheTripIdOfOneDepartureAndTheStopsOfAnother(String intermediateTrip) {
        String[] otherTrips = {"v IC100 E=15:00 F=16:00", "w IC100 A=10:00 B=10:30 C=11:00"};
        setDatedMergingRows();
        load(LISTINGS[0], LISTINGS[1], otherTrips[0], otherTrips[1]);
        selectEdition(20);
        load("t 100 A=8:00", intermediateTrip, otherTrips[0], otherTrips[1]);
        selectEdition(21);
        harness.setDecisions();
        assertRefusedUntilDeclaredSeparate("v IC100 A=10:00 B=10:30 C=11:00", "u 200 B=10:30 C=11:00 D=11:30");
    }

    @ParameterizedTest
    @CsvSource({"B=8:30 C=9:00", "B=8:32 C=9:02", "B=8:40 C=9:10"})
    void findsTheOmittedRowOfASecondTripThatHasRunAlone(String calls) {
        String secondTrip = "u 200 %s D=9:30".formatted(calls);
        harness.setDecisions("t,100,,,", "u,100,,,");
        load(LISTINGS[0], secondTrip);
        selectEdition(6);
        load("t 100 A=8:00", secondTrip);
        selectEdition(7);
        assertThat(listOmittedInputs(LISTINGS[0], secondTrip)).isEmpty();
        harness.setDecisions("t,100,,,");
        assertRefusedUntilDeclaredSeparate(LISTINGS[0], secondTrip);
    }

    @ParameterizedTest
    @CsvSource({"v, B=8:30 C=9:00", "v, B=8:31 C=9:01", "p, B=8:30 C=9:00"})
    void findsTheOmittedRowOfAThirdTripWhoseNumberHasRunAlone(String tripId, String calls) {
        harness.setDecisions("t,100,,,", "u,100,,,", "v,100,,,");
        load(LISTINGS[0], LISTINGS[1], "v 300 " + calls, "w 300 B=18:30 C=19:00");
        selectEdition(6);
        load("t 100 A=8:00", "u 200 B=8:30", "v 300 " + calls);
        selectEdition(7);
        harness.setDecisions("t,100,,,", "u,100,,,");
        assertRefusedUntilDeclaredSeparate(LISTINGS[0], LISTINGS[1], tripId + " 300 " + calls);
    }

    @Test
    void findsOmittedDatedRowsAfterTheLeadingTripHasRunAlone() {
        String[] trips = {LISTINGS[0], "u 200 B=8:40 C=9:10 D=9:30"};
        setDatedMergingRows();
        load(trips);
        selectEdition(6);
        load(trips[0], "u 200 B=8:40");
        selectEdition(7);
        assertRefusedUntilDeclaredSeparate(trips);
    }

    @ParameterizedTest
    @CsvSource({"n 300 A=8:10 B=8:40", "n 300 A=8:12 B=8:42", "m 300 A=8:10 B=8:40", "m 300 A=8:12 B=8:42"})
    void acceptsAKnownTrainBehindATripThatWasMergedOnOneDate(String followingTrip) {
        setDatedMergingRows();
        load(LISTINGS[0], LISTINGS[1], "n 300 A=8:10 B=8:40");
        selectEdition(6);
        load(LISTINGS[0], "u 200 B=8:30", "n 300 A=8:10 B=8:40");
        selectEdition(7);
        assertThat(listOmittedInputs(LISTINGS[0], "u 200 B=8:30", followingTrip))
                .isEmpty();
    }

    private void setDatedMergingRows() {
        harness.setDecisions("t,100,%s,,".formatted(DATE), "u,100,%s,,".formatted(DATE));
    }

    private void createOperatorDeparture(int dayOffset, String trip) {
        selectEdition(dayOffset);
        assertThat(harness.execute(new Command.LoadDeparture(
                                harness.readTimetable(trip).listDepartures().getFirst()))
                        .isAccepted())
                .isTrue();
    }

    /** Expects a refusal that the printed rows of at most two trips resolve, also for the following week. */
    private void assertRefusedUntilDeclaredSeparate(String... trips) {
        assertThat(listOmittedInputs(trips)).containsExactly("TRAIN_NAMES");
        for (int index = 0; index < 2; index++) {
            harness.compare(DEFAULTS, trips)
                    .describeOmittedMerge()
                    .ifPresent(message -> harness.trainNames += "\n" + String.join("\n", listRows(message)));
        }
        assertThat(listOmittedInputs(trips)).isEmpty();
        load(trips);
        harness.dates = new DateRange(
                harness.dates.first().plusWeeks(1), harness.dates.last().plusWeeks(1));
        harness.serviceDates = harness.dates;
        assertThat(listOmittedInputs(trips)).isEmpty();
    }

    /** Keeps the rows of the merged trips, which no longer run because they have only one stop. */
    private List<String> listOmittedInputsOfLaterTrips(String firstTrip, String secondTrip) {
        harness.setDecisions("t,100,,,", "u,100,,,");
        load(LISTINGS);
        selectEdition(8);
        return listOmittedInputs("t 100 A=8:00", "u 200 B=8:30", firstTrip, secondTrip);
    }

    private List<String> listOmittedInputs(String... trips) {
        return listOmittedInputs(DEFAULTS, trips);
    }

    private List<String> listOmittedInputs(LoadOptions options, String... trips) {
        return harness.compare(options, trips).findOmittedInputs().stream()
                .map(Enum::name)
                .toList();
    }
}
