package io.cinnabar.benchmark.workload;

import io.cinnabar.benchmark.system.BulkRequests;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.client.named.ReaccommodationReport;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.ManifestPage;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Stop;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A cancelled train on which each passenger has a booking of their own, and the empty train that replaces it. */
public final class CancelledTrain {
    public static final int PASSENGER_COUNT = 1000;

    private static final LocalDate DATE = LocalDate.of(2100, 1, 1);
    private static final List<Stop> STOPS = IntStream.range(0, 18)
            .mapToObj(index -> new Stop("D" + index, "Stop " + index))
            .toList();
    private static final List<Coach> COACHES = IntStream.range(0, 16)
            .mapToObj(index -> Coach.createNumbered("C" + index, "second", 64))
            .toList();

    private record Journey(int fromStop, int toStop) {}

    private final DepartureId source;
    private final DepartureId target;
    private final long seed;

    public CancelledTrain(int number, SplittableRandom random) {
        source = new DepartureId("BENCH-CANCELLED-" + number, DATE);
        target = new DepartureId("BENCH-RELIEF-" + number, DATE);
        seed = random.nextLong();
    }

    public DepartureId getSource() {
        return source;
    }

    public DepartureId getTarget() {
        return target;
    }

    /** Loads both trains, sells the tickets and cancels the source. */
    public void load(Session session) {
        List<Command.LoadDeparture> loads = List.of(
                new Command.LoadDeparture(new DepartureDefinition(source, STOPS, COACHES)),
                new Command.LoadDeparture(new DepartureDefinition(target, STOPS, COACHES)));
        BulkRequests.submitAll(session, loads.stream(), Result::getValue);
        BulkRequests.submitAll(
                session,
                createJourneys().entrySet().stream()
                        .map(entry -> new Command.Buy(
                                entry.getKey(),
                                List.of(new LineRequest.BestAvailable(
                                        source, entry.getValue().fromStop, entry.getValue().toStop, 0, 1)),
                                BookingKey.createDetails(entry.getKey(), 48))),
                Result::getValue);
        session.submit(new Command.SetCancelled(source, true)).join().getValue();
    }

    /** Records a violation unless {@code report} lists every passenger as moved. */
    public void checkReport(ReaccommodationReport report, Violations violations) {
        if (report.moved().size() != PASSENGER_COUNT || !report.unplaced().isEmpty()) {
            violations.add("departure=%s has movedCount=%d and unplacedCount=%d"
                    .formatted(source, report.moved().size(), report.unplaced().size()));
        }
    }

    /** Records a violation unless each passenger has moved once, between the same stops, to a seat of their own. */
    public void verifyMove(Session session, Violations violations) {
        Map<BookingId, Journey> journeys = new HashMap<>();
        Set<List<?>> seatLegs = new HashSet<>();
        for (Booking booking : readManifest(session, target)) {
            BookedLine line = booking.lines().getFirst();
            journeys.put(booking.reference().id(), new Journey(line.fromStop(), line.toStop()));
            if (booking.version() != 2
                    || booking.lines().size() != 1
                    || line.seats().size() != 1
                    || !IntStream.range(line.fromStop(), line.toStop())
                            .allMatch(leg -> seatLegs.add(List.of(line.seats().getFirst(), leg)))) {
                violations.add("booking=%s has not moved once to one free seat".formatted(booking));
            }
        }
        if (!journeys.equals(createJourneys()) || !readManifest(session, source).isEmpty()) {
            violations.add("departure=%s does not have exactly the journeys of departure=%s".formatted(target, source));
        }
    }

    private Map<BookingId, Journey> createJourneys() {
        SplittableRandom random = new SplittableRandom(seed);
        Map<BookingId, Journey> journeys = new HashMap<>();
        while (journeys.size() < PASSENGER_COUNT) {
            int fromStop = random.nextInt(STOPS.size() - 1);
            journeys.put(
                    new BookingId(random.nextLong(), random.nextLong()),
                    new Journey(fromStop, random.nextInt(fromStop + 1, STOPS.size())));
        }
        return journeys;
    }

    private static List<Booking> readManifest(Session session, DepartureId departure) {
        List<Booking> bookings = new ArrayList<>();
        BookingId cursor = null;
        do {
            ManifestPage page = session.submit(
                            new Query.GetManifest(departure, cursor, Limits.MAX_MANIFEST_PAGE_BOOKINGS, false))
                    .join()
                    .getValue();
            bookings.addAll(page.bookings());
            cursor = page.nextCursor();
        } while (cursor != null);
        return bookings;
    }
}
