package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.load.Difference.Kind;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A true row that an error prints resolves it, and neither moves a booking to another train nor sells its seat again. */
class PrintedRowTests extends ImportTestBase {
    private static final String OTHER_TRIP = "x 7 E=15:00 F=16:00";
    private static final String CANCELLATION_ROW = ",100,%s,cancelled,".formatted(DATE);

    @Test
    void printsSeparateRowsThatDecideNoLoadedDate() {
        harness.setDecisions("t,100,,,", "u,100,,,");
        load("t 100 A=8:00 B=9:00", "u 200 A=8:00 B=9:00", "a 11 E=10:00 F=10:30", "b 13 E=16:00 F=16:30");
        sell("13", "E", "F");
        String[] trips = {"a 13 E=10:00 F=10:30", "b 15 E=16:00 F=16:30"};
        harness.dates = new DateRange(DATE.plusDays(3), DATE.plusDays(5));
        addSeparateRows(List.of(), 2, trips);
        assertThat(load(trips).createdCount()).isEqualTo(6);

        harness.dates = new DateRange(DATE, DATE);
        harness.importTrips(CLOSE_WITHDRAWN, trips);
        assertStartTime("13", "16:00");
    }

    @Test
    void printsASeparateRowWithANameThatNoOtherRowHas() {
        List<String> rows = List.of("t,IC300,,,", "u,IC300,,,");
        String[] trips = {"t 100 A=8:00 B=9:00", "u 200 A=8:00 B=9:00", "v IC~300 A=8:00 B=9:00"};
        harness.setDecisions(rows.toArray(String[]::new));
        load(trips[0], trips[1]);
        selectEdition(3);
        addSeparateRows(rows, 1, trips);
        load(trips);
        assertOnSale("IC300 AB 08:00", "IC300 AB 08:00", "IC 300-0800 AB 08:00");
    }

