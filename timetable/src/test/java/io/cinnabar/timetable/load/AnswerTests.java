package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.match.Question;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** An answer decides only its question, and neither moves a booking to another train nor sells its seat again. */
class AnswerTests extends ImportTestBase {
    private static final String OTHER_TRIP = "x 7 E=15:00 F=16:00";

    @Test
    void ignoresARowAndAPlanHashOfAnotherEdition() {
        load("t 100 A=8:00 B=9:00");
        sell("100", "A", "B");
        TimetableLoader.Report report =
                harness.compare(CLOSE_WITHDRAWN, OTHER_TRIP).getReport();
        harness.setDecisions(report.questions().getFirst().answers().getFirst());

        assertRefused(
                acceptPlan(CLOSE_WITHDRAWN, report), Difference.Kind.AMBIGUOUS, OTHER_TRIP, "u 200 A=9:00 B=10:00");
        assertThat(harness.importTrips(CLOSE_WITHDRAWN, OTHER_TRIP).canLoad()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "0, '', 22, true",
        "0, 2030-03-04, 22, false",
        "0, '', 8, false",
        "1, 2030-03-05, 0, true",
        "1, '', 0, false"
    })
    void asksAboutACancelledTrainThatRowsMergeUnderAnotherName(
            int dayOffset, String rowDate, int hour, boolean hasReturned) {
        load("t 100 A=22:00 B=22:30", OTHER_TRIP);
        sell("100", "A", "B");
        load(CLOSE_WITHDRAWN, OTHER_TRIP);
        selectEdition(dayOffset);
        String calls = " A=%d:08 B=%<d:38".formatted(hour);
        String[] trips = {"p 110" + calls, "q 210" + calls, dayOffset == 0 ? OTHER_TRIP : "x 7 E=15:00"};
        String mergingRows = "p,110,%s\nq,110,%<s".formatted(rowDate);
        harness.setDecisions(mergingRows, ",100,,cancelled,");
        List<String> rows = listRows(assertRefused(CLOSE_WITHDRAWN, Difference.Kind.AMBIGUOUS, trips));

        harness.setDecisions(
                mergingRows,
                rows.stream()
                        .filter(row -> row.startsWith(",") != hasReturned)
                        .findFirst()
                        .orElseThrow());
        assertThat(load(trips).createdCount()).isEqualTo(hasReturned ? 0 : 1);

        harness.setDecisions(mergingRows);
        assertRepeatSendsNothing(DEFAULTS, trips);
        assertThat(harness.buy(createId("100"), "A", "B", 0)).isFalse();
        assertThat(harness.buy(createId("100"), "A", "B", 1)).isEqualTo(hasReturned);
    }

    @Test
    void asksAboutTheCoupledTrainsOfTheWholeCalendarAtOnce() {
        String[] trips = {"t 50 A=8:00 B=9:00", "u 60 A=8:00 B=9:00", "v 70 A=8:00 B=9:00"};
        harness.secondServiceTripId = "v";
        harness.calendarDateRows = "n,%s,1".formatted(DATE.plusDays(15));
        assertThat(harness.compare(DEFAULTS, trips).getReport().questions()).hasSize(3);
        loadAfterAccepting(DEFAULTS, trips);

        selectEdition(15);
        assertThat(load(trips).createdCount()).isEqualTo(3);
    }

    @Test
    void storesTheAnswerThatIgnoresAJoinOfTwoBookedDepartures() {
        String trip = "v 412 A=8:00 B=9:00 C=10:00";
        load("t 412 A=8:00 B=9:00", "u 413 B=9:00 C=10:00");
        sell("412", "A", "B");
        sell("413", "B", "C");
        harness.setDecisions(listRows(assertRefused(CLOSE_WITHDRAWN, Difference.Kind.AMBIGUOUS, trip))
                .getLast());
        load(CLOSE_WITHDRAWN, trip);

        harness.setDecisions();
        assertRepeatSendsNothing(CLOSE_WITHDRAWN, trip);
        assertOnSale("412 AB 08:00", "413 BC 09:00");
        assertRefused(CLOSE_WITHDRAWN, Difference.Kind.AMBIGUOUS, "v 412 A=8:05 B=9:05 C=10:05");
    }

