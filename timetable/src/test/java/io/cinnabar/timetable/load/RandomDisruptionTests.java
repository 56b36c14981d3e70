package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.load.DisruptiveEditions.PhysicalCall;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Imports {@link DisruptiveEditions} with omitted flags, skipped conflicts, concurrent sales, interruptions and concurrent imports. Before
 * each command, no leg is on sale twice, no sold seat is on sale, and each booking has its train and its calls.
 */
class RandomDisruptionTests extends ImportTestBase {
    private static final int EDITION_COUNT = 12;
    private static final int ATTEMPT_COUNT = 4;

    /** The legs, by their first call, on which the seat with index 0 is sold. */
    private final Set<PhysicalCall> soldLegs = new HashSet<>();

    private final Map<String, List<PhysicalCall>> callsByBooking = new HashMap<>();
    private final List<String> history = new ArrayList<>();
    private DisruptiveEditions editions;
    private Random random;
    private int loadCount;
    private String[] currentTrips;
    private Map<String, String> currentRows;
    private boolean isImportPaused;

    @ParameterizedTest
    @MethodSource("io.cinnabar.timetable.load.RandomEditionTests#listSeeds")
    void keepsEveryBookingAndSellsNoSeatTwice(int seed) {
        importEditions(seed, () -> {});
    }

    @ParameterizedTest
    @MethodSource("io.cinnabar.timetable.load.RandomEditionTests#listSeeds")
    void keepsEveryBookingAndSellsNoSeatTwiceWithConcurrentImports(int seed) {
        importEditions(seed, () -> {
            if (!isImportPaused && random.nextInt(5) == 0) {
                isImportPaused = true;
                history.add("paused");
                createEdition();
                importEdition();
                checkInvariants();
                history.add("resumed");
                isImportPaused = false;
            }
        });
    }

