package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.ImportFence;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.gtfs.DateRange;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

abstract class ImportTestBase {
    private static final Pattern ROW = Pattern.compile("`([^`]+)`");

    ImportHarness harness;

    @BeforeEach
    void createHarness(@TempDir Path directory) {
        harness = new ImportHarness(directory);
    }

    @AfterEach
    void closeHarness() {
        harness.close();
    }

    TimetableLoader.Report load(String... trips) {
        return load(ImportHarness.DEFAULTS, trips);
    }

    /** Expects no question but those of which a current row states a printed answer, and passes those answers. */
    TimetableLoader.Report load(LoadOptions options, String... trips) {
        String rows = harness.trainNames;
        TimetableLoader loader = harness.importTrips(options, trips);
        while (!loader.canLoad() && addStatedAnswers(loader.getReport())) {
            loader = harness.importTrips(options, trips);
        }
        harness.trainNames = rows;
        assertThat(loader.getReport().countUnresolved())
                .as("unresolved in %s", loader.getReport())
                .isZero();
        assertThat(loader.canLoad()).as("can load %s", loader.getReport()).isTrue();
        return loader.getReport();
    }

    /** Asserts that the import changes nothing, and returns its differences of {@code kind} as text. */
    String assertRefused(LoadOptions options, Difference.Kind kind, String... trips) {
        List<DepartureSummary> before = harness.listDepartures();
        TimetableLoader loader = harness.importTrips(options, trips);
        assertThat(loader.canLoad()).isFalse();
        assertThat(harness.listDepartures()).isEqualTo(before);
        return describe(loader.getReport(), kind);
    }

    /** Expects a question, answers each with its first printed trip, and loads the trips. */
    void loadAfterConfirming(LoadOptions options, String... trips) {
        String message = assertRefused(options, Difference.Kind.AMBIGUOUS, trips);
        harness.setDecisions(message.lines()
                .flatMap(line -> listRows(line).stream()
                        .filter(row -> !row.startsWith(","))
                        .limit(1))
                .toArray(String[]::new));
        load(options, trips);
        harness.setDecisions();
    }

    /** Expects a question, accepts the plan, and expects that a repeat without it sends no command. */
    TimetableLoader.Report loadAfterAccepting(LoadOptions options, String... trips) {
        assertRefused(options, Difference.Kind.AMBIGUOUS, trips);
        LoadOptions accepting =
                acceptPlan(options, harness.compare(options, trips).getReport());
        // An overlap with a departure is asked once its identity is known.
        TimetableLoader.Report next = harness.compare(accepting, trips).getReport();
        TimetableLoader.Report report =
                load(next.questions().isEmpty() ? accepting : acceptPlan(accepting, next), trips);
        assertRepeatSendsNothing(options, trips);
        return report;
    }

    /** Expects a question, answers each with "none of these" or {@code coupled}, and loads the trips. */
    TimetableLoader.Report loadAsOtherTrains(LoadOptions options, String... trips) {
        String rows = harness.trainNames;
        List<String> answers = assertRefused(options, Difference.Kind.AMBIGUOUS, trips)
                .lines()
                .flatMap(line -> listRows(line).stream()
                        .filter(row -> row.startsWith(","))
                        .limit(1))
                .toList();
        harness.setDecisions(
                Stream.concat(rows.lines().skip(1), answers.stream()).toArray(String[]::new));
        TimetableLoader.Report report = load(options, trips);
        harness.trainNames = rows;
        assertRepeatSendsNothing(options, trips);
        return report;
    }

    void assertRepeatSendsNothing(LoadOptions options, String... trips) {
        ImportFence fence = harness.execute(new Query.GetImportFence()).getValue();
        TimetableLoader loader = harness.importTrips(options, trips);
        assertThat(loader.getReport().countUnresolved())
                .as("unresolved in the repeat %s", loader.getReport())
                .isZero();
        assertThat(harness.execute(new Query.GetImportFence()).getValue())
                .as("fence after the repeat %s", loader.getReport())
                .isEqualTo(fence);
    }

    static LoadOptions acceptPlan(LoadOptions options, TimetableLoader.Report report) {
        assertThat(report.planHash()).as("plan of %s", report).isNotNull();
        Set<String> hashes = new HashSet<>(options.acceptedPlans());
        hashes.add(report.planHash());
        return new LoadOptions(
                options.feedName(), options.withdrawals(), options.manualChanges(), options.skipsConflicts(), hashes);
    }

    private boolean addStatedAnswers(TimetableLoader.Report report) {
        List<String> rows =
                harness.trainNames.lines().skip(1).filter(row -> !row.isEmpty()).toList();
        List<String> answers = report.questions().stream()
                .flatMap(question -> question.answers().stream()
                        .filter(answer -> rows.stream()
                                .anyMatch(row -> parseStatement(row).equals(parseStatement(answer))))
                        .limit(1))
                .filter(answer -> !rows.contains(answer))
                .toList();
        harness.setDecisions(Stream.concat(rows.stream(), answers.stream()).toArray(String[]::new));
        return !answers.isEmpty();
    }

    /** Returns the trip, the name without a date, and the status. */
    private static List<String> parseStatement(String row) {
        String[] cells = (row + ",,").split(",", -1);
        return List.of(cells[0], cells[1].replaceAll("@.*", ""), cells[3]);
    }

    static List<String> listRows(String message) {
        return ROW.matcher(message).results().map(row -> row.group(1)).toList();
    }

    static String describe(TimetableLoader.Report report, Difference.Kind kind) {
        return report.differences().stream()
                .filter(difference -> difference.kind() == kind)
                .map(difference -> difference.train() + ": " + String.join("; ", difference.changes()))
                .collect(Collectors.joining("\n"));
    }

    /** Imports a feed that is valid only {@code dayCount} days after {@code DATE}. */
    void selectEdition(int dayCount) {
        harness.dates = new DateRange(DATE.plusDays(dayCount), DATE.plusDays(dayCount));
        harness.serviceDates = harness.dates;
    }

    void selectWeek(int dayCount) {
        harness.dates = new DateRange(DATE.plusDays(dayCount), DATE.plusDays(dayCount + 6L));
        harness.serviceDates = harness.dates;
    }

    static DepartureId createId(String train) {
        return new DepartureId(train, DATE);
    }

    void sell(String train, String from, String to) {
        assertThat(harness.buy(createId(train), from, to, 0)).isTrue();
    }

    void assertSold(String train, String from, String to) {
        assertThat(harness.buy(createId(train), from, to, 0)).isFalse();
        assertThat(harness.buy(createId(train), from, to, 1)).isTrue();
    }

    /** Expects each departure on sale as its name, its stops and its start, such as {@code 412 ABC 08:00}. */
    void assertOnSale(String... expected) {
        assertThat(harness.listDepartures().stream()
                        .filter(DepartureSummary::salesOpen)
                        .map(summary -> {
                            List<Stop> stops =
                                    harness.getDefinition(summary.id()).stops();
                            return "%s %s %s"
                                    .formatted(
                                            summary.id().getTrain(),
                                            stops.stream().map(Stop::code).collect(Collectors.joining()),
                                            stops.getFirst()
                                                    .departureTime()
                                                    .toString()
                                                    .substring(11, 16));
                        }))
                .containsExactlyInAnyOrder(expected);
    }
}