    @ParameterizedTest
    @CsvSource({"100, 102, 200, 202", "-, -, -, -"})
    void proposesTheNearestTrainsForDeparturesThatChangeTheirKeysAndTimes(
            String firstNumber, String secondNumber, String newFirstNumber, String newSecondNumber) {
        load("t %s A=8:00 B=9:00".formatted(firstNumber), "u %s A=8:20 B=9:20".formatted(secondNumber));
        harness.listDepartures().forEach(summary -> harness.buy(summary.id(), 0, 1, 0));
        TimetableLoader.Report report = loadAfterAccepting(
                CLOSE_WITHDRAWN,
                "q %s A=8:24 B=9:24".formatted(newSecondNumber),
                "p %s A=8:03 B=9:03".formatted(newFirstNumber));

        assertThat(report.createdCount()).isZero();
        assertOnSale(
                "%s AB 08:03".formatted(firstNumber.replace("-", "t")),
                "%s AB 08:24".formatted(secondNumber.replace("-", "u")));
    }

    @Test
    void proposesToIgnoreAJoinOfTwoBookedDeparturesAndKeepsThemUntilItHasArrived() {
        harness.retireAfter = Duration.ofMinutes(10);
        load("t 412 A=8:00 B=9:00", "u 413 B=9:00 C=10:00");
        sell("412", "A", "B");
        sell("413", "B", "C");
        loadAfterAccepting(CLOSE_WITHDRAWN, "v 412 A=8:25 B=9:25 C=10:25");

        assertOnSale("412 AB 08:00", "413 BC 09:00");
        assertThat(harness.listDepartures())
                .allSatisfy(summary -> assertThat(
                                harness.getDefinition(summary.id()).retireTime())
                        .hasToString("2030-03-04T10:35:00Z"));
    }

    @ParameterizedTest
    @CsvSource({"'', '', 1", "'', north, 0", "south, north, 0"})
    void postponesTheRetireTimeOfAnIgnoredDepartureOfAnyDateAndFeed(
            String firstName, String secondName, int dayOffset) {
        LoadOptions.Policy stop = LoadOptions.Policy.STOP;
        LoadOptions options = new LoadOptions(secondName, stop, stop, false);
        String trip = "v 900 A=14:00 B=15:00";
        harness.retireAfter = Duration.ofMinutes(10);
        load(new LoadOptions(firstName, stop, stop, false), "t 412 A=8:00 B=9:00");
        sell("412", "A", "B");
        selectEdition(dayOffset);
        Question question =
                harness.compare(options, trip).getReport().questions().getFirst();
        harness.setDecisions(",412,,ignore,," + question.questionId());
        load(options, trip);
        harness.setDecisions();

        assertRepeatSendsNothing(options, trip);
        assertThat(harness.getDefinition(createId("412")).retireTime())
                .hasToString(DATE.plusDays(dayOffset) + "T15:10:00Z");
    }

    @ParameterizedTest
    @CsvSource({"8:00 B=9:00, 08:00", "10:00 B=11:00, 10:00"})
    void keepsItsTrainAfterAnAnswerIgnoresAnotherTrip(String times, String expectedTime) {
        String[] trips = {"t 412 A=" + times, "u 200 B=12:00 C=13:00"};
        load("t 412 A=8:00 B=9:00 C=10:00");
        sell("412", "A", "B");
        String questionId = harness.compare(DEFAULTS, trips)
                .getReport()
                .questions()
                .getFirst()
                .questionId();
        harness.setDecisions("u,412,,ignore,," + questionId);
        loadAfterAccepting(DEFAULTS, trips);
        harness.setDecisions();

        assertRepeatSendsNothing(DEFAULTS, trips);
        assertOnSale("412 AB " + expectedTime);
        assertSold("412", "A", "B");
    }

    @Test
    void statesEachProposalThatCanSellASeatTwice() {
        String[] trips = {"p 50 A=15:00 B=16:00", "q 60 A=15:00 B=16:00"};
        load("t 100 A=8:00 B=9:00");
        sell("100", "A", "B");
        List<String> proposals = harness.compare(CLOSE_WITHDRAWN, trips).getReport().questions().stream()
                .map(Question::proposal)
                .toList();

        assertThat(proposals)
                .containsExactly(
                        "100@2030-03-04 is none of its candidates; if it is one, its seats are sold twice",
                        "50 and 60 have their own coaches on every date; if they are one train, its seats are sold twice");
        assertThat(loadAfterAccepting(CLOSE_WITHDRAWN, trips).acceptedProposals())
                .isEqualTo(proposals);
    }