    private void importEditions(int seed, Runnable beforeImportCommand) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        editions = new DisruptiveEditions(random);
        load(createEdition());
        sellSeat();
        harness.beforeImportCommand = () -> {
            checkInvariants();
            if (random.nextInt(25) == 0) {
                sellSeat();
            }
            if (random.nextInt(25) == 0) {
                history.add("interrupted");
                throw new CancellationException();
            }
            beforeImportCommand.run();
        };
        for (int edition = 0; edition < EDITION_COUNT; edition++) {
            createEdition();
            for (int attempt = random.nextInt(ATTEMPT_COUNT); attempt < ATTEMPT_COUNT; attempt++) {
                importEdition();
                checkInvariants();
            }
            if (random.nextInt(3) == 0) {
                sellSeat();
            }
        }
        assertThat(callsByBooking).isNotEmpty();
        assertThat(loadCount).isPositive();
    }

    private String[] createEdition() {
        String[] trips = editions.createEdition();
        harness.stopRows = editions.formatStops();
        history.add("%n%s with %s".formatted(List.of(trips), harness.stopRows.replace('\n', ' ')));
        currentTrips = trips;
        currentRows = new LinkedHashMap<>();
        return trips;
    }

    private void importEdition() {
        String[] trips = currentTrips;
        Map<String, String> rows = currentRows;
        harness.setDecisions(
                random.nextInt(6) == 0 ? new String[0] : rows.values().toArray(String[]::new));
        LoadOptions options = new LoadOptions(
                "", random.nextInt(6) == 0 ? Policy.STOP : Policy.APPLY_FEED, Policy.STOP, random.nextBoolean());
        history.add("%n%s %s".formatted(options, harness.trainNames.replace('\n', ' ')));
        try {
            checkOmittedLayouts(trips);
            TimetableLoader loader = harness.importTrips(options, trips);
            loadCount += loader.canLoad() ? 1 : 0;
            if (Arrays.equals(trips, currentTrips)) {
                loader.getReport().differences().forEach(difference -> answerQuestion(difference, rows));
            }
        } catch (InputException e) {
            assertThat(e).hasMessageContaining("--train-names");
        } catch (CancellationException e) {
            checkInvariants();
        } catch (ConcurrentChangeException e) {
            assertThat(e).hasMessageContaining("another import has changed");
            assertThat(history).contains("resumed");
            checkInvariants();
        }
    }

    private void checkOmittedLayouts(String[] trips) {
        if (random.nextInt(8) == 0 && harness.listDepartures().stream().anyMatch(DepartureSummary::salesOpen)) {
            String layouts = harness.layouts;
            String compositions = harness.compositions;
            harness.layouts = null;
            harness.compositions = null;
            try {
                assertThat(harness.compare(CLOSE_WITHDRAWN, trips).findOmittedInputs())
                        .contains("--layouts");
            } finally {
                harness.layouts = layouts;
                harness.compositions = compositions;
            }
        }
    }

    /** Chooses a printed row that is true, if there is one. */
    private void answerQuestion(Difference difference, Map<String, String> rows) {
        for (String row : listRows(String.join(" ", difference.changes()))) {
            if (row.contains(",coupled,") || row.contains(",ignore,")) {
                continue;
            }
            int trainIndex = PhysicalCall.decode(harness.getDefinition(createId(difference.train()))
                            .stops()
                            .getFirst())
                    .trainIndex();
            String tripId = row.substring(0, row.indexOf(','));
            if (tripId.isEmpty() ? editions.isCancelled(trainIndex) : editions.getTrainIndex(tripId) == trainIndex) {
                rows.put(row.substring(row.lastIndexOf(',')), row);
                return;
            }
        }
    }

    private void sellSeat() {
        List<DepartureSummary> onSale = harness.listDepartures().stream()
                .filter(DepartureSummary::salesOpen)
                .toList();
        if (onSale.isEmpty()) {
            return;
        }
        DepartureId id = onSale.get(random.nextInt(onSale.size())).id();
        List<Stop> stops = harness.getDefinition(id).stops();
        int fromStop = random.nextInt(stops.size() - 1);
        int toStop = random.nextInt(fromStop + 1, stops.size());
        if (harness.buy(id, fromStop, toStop, 0)) {
            history.add("sold %s %d-%d".formatted(id, fromStop, toStop));
            listLegs(stops, fromStop, toStop)
                    .forEach(leg -> assertThat(soldLegs.add(leg))
                            .as("first sale of %s after %s", leg, history)
                            .isTrue());
        }
        checkInvariants();
    }

    private void checkInvariants() {
        Set<PhysicalCall> legsOnSale = new HashSet<>();
        for (DepartureSummary summary : harness.listDepartures()) {
            List<Stop> stops = harness.getDefinition(summary.id()).stops();
            Set<PhysicalCall> bookedLegs = new HashSet<>();
            for (Booking booking : harness.listBookings(summary.id())) {
                BookedLine line = booking.lines().getFirst();
                List<PhysicalCall> calls = List.of(
                        PhysicalCall.decode(stops.get(line.fromStop())), PhysicalCall.decode(stops.get(line.toStop())));
                assertThat(callsByBooking.computeIfAbsent(booking.reference().toString(), _ -> calls))
                        .as("calls of a booking on %s after %s", summary.id(), history)
                        .isEqualTo(calls);
                bookedLegs.addAll(listLegs(stops, line.fromStop(), line.toStop()));
            }
            for (PhysicalCall leg :
                    summary.salesOpen() ? listLegs(stops, 0, stops.size() - 1) : List.<PhysicalCall>of()) {
                assertThat(legsOnSale.add(leg) && soldLegs.contains(leg) == bookedLegs.contains(leg))
                        .as("only %s has %s, with its bookings, after %s", summary.id(), leg, history)
                        .isTrue();
            }
        }
    }

    private static List<PhysicalCall> listLegs(List<Stop> stops, int fromStop, int toStop) {
        return PhysicalCall.decode(stops.get(fromStop)).listUntil(PhysicalCall.decode(stops.get(toStop)));
    }
}
