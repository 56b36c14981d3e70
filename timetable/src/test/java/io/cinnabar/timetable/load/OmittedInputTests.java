package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.timetable.gtfs.DateRange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OmittedInputTests extends ImportTestBase {
    private static final String[] LISTINGS = {"t 100 A=8:00 B=8:30 C=9:00", "u 200 B=8:30 C=9:00 D=9:30"};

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

    private List<String> listOmittedInputs(String... trips) {
        return listOmittedInputs(DEFAULTS, trips);
    }

    private List<String> listOmittedInputs(LoadOptions options, String... trips) {
        return harness.compare(options, trips).findOmittedInputs().stream()
                .map(Enum::name)
                .toList();
    }
}