    @Test
    void acceptsAPostponedTrainWhoseMergedTripsHaveTwoServiceDates() {
        String[] trips = {"t 100 A=23:00 B=24:30 C=25:00", "u 200 B=0:30 C=1:00 D=1:30"};
        selectMergedNight(0);
        load(trips);
        sell("100", "B", "D");
        selectMergedNight(1);
        harness.trainNames += "\n"
                + listRows(assertRefused(CLOSE_WITHDRAWN, Difference.Kind.AMBIGUOUS, trips))
                        .get(1);
        load(CLOSE_WITHDRAWN, trips);
        assertRepeatSendsNothing(CLOSE_WITHDRAWN, trips);
        assertOnSale("100 ABCD 23:00");
        assertSold("100", "C", "D");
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

    @Test
    void repeatsAnImportWithTheRowsOfAMovedJunction() {
        load("t 412 B=8:30 C=9:00 D=9:30", "u 412 D=9:30 E=10:00 F=10:30");
        sell("412-B", "B", "D");
        String[] trips = {"t 412 B=12:30 C=13:00", "u 412 C=13:00 D=13:30 E=14:00 F=14:30"};
        harness.setDecisions("t,412-B", "u,412-B");
        harness.trainNames += "\n"
                + listRows(assertRefused(CLOSE_WITHDRAWN, Difference.Kind.AMBIGUOUS, trips))
                        .getFirst();
        load(CLOSE_WITHDRAWN, trips);

        assertRepeatSendsNothing(CLOSE_WITHDRAWN, trips);
        assertOnSale("412-B BCDEF 12:30");
        assertSold("412-B", "C", "D");
    }

    @Test
    void rejectsTwoTripsAsTheAnswerOfOneQuestion() {
        String[] trips = {"p 100 A=8:00 B=9:00", "u 101 B=9:00 C=10:00"};
        load("t - A=8:00 B=9:00 C=10:00");
        sell("t", "A", "C");
        List<String> rows = listRows(assertRefused(CLOSE_WITHDRAWN, Difference.Kind.AMBIGUOUS, trips));
        harness.setDecisions(rows.get(1), rows.get(2));

        assertThatThrownBy(() -> load(trips)).hasMessageContaining("has another answer in line 2");
    }

    @ParameterizedTest
    @MethodSource("io.cinnabar.timetable.load.RandomEditionTests#listSeeds")
    void endsTheQuestionsWhicheverAnswersAreChosen(int seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        DisruptiveEditions editions = new DisruptiveEditions(random);
        for (int edition = 0; edition < 8; edition++) {
            String[] trips = editions.createEdition();
            harness.stopRows = editions.formatStops();
            harness.setDecisions();
            Set<String> questionIds = new HashSet<>();
            Set<String> tripIds = new HashSet<>();
            TimetableLoader loader = harness.importTrips(CLOSE_WITHDRAWN, trips);
            while (!loader.getReport().questions().isEmpty()) {
                for (Question question : loader.getReport().questions()) {
                    assertThat(questionIds.add(question.questionId()))
                            .as("%s is new", question)
                            .isTrue();
                    List<String> rows = question.answers().stream()
                            .filter(row -> row.startsWith(",") || !tripIds.contains(row.split(",", -1)[0]))
                            .toList();
                    String row = rows.get(random.nextInt(rows.size()));
                    tripIds.add(row.split(",", -1)[0]);
                    harness.trainNames += "\n" + row;
                }
                assertThat(questionIds).hasSizeLessThan(100);
                loader = harness.importTrips(CLOSE_WITHDRAWN, trips);
            }
            if (loader.canLoad()) {
                assertRepeatSendsNothing(CLOSE_WITHDRAWN, trips);
                harness.setDecisions();
                assertRepeatSendsNothing(CLOSE_WITHDRAWN, trips);
            }
            List<DepartureSummary> summaries = harness.listDepartures();
            harness.buy(summaries.get(random.nextInt(summaries.size())).id(), 0, 1, 0);
        }
    }
}
