package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.timetable.load.DisruptiveEditions.PhysicalCall;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The repeat of an import that was interrupted before any one of its commands sells the same legs as a whole import. */
class InterruptedImportTests {
    @TempDir
    Path directory;

    private record Outcome(boolean isInterrupted, List<PhysicalCall> legsOnSale) {}

    @ParameterizedTest
    @MethodSource("io.cinnabar.timetable.load.RandomEditionTests#listSeeds")
    void sellsTheLegsOfAnUninterruptedImport(int seed) {
        Outcome expected = importEditions(seed, Integer.MAX_VALUE);
        assertThat(expected.legsOnSale()).isNotEmpty().doesNotHaveDuplicates();
        boolean isInterrupted = true;
        for (int commandCount = 1; isInterrupted; commandCount++) {
            Outcome outcome = importEditions(seed, commandCount);
            assertThat(outcome.legsOnSale())
                    .as("legs on sale after an interruption at commandCount=%d", commandCount)
                    .containsExactlyInAnyOrderElementsOf(expected.legsOnSale());
            isInterrupted = outcome.isInterrupted();
        }
    }

    private Outcome importEditions(int seed, int commandCount) {
        DisruptiveEditions editions = new DisruptiveEditions(new Random(seed * 0x9E3779B97F4A7C15L));
        try (ImportHarness harness = new ImportHarness(directory)) {
            String[] trips = editions.createEdition();
            harness.stopRows = editions.formatStops();
            assertThat(harness.importTrips(CLOSE_WITHDRAWN, trips).canLoad()).isTrue();
            for (int edition = 0; edition < 3; edition++) {
                trips = editions.createEdition();
            }
            harness.stopRows = editions.formatStops();
            AtomicInteger remainingCount = new AtomicInteger(commandCount);
            harness.beforeImportCommand = () -> {
                if (remainingCount.getAndDecrement() == 0) {
                    throw new CancellationException();
                }
            };
            try {
                assertThat(harness.importTrips(CLOSE_WITHDRAWN, trips).canLoad())
                        .isTrue();
                return new Outcome(false, listLegsOnSale(harness));
            } catch (CancellationException e) {
                assertThat(harness.importTrips(CLOSE_WITHDRAWN, trips).canLoad())
                        .isTrue();
                return new Outcome(true, listLegsOnSale(harness));
            }
        }
    }

    private static List<PhysicalCall> listLegsOnSale(ImportHarness harness) {
        return harness.listDepartures().stream()
                .filter(DepartureSummary::salesOpen)
                .map(summary -> harness.getDefinition(summary.id()).stops())
                .flatMap(stops ->
                        PhysicalCall.decode(stops.getFirst()).listUntil(PhysicalCall.decode(stops.getLast())).stream())
                .toList();
    }
}
