package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Two listings of one train with one time per stop differ by the dwell time, so they agree at one call or at none. */
class LongDwellTests extends ImportTestBase {
    private static final String LONG_STAYS = "A=7:50-8:10 B=8:40-9:00 C=9:30-9:50";
    private static final LoadOptions FIRST_FEED = new LoadOptions("first", Policy.APPLY_FEED, Policy.STOP, false);
    private static final LoadOptions OTHER_FEED = new LoadOptions("other", Policy.APPLY_FEED, Policy.STOP, false);

    @ParameterizedTest
    @MethodSource("streamListings")
    void refusesBothListingsInOneFeed(String first, String second) {
        harness.secondRouteTripId = "u";
        assertThatThrownBy(() -> load(first, second)).hasMessageContainingAll("'t'", "'u'", "--train-names");
    }

    @ParameterizedTest
    @MethodSource("streamListings")
    void refusesTheSecondListingInAnotherFeed(String first, String second) {
        load(FIRST_FEED, first);
        assertRefused(OTHER_FEED, Kind.AMBIGUOUS, second);
    }

    @Test
    void refusesAnEditionThatMovesToTheOtherListingAtOneCall() {
        load(FIRST_FEED, "t 473 A=7:00 B=8:30 C=9:00");
        harness.setDecisions(",*,,separate,");
        load(OTHER_FEED, "u EN~473 B=9:30 C=10:35 D=12:00");
        assertRefused(OTHER_FEED, Kind.AMBIGUOUS, "u EN~473 B=8:30 C=9:35 D=11:00");
    }

    @ParameterizedTest
    @CsvSource({"412, 414", "RE1~4012, RE1~4014"})
    void loadsDifferentNumbersThatLeaveTogether(String first, String second) {
        assertThat(loadAfterAccepting(
                                DEFAULTS,
                                "t " + first + " A=8:00 B=8:30 C=9:00",
                                "u " + second + " B=8:30 C=9:35 D=10:30")
                        .createdCount())
                .isEqualTo(2);
    }

    @Test
    void loadsLinesThatOverlapAndMeetAtOneCall() {
        String[] trips = {
            "s1 S1 A=8:00 B=9:00", "s2 S1 A=8:20 B=9:20", "s3 S1 A=8:40 B=9:40",
            "r1 RE1 A=8:00 B=8:45", "r2 RE1 A=8:30 B=9:15", "r3 RE1 A=9:00 B=9:45"
        };
        assertThat(loadAfterAccepting(DEFAULTS, trips).createdCount()).isEqualTo(6);
        assertThat(load(trips).createdCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"A=7:40-8:00 B=8:30-8:50 C=9:20-9:40", "A=8:00 B=8:45 C=9:40", "B=8:30-8:50 C=9:40 D=10:30"})
    void refusesToMergeTripsWhoseStaysOnlyIntersect(String calls) {
        assertThatThrownBy(() -> load("t - " + LONG_STAYS, "u - " + calls))
                .hasMessageContainingAll("'t'", "'u'", "--train-names");
    }

    @ParameterizedTest
    @CsvSource({"A=7:50 B=8:40 C=9:30", "A=8:10 B=9:00 C=9:50", "B=9:00 C=9:30"})
    void mergesAListingWithOneTimeOfEachStay(String calls) {
        assertThat(load("t - " + LONG_STAYS, "u - " + calls).createdCount()).isOne();
    }

    @Test
    void asksAboutAnotherTripWhoseStaysIntersectThoseOfABookedDeparture() {
        load("t - " + LONG_STAYS);
        sell("t", "A", "C");
        assertRefused(ImportHarness.CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "u - A=7:40-8:00 B=8:30-8:50 C=9:20-9:40");
    }

    @Test
    void asksIfATrainWithIntersectingStaysTakesTheNumberOfAnUnchangedOne() {
        load("t 100 " + LONG_STAYS);
        sell("100", "A", "C");
        assertRefused(
                ImportHarness.CLOSE_WITHDRAWN,
                Kind.AMBIGUOUS,
                "t 102 " + LONG_STAYS,
                "n 100 A=7:40-8:00 B=8:30-8:50 C=9:20-9:40");
    }

    @ParameterizedTest
    @CsvSource({"102, 100, ''", "100, 102, 'n,100,,,'"})
    void asksIfATrainWithIntersectingStaysReplacesACloserOne(String number, String earlierNumber, String row) {
        load("t 100 " + LONG_STAYS);
        sell("100", "A", "C");
        harness.setDecisions(row);
        assertRefused(
                ImportHarness.CLOSE_WITHDRAWN,
                Kind.AMBIGUOUS,
                "u %s A=7:51-8:11 B=8:41-9:01 C=9:31-9:51".formatted(number),
                "n %s A=7:40-8:00 B=8:30-8:50 C=9:20-9:40".formatted(earlierNumber));
    }

    @Test
    void loadsSuccessiveRunsOfATrainThatTakesTwoDays() {
        for (int dayCount = 0; dayCount < 2; dayCount++) {
            harness.dates = new DateRange(DATE.plusDays(dayCount), DATE.plusDays(dayCount));
            assertThat(load("t" + dayCount + " EN~412 A=8:00 B=30:00 C=52:00").createdCount())
                    .isEqualTo(1);
        }
    }

    private static Stream<Arguments> streamListings() {
        String[][] nearCalls = {
            {"A=8:00 B=8:30 C=9:00", "B=8:30 C=9:35 D=10:30"},
            {"A=7:00 B=7:55 C=9:00", "B=8:30 C=9:00 D=10:30"},
            {"A=8:00 B=8:30 C=9:00", "B=8:30 C=13:00 D=14:00"}
        };
        String[][] overlappingCalls = {
            {"A=7:00 B=7:55 C=9:00", "B=8:30 C=9:35 D=10:30"},
            {"A=1:00 B=2:00 C=12:00", "B=6:00 C=7:00 D=8:00"}
        };
        return Stream.concat(
                combineListings(
                        new String[][] {{"412", "412"}, {"EN~412", "412"}, {"NJ~412", "EN~412"}, {"RE1~4012", "4012"}},
                        Stream.concat(Stream.of(nearCalls), Stream.of(overlappingCalls))),
                combineListings(new String[][] {{"412", "-"}, {"-", "-"}, {"412", "Ocean"}}, Stream.of(nearCalls)));
    }

    private static Stream<Arguments> combineListings(String[][] numberPairs, Stream<String[]> callPairs) {
        return callPairs.flatMap(calls -> Stream.of(numberPairs)
                .map(numbers -> Arguments.of("t " + numbers[0] + " " + calls[0], "u " + numbers[1] + " " + calls[1])));
    }
}
