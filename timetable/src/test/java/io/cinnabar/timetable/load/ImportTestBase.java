package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.gtfs.DateRange;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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

    TimetableLoader.Report load(LoadOptions options, String... trips) {
        TimetableLoader loader = harness.importTrips(options, trips);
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

    /** Expects a question, answers each with its first printed row, and loads the trips. */
    void loadAfterConfirming(LoadOptions options, String... trips) {
        String message = assertRefused(options, Difference.Kind.AMBIGUOUS, trips);
        harness.setDecisions(
                message.lines().map(line -> listRows(line).getFirst()).toArray(String[]::new));
        load(options, trips);
        harness.setDecisions();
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
