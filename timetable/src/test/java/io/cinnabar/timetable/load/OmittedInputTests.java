package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.timetable.gtfs.DateRange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OmittedInputTests extends ImportTestBase {
    private static final String[] LISTINGS = {"t 100 A=8:00 B=8:30 C=9:00", "u 200 B=8:30 C=9:00 D=9:30"};
    private static final LoadOptions NAMED_FEED =
            new LoadOptions("north", LoadOptions.Policy.STOP, LoadOptions.Policy.STOP, false);

    @ParameterizedTest
    @ValueSource(ints = {-9, 0, 2, 60})
    void findsOmittedFlagsOnAnyDateUntilAnImportResetsThem(int dayOffset) {
        harness.trainColumn = "run_code";
        load(LISTINGS[0]);
        selectEdition(dayOffset);
        harness.trainColumn = null;
        harness.layouts = null;
        harness.compositions = null;

        assertThat(listOmittedInputs(DEFAULTS, LISTINGS[0]))
                .containsExactly("--compositions", "--layouts", "--train-column run_code");
        load(LISTINGS[0]);
        assertThat(listOmittedInputs(DEFAULTS, LISTINGS[0])).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 60})
    void findsEachOmittedMergingRowAfterDatesWithoutTheMerge(int dayOffset) {
        harness.setDecisions("t,100", "u,100");
        load(LISTINGS);
        selectEdition(6);
        load("t 100 A=8:00", LISTINGS[1]);
        selectEdition(dayOffset);
        assertThat(listOmittedInputs(DEFAULTS, LISTINGS)).isEmpty();

        harness.setDecisions("t,100");
        assertThat(listOmittedInputs(DEFAULTS, LISTINGS)).containsExactly("--train-names row `u,100,,,`");
        harness.setDecisions();
        assertThat(listOmittedInputs(DEFAULTS, "p 110 A=9:00 B=9:30")).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"'', p 110, q 210", "2030-03-04, p IC100, q IC200"})
    void asksAboutLaterTripsWithoutRowsThatChangeTheirIdentifiersAndTimes(
            String rowDate, String firstTrip, String secondTrip) {
        harness.setDecisions("t,100," + rowDate, "u,100," + rowDate);
        load(LISTINGS);
        selectEdition(8);

        assertThat(assertRefused(
                        DEFAULTS,
                        Difference.Kind.AMBIGUOUS,
                        "t 100 A=8:00",
                        "u 200 B=8:30",
                        firstTrip + " A=9:00 B=9:30 C=10:00",
                        secondTrip + " B=9:30 C=10:00 D=10:30"))
                .contains(",coupled,");
    }

    @ParameterizedTest
    @CsvSource({
        "'', p 100, q 200 B=8:32 C=9:02",
        "'', p 100, q 200 B=8:40 C=9:10",
        "'', p -, q - B=8:32 C=9:02",
        "'', p 110, q 210 B=8:34 C=9:04",
        "2030-03-04, p 110, q 210 B=8:40 C=9:10",
        "2030-03-04, t 100, u 200 B=8:40 C=9:10",
        "2030-03-04, t 110, u 210 B=8:40 C=9:10",
        "2030-03-04, p 100, u 210 B=8:31 C=9:01"
    })
    void asksAboutUnmergedTripsWhoseKeysTripIdsOrCallsRowsHaveMerged(
            String rowDate, String firstTrip, String secondTrip) {
        harness.setDecisions("t,100," + rowDate, "u,100," + rowDate);
        load(LISTINGS);
        selectEdition(6);
        load(LISTINGS[0], "u 200 B=8:30");
        selectEdition(8);
        // A row's trip must be in the feed. With one stop it does not run.
        String[] trips = {
            firstTrip + " A=8:00 B=8:30 C=9:00",
            secondTrip + " D=9:30",
            (firstTrip.startsWith("t") ? "x" : "t") + " 100 A=8:00",
            (secondTrip.startsWith("u") ? "y" : "u") + " 200 B=8:30"
        };
        assertThat(assertRefused(DEFAULTS, Difference.Kind.AMBIGUOUS, trips)).contains(",coupled,");
        assertThat(loadAfterAccepting(DEFAULTS, trips).createdCount()).isEqualTo(2);
    }

    @Test
    void asksAboutAThirdTripThatRowsNoLongerMerge() {
        String[] trips = {LISTINGS[0], LISTINGS[1], "v 300 B=8:31 C=9:01 D=9:31 E=10:00"};
        harness.setDecisions("t,100", "u,100", "v,100," + ImportHarness.DATE);
        load(trips);
        selectEdition(8);
        assertThat(assertRefused(DEFAULTS, Difference.Kind.AMBIGUOUS, trips)).contains("'v'", ",coupled,");
        harness.setDecisions("t,100", "u,100", "v,300");
        load(trips);
        assertOnSale("100 ABCDE 08:00", "100 ABCD 08:00", "300 BCDE 08:31");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n 300 A=8:10 B=8:40",
                "w 100 A=10:00 B=10:30",
                "x 200 B=14:30 C=15:00",
                "y 400 B=8:40 C=9:10 D=9:40"
            })
    void asksNothingAboutOtherTrainsBesideAMergedOne(String otherTrip) {
        harness.setDecisions("t,100", "u,100");
        load(LISTINGS);
        selectEdition(7);
        assertThat(load(LISTINGS[0], LISTINGS[1], otherTrip).createdCount()).isEqualTo(2);
    }

    @Test
    void loadsNothingIfTheMergingRowsExceedTheFeedRecords() {
        String firstId = "t".repeat(300);
        String secondId = "u".repeat(300);
        harness.dates = new DateRange(ImportHarness.DATE, ImportHarness.DATE.plusDays(999));
        harness.serviceDates = harness.dates;
        harness.setDecisions(harness.dates.listDates().stream()
                .map(date -> "%1$s,100,%3$s\n%2$s,100,%3$s".formatted(firstId, secondId, date))
                .toArray(String[]::new));

        assertThatThrownBy(() -> load(firstId + " 100 A=8:00 B=9:00", secondId + " 200 A=8:00 B=9:00"))
                .hasMessageContainingAll("2000 merging rows", "use rows without a date");
        assertOnSale();
    }

    @Test
    void findsAnOmittedFeedName() {
        load(NAMED_FEED, LISTINGS[0]);
        selectEdition(3);

        assertThat(listOmittedInputs(NAMED_FEED, LISTINGS[0])).isEmpty();
        assertThat(listOmittedInputs(DEFAULTS, LISTINGS[0])).containsExactly("--feed-name north");
    }

    @Test
    void comparesTheFirstImportOfAFeedNameWithThoseWithoutOne() {
        load(LISTINGS[0]);
        selectEdition(3);
        harness.compositions = null;

        assertThat(listOmittedInputs(NAMED_FEED, LISTINGS[0])).containsExactly("--compositions");
    }

    @Test
    void findsTheInputsOfOverwrittenDeparturesOfAnotherFeedName() {
        LoadOptions options = new LoadOptions("main", LoadOptions.Policy.STOP, LoadOptions.Policy.APPLY_FEED, false);
        load(NAMED_FEED, LISTINGS[0]);
        harness.setDecisions("t,100");
        assertThat(listOmittedInputs(options, LISTINGS[0])).isEmpty();

        harness.compositions = null;
        assertThat(listOmittedInputs(options, LISTINGS[0])).containsExactly("--compositions");
    }

    private List<String> listOmittedInputs(LoadOptions options, String... trips) {
        return harness.compare(options, trips).findOmittedInputs();
    }
}
