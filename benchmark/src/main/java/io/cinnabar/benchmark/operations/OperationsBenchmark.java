package io.cinnabar.benchmark.operations;

import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.system.BulkRequests;
import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.system.SystemProvider;
import io.cinnabar.benchmark.system.SystemSettings;
import io.cinnabar.benchmark.system.SystemUnderTests;
import io.cinnabar.benchmark.workload.Violations;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Stop;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Times every operation of the client on an otherwise idle cluster. A rejection or a failure ends the run. */
public final class OperationsBenchmark {
    private static final int TICKET_DETAILS_LENGTH = 48;

    private final Session session;
    private final OperationTimer timer;
    private final SplittableRandom random;
    private final Violations violations = new Violations();
    private final List<DepartureDefinition> departures = IntStream.range(0, Limits.MAX_DEPARTURES_PER_BOOKING)
            .mapToObj(index -> createDeparture("BOOKED-" + index, 0, 32, 32, 64))
            .toList();

    /** Each round has departures of its own, since a retired one keeps its stored results. */
    private int roundIndex;

    OperationsBenchmark(Session session, long seed) {
        this.session = session;
        timer = new OperationTimer(session);
        random = new SplittableRandom(seed);
    }

    /** Runs {@code roundCount} rounds of every operation to warm up, and as many to measure. */
    public static Report run(SystemSettings settings, long seed, int roundCount, Consumer<String> progress) {
        try (SystemUnderTests system =
                        SystemProvider.findByName(settings.name()).open(settings);
                Session session = system.openSession(0)) {
            new ClusterObserver(system).waitUntilAllServe();
            return new OperationsBenchmark(session, seed).measureRounds(roundCount, progress);
        }
    }

    Report measureRounds(int roundCount, Consumer<String> progress) {
        BulkRequests.submitAll(session, departures.stream().map(Command.LoadDeparture::new), Result::getValue);
        progress.accept("Warming up");
        runRounds(roundCount);
        timer.discardSamples();
        progress.accept("Measuring");
        runRounds(roundCount);
        return new Report()
                .putValue("scenario", "operations")
                .put("rounds", roundCount)
                .putRows("operations", timer.describeRows())
                .putValue("violations", violations.getMessages())
                .putValue(Report.VALID, true)
                .putValue(Report.VERIFIED, violations.getCount() == 0);
    }

    private void runRounds(int roundCount) {
        int maxSeatCount = Limits.MAX_BOOKED_SEATS_PER_DEPARTURE;
        List<BookingCycle> bookingCycles = List.of(
                new BookingCycle(departures.subList(0, 1), 1, TICKET_DETAILS_LENGTH),
                new BookingCycle(departures.subList(0, 1), maxSeatCount, maxSeatCount * TICKET_DETAILS_LENGTH),
                new BookingCycle(departures, 1, TICKET_DETAILS_LENGTH),
                new BookingCycle(departures, maxSeatCount, Limits.MAX_DETAILS_BYTES));
        for (int endIndex = roundIndex + roundCount; roundIndex < endIndex; roundIndex++) {
            bookingCycles.forEach(cycle -> cycle.run(timer, random, violations));
            DepartureDefinition small = createDeparture("SMALL", roundIndex, 2, 1, 1);
            DepartureDefinition large = createDeparture(
                    "LARGE", roundIndex, Limits.MAX_STOPS, Limits.MAX_COACHES, Limits.MAX_SEATS_PER_COACH);
            new DepartureCycle(small, 1, TICKET_DETAILS_LENGTH).run(timer, session, random, violations);
            new DepartureCycle(large, Limits.MAX_AVAILABILITY_RANGES, TICKET_DETAILS_LENGTH)
                    .run(timer, session, random, violations);
        }
    }

    private static DepartureDefinition createDeparture(
            String name, int dayIndex, int stopCount, int coachCount, int coachSeatCount) {
        return new DepartureDefinition(
                new DepartureId("BENCH-" + name, LocalDate.of(2100, 1, 1).plusDays(dayIndex)),
                IntStream.range(0, stopCount)
                        .mapToObj(index -> new Stop("S" + index, "Stop " + index))
                        .toList(),
                IntStream.range(0, coachCount)
                        .mapToObj(index -> Coach.createNumbered("C" + index, "standard", coachSeatCount))
                        .toList());
    }
}