    @ParameterizedTest
    @CsvSource({
        "1, A=8:15 B=8:45, false, 100 AB 08:15",
        "1, A=8:15 B=8:45, true, 100 AB 08:15",
        "1, A=0:30 B=1:00, true, 100-0030 AB 00:30",
        "0, A=8:15 B=8:45, true, 100-0815 AB 08:15"
    })
    void printsARowForANewNamesakeOfACancelledTrain(
            int dayOffset, String calls, boolean keepsRow, String expectedDeparture) {
        cancelBookedTrain();
        String statusRow = keepsRow ? CANCELLATION_ROW : "";
        harness.setDecisions(statusRow);
        selectEdition(dayOffset);
        String[] trips = {"u 100 " + calls, dayOffset == 0 ? OTHER_TRIP : "x 7 E=15:00"};
        String message = assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips);
        String row = listRows(message).getLast();
        harness.setDecisions(statusRow, row);
        load(trips);
        assertThat(message.contains("remove that row")).isEqualTo(keepsRow);
        harness.setDecisions(row);
        load(trips);
        assertOnSale("7 EF 15:00", expectedDeparture);
        assertStartTime("100", "22:00");
    }

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void refusesTheRowOfAReturnedTrainUntilItsCancellationRowIsRemoved(int dayOffset) {
        cancelBookedTrain();
        selectEdition(dayOffset);
        String trip = "u 100 A=8:15 B=8:45";
        String row =
                listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trip)).getFirst();
        harness.setDecisions(CANCELLATION_ROW, row);
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trip);
        harness.setDecisions(row);
        load(CLOSE_WITHDRAWN, trip);
        assertSold("100", "A", "B");
    }

    @ParameterizedTest
    @CsvSource({"B=24:20 C=25:20", "B=0:20 C=1:20"})
    void printsARowForEachTripThatRowsMerge(String sectionCalls) {
        harness.dates = new DateRange(DATE, DATE.plusDays(1));
        harness.serviceDates = new DateRange(DATE, DATE);
        load("t 100 A=23:00 B=24:20 C=25:20");
        sell("100", "B", "C");
        harness.secondServiceTripId = "u";
        harness.calendarDateRows = "n,%s,1".formatted(sectionCalls.startsWith("B=0") ? DATE.plusDays(1) : DATE);
        String[] trips = {"t 100 A=23:00 B=24:20 C=25:20", "u 200 " + sectionCalls};
        List<String> rows = new ArrayList<>(List.of("t,Night,,,", "u,Night,,,"));
        harness.setDecisions(rows.toArray(String[]::new));
        listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips)).stream()
                .filter(row -> !row.startsWith(","))
                .forEach(rows::add);
        harness.setDecisions(rows.toArray(String[]::new));
        load(trips);
        assertOnSale("100 ABC 23:00");
    }

    @Test
    void printsTheServiceDateOfASectionThatGivesATrainItsTripId() {
        cancelBookedTrain();
        harness.setDecisions();
        harness.serviceDates = new DateRange(DATE, DATE);
        harness.secondServiceTripId = "v";
        harness.calendarDateRows = "n,%s,1".formatted(DATE.plusDays(1));
        loadAfterConfirming(CLOSE_WITHDRAWN, "u - A=23:00 B=24:20 C=25:20", "v 100 B=0:20 C=1:20");
        assertSold("100", "A", "B");
    }

    @ParameterizedTest
    @CsvSource({"B=0:30 C=1:00 D=1:30", "C=1:10 D=1:30"})
    void acceptsThePrintedRowsOfAPostponedTrainWithTwoServiceDates(String sectionCalls) {
        String[] trips = {"t 100 A=23:00 B=24:30 C=25:00", "u 200 " + sectionCalls};
        selectMergedNight(0);
        load(trips);
        sell("100", "B", "D");
        selectMergedNight(1);
        List<String> rows = listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips));
        harness.setDecisions(rows.get(1));
        assertThatThrownBy(() -> load(trips)).hasMessageContaining("more than one day");
        harness.setDecisions(rows.get(0), rows.get(1));
        load(trips);
        assertOnSale("100 ABCD 23:00");
        assertSold("100", "C", "D");
    }

    @ParameterizedTest
    @CsvSource({"8, false, true", "8, true, true", "14, false, true", "8, false, false", "8, true, false"})
    void asksAboutACancelledTrainThatUndatedRowsMergeUnderAnotherName(int hour, boolean keepsRow, boolean hasReturned) {
        harness.setDecisions("t,100,,,", "u,100,,,");
        load("t 100 A=8:00 B=8:20 C=8:40", "u 200 B=8:20 C=8:40 D=8:50", OTHER_TRIP);
        sell("100", "B", "C");
        harness.setDecisions(CANCELLATION_ROW);
        load(CLOSE_WITHDRAWN, OTHER_TRIP);
        String[] trips = {
            "t IC100 A=%1$d:00 B=%1$d:20 C=%1$d:40".formatted(hour),
            "u 200 B=%1$d:20 C=%1$d:40 D=%1$d:50".formatted(hour),
            OTHER_TRIP
        };
        String mergingRows = "t,IC100,,,\nu,IC100,,,";
        harness.setDecisions(mergingRows, keepsRow ? CANCELLATION_ROW : "");
        List<String> rows = listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips));
        int rowIndex = hasReturned ? 0 : 2;
        harness.setDecisions(mergingRows, rows.get(rowIndex), rows.get(rowIndex + 1));
        assertThat(load(trips).createdCount()).isEqualTo(hasReturned ? 0 : 1);
        assertThat(harness.buy(createId("100"), "B", "C", 0)).isFalse();
        assertThat(harness.buy(createId("100"), "B", "C", 1)).isEqualTo(hasReturned);
        harness.dates = new DateRange(DATE.plusDays(1), DATE.plusDays(7));
        assertThat(load(trips).createdCount()).isEqualTo(14);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void printsTheRowsForANewTripBesideANamedTrain(boolean isCoupled, boolean keepsRow) {
        String[] trips = {"t 100 A=8:00 B=8:30 C=9:00", "n 300 B=8:30 C=9:00 D=9:30"};
        harness.setDecisions("t,100,,,");
        load(trips[0]);
        sell("100", "B", "C");
        String namingRow = keepsRow ? "t,100,,," : "";
        harness.setDecisions(namingRow);
        List<String> rows = listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips));
        harness.setDecisions(namingRow, isCoupled ? rows.getLast() : rows.get(0) + "\n" + rows.get(1));
        assertThat(load(trips).createdCount()).isEqualTo(isCoupled ? 1 : 0);
        assertSold("100", "B", "C");
    }

    @Test
    void asksAboutAMergeWithNewIdentifiersNearACancelledTrain() {
        cancelBookedTrain();
        String[] trips = {"p 110 A=22:08 B=22:38", "q 210 A=22:08 B=22:38 C=23:00", OTHER_TRIP};
        harness.setDecisions("p,110,,,", "q,110,,,");
        List<String> rows = listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips));
        harness.setDecisions("p,110,,,", "q,110,,,", rows.get(0), rows.get(1));
        assertThat(load(trips).createdCount()).isZero();
        assertSold("100", "A", "B");
    }

    @ParameterizedTest
    @CsvSource({"2030-03-04, true", "2030-03-04, false", "'', true", "'', false"})
    void asksAboutACancelledTrainThatDatedRowsMergeUnderAnotherName(String firstRowDate, boolean hasReturned) {
        cancelBookedTrain();
        String[] trips = {"t IC100 A=22:00 B=22:30", "u 200 A=22:00 B=22:30 C=23:00", OTHER_TRIP};
        String mergingRows = "t,IC100,%s,,\nu,IC100,%s,,".formatted(firstRowDate, DATE);
        harness.setDecisions(mergingRows);
        List<String> rows = listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips));
        int rowIndex = hasReturned ? 0 : 2;
        harness.setDecisions(rows.get(rowIndex), rows.get(rowIndex + 1));
        assertThat(load(trips).createdCount()).isEqualTo(hasReturned ? 0 : 1);
        assertThat(harness.buy(createId("100"), "A", "B", 0)).isFalse();
        assertThat(harness.buy(createId("100"), "A", "B", 1)).isEqualTo(hasReturned);
        if (!hasReturned) {
            harness.setDecisions(mergingRows);
            assertThat(load(trips[0], trips[1], OTHER_TRIP, "y 9 G=8:00 H=9:00").createdCount())
                    .isOne();
        }
    }

    @Test
    void printsTheRowsOfEachDatedMergeNearACancelledTrain() {
        cancelBookedTrain();
        String[] trips = {
            "p 110 A=21:00 B=21:30",
            "q 210 A=21:00 B=21:30",
            "r 120 A=22:08 B=22:38",
            "s 220 A=22:08 B=22:38",
            OTHER_TRIP
        };
        harness.setDecisions("p,110,%1$s,,\nq,110,%1$s,,\nr,120,%1$s,,\ns,120,%1$s,,".formatted(DATE));
        assertThat(listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips)))
                .contains("p,100,%s,,".formatted(DATE), "r,100,%s,,".formatted(DATE))
                .contains("p,110,%s,new,".formatted(DATE), "r,120,%s,new,".formatted(DATE));
    }

    @ParameterizedTest
    @CsvSource({"t, IC100, 00, true", "t, IC100, 00, false", "p, 110, 08, true", "p, 110, 08, false"})
    void asksAboutADatedMergeBesideAnOutdatedCancellationRow(
            String tripId, String number, String minute, boolean hasReturned) {
        cancelBookedTrain();
        String calls = " A=22:%s B=22:30".formatted(minute);
        String[] trips = {tripId + " " + number + calls, "u 200" + calls, OTHER_TRIP};
        harness.setDecisions(CANCELLATION_ROW, "%1$s,%2$s,%3$s,,\nu,%2$s,%3$s,,".formatted(tripId, number, DATE));
        List<String> rows = listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips));
        int rowIndex = hasReturned ? 0 : 2;
        harness.setDecisions(hasReturned ? "" : CANCELLATION_ROW, rows.get(rowIndex), rows.get(rowIndex + 1));
        assertThat(load(trips).createdCount()).isEqualTo(hasReturned ? 0 : 1);
        assertThat(load(trips).createdCount()).isZero();
        assertThat(harness.buy(createId("100"), "A", "B", 0)).isFalse();
        assertOnSale("7 EF 15:00", "%s AB 22:%s".formatted(hasReturned ? "100" : number, minute));
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void asksAboutARenumberedTripBesideAnOutdatedCancellationRow(boolean hasReturned) {
        cancelBookedTrain();
        String[] trips = {"p 110 A=22:08 B=22:38", OTHER_TRIP};
        List<String> rows = listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips));
        harness.setDecisions(hasReturned ? rows.getFirst() : CANCELLATION_ROW + "\n" + rows.getLast());
        assertThat(load(trips).createdCount()).isEqualTo(hasReturned ? 0 : 1);
    }

    @Test
    void asksAboutADatedMergeBesideTheDecisionForAnotherTrain() {
        cancelBookedTrain();
        String newTrainRows = "p,110,%1$s,new,\nq,110,%1$s,new,".formatted(DATE);
        String[] trips = {
            "p 110 A=21:00 B=21:30",
            "q 210 A=21:00 B=21:30",
            "t IC100 A=22:00 B=22:30",
            "u 200 A=22:00 B=22:30",
            OTHER_TRIP
        };
        harness.setDecisions(CANCELLATION_ROW, newTrainRows);
        load(trips[0], trips[1], OTHER_TRIP);
        harness.setDecisions(CANCELLATION_ROW, newTrainRows, "t,IC100,%1$s,,\nu,IC100,%1$s,,".formatted(DATE));
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips);
    }

    @ParameterizedTest
    @CsvSource({"'x,7,,new,', date", "',7,2030-03-04,new,', trip_id"})
    void rejectsAnIncompleteRowForANewTrain(String row, String missingColumn) {
        harness.setDecisions(row);
        assertThatThrownBy(() -> load(OTHER_TRIP)).hasMessageContaining("line 2: " + missingColumn);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void repeatsAnImportThatSplitsAnUnnumberedTrainIntoTwoNumbers(boolean isBooked) {
        String[] trips = {"t 100 A=8:00 B=9:00", "u 101 B=9:00 C=10:00"};
        load("t - A=8:00 B=9:00 C=10:00");
        if (isBooked) {
            sell("t", "A", "C");
            List<String> rows = listRows(assertRefused(CLOSE_WITHDRAWN, Kind.CONFLICT, trips));
            harness.setDecisions(rows.get(0), rows.get(1));
        }
        assertThat(load(CLOSE_WITHDRAWN, trips).createdCount()).isEqualTo(isBooked ? 0 : 1);
        var expectedDepartures = harness.listDepartures();
        load(trips);
        assertThat(harness.listDepartures()).isEqualTo(expectedDepartures);
    }

    @Test
    void printsTheRowOfEachTripOfASplitWithNewTripIds() {
        String[] trips = {"p 100 A=8:00 B=9:00", "u 101 B=9:00 C=10:00 D=11:00"};
        load("t - A=8:00 B=9:00 C=10:00 D=11:00");
        sell("t", "A", "D");
        harness.setDecisions(listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips)).stream()
                .filter(row -> !row.startsWith(","))
                .toArray(String[]::new));
        assertThat(load(trips).createdCount()).isZero();
        assertSold("t", "A", "D");
    }

    @Test
    @ExpectedToFail(
            "Once the times are equal, the second departure takes the trip without a row before the trips are joined")
    void repeatsAnImportWithThePrintedRowOfAMovedJunction() {
        load("t 412 B=8:30 C=9:00 D=9:30", "u 412 D=9:30 E=10:00 F=10:30");
        sell("412-B", "B", "D");
        String[] trips = {"t 412 B=12:30 C=13:00", "u 412 C=13:00 D=13:30 E=14:00 F=14:30"};
        harness.setDecisions(
                listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips)).getFirst());
        load(CLOSE_WITHDRAWN, trips);
        assertThat(harness.importTrips(CLOSE_WITHDRAWN, trips).canLoad()).isTrue();
    }

    @Test
    void keepsJoiningTwoNumbersAfterAnUnnumberedFirstTrip() {
        String[] trips = {"t - A=8:00 B=9:00", "p 100 B=9:00 C=10:00", "u 101 C=10:00 D=11:00"};
        load("t - A=8:00 B=9:00 C=10:00 D=11:00");
        sell("t", "A", "D");
        load(trips);
        load(trips);
        assertOnSale("t ABCD 08:00");
    }

    @ParameterizedTest
    @CsvSource({"2030-03-05, true", "2030-03-05, false", "'', true", "'', false"})
    void asksAboutACancelledTrainThatRowsMergeAcrossMidnight(String rowDate, boolean hasReturned) {
        load("t 100 A=23:55 B=24:30", OTHER_TRIP);
        sell("100", "A", "B");
        harness.setDecisions(CANCELLATION_ROW);
        load(CLOSE_WITHDRAWN, OTHER_TRIP);
        selectEdition(1);
        String[] trips = {"p 110 A=0:03 B=0:38", "q 210 A=0:03 B=0:38"};
        String mergingRows = "p,110,%1$s,,\nq,110,%1$s,,".formatted(rowDate);
        harness.setDecisions(mergingRows);
        List<String> rows = listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips));
        int rowIndex = hasReturned ? 0 : 2;
        harness.setDecisions(rowDate.isEmpty() ? mergingRows : "", rows.get(rowIndex), rows.get(rowIndex + 1));
        assertThat(load(trips).createdCount()).isEqualTo(hasReturned ? 0 : 1);
        assertThat(load(trips).createdCount()).isZero();
        assertThat(harness.buy(createId("100"), "A", "B", 0)).isFalse();
        assertThat(harness.buy(createId("100"), "A", "B", 1)).isEqualTo(hasReturned);
    }

    /** Rows merge the trip {@code t} of {@code dayOffset} days after {@code DATE} with {@code u} of the next date. */
    private void selectMergedNight(int dayOffset) {
        LocalDate date = DATE.plusDays(dayOffset);
        harness.dates = new DateRange(DATE, DATE.plusDays(3));
        harness.serviceDates = new DateRange(date, date);
        harness.secondServiceTripId = "u";
        harness.calendarDateRows = "n,%s,1\nunused,%s,1".formatted(date.plusDays(1), DATE);
        harness.setDecisions("t,100,,,", "u,100@%s,%s,,".formatted(date, date.plusDays(1)));
    }

    private void cancelBookedTrain() {
        load("t 100 A=22:00 B=22:30", OTHER_TRIP);
        sell("100", "A", "B");
        harness.setDecisions(CANCELLATION_ROW);
        load(CLOSE_WITHDRAWN, OTHER_TRIP);
    }

    /** Expects that the rows of {@code errorCount} errors leave no omitted input. */
    private void addSeparateRows(List<String> initialRows, int errorCount, String... trips) {
        List<String> rows = new ArrayList<>(initialRows);
        harness.setDecisions(rows.toArray(String[]::new));
        for (int index = 0; index < errorCount; index++) {
            rows.addAll(listRows(harness.compare(CLOSE_WITHDRAWN, trips)
                    .describeOmittedMerge()
                    .orElseThrow()));
            harness.setDecisions(rows.toArray(String[]::new));
        }
        assertThat(harness.compare(CLOSE_WITHDRAWN, trips).findOmittedInputs()).isEmpty();
    }

    private void assertStartTime(String train, String expectedTime) {
        assertThat(harness.getDefinition(createId(train)).stops().getFirst().departureTime())
                .hasToString("%sT%s:00Z".formatted(DATE, expectedTime));
    }
}
