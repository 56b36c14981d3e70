package io.cinnabar.verification.faults.workload;

import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.verification.faults.history.Promise;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Bookings with the largest details, on departures of their own. A replica that misses them is too far behind for the
 * leader's memory, and has many details to fetch. Confined to one thread.
 */
public final class BulkSales {
    /** 48 MiB of details in all. */
    private static final int DEPARTURE_COUNT = 96;

    private static final int BOOKINGS_PER_DEPARTURE = 4;
    private static final int CHECKED_BOOKING_COUNT = 8;
    private static final int MAX_IN_FLIGHT_COUNT = 16;

    private record Sale(BookingReference reference, int detailsHash) {}

    private final Session session;
    private final SplittableRandom random;
    private final BlockingCaller caller;
    private final List<DepartureId> departures;
    private List<Sale> sales = List.of();

    /** Call it on the session's thread. */
    BulkSales(Session session) {
        this.session = session;
        random = session.random.split();
        caller = new BlockingCaller(session, random);
        departures = Stream.generate(session::createDepartureId)
                .limit(DEPARTURE_COUNT)
                .toList();
    }

    public void buyAll() {
        sales = callForEachDeparture(this::loadAndBuy).stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Reads a sample of the details from {@code replicaId}, and then retires the departures. */
    public void checkAndRetire(int replicaId) {
        for (int count = 0; count < CHECKED_BOOKING_COUNT; count++) {
            Sale sale = sales.get(random.nextInt(sales.size()));
            Result<Booking> result = caller.readFrom(replicaId, new Query.GetBooking(sale.reference));
            if (!result.isAccepted() || Arrays.hashCode(result.getValue().details()) != sale.detailsHash) {
                session.findings.reportViolation(
                        Promise.ACKNOWLEDGED_SALE_EXISTS,
                        "replica %d returned %s for %s".formatted(replicaId, result, sale));
            }
        }
        callForEachDeparture((departure, ownRandom) -> {
            BlockingCaller ownCaller = new BlockingCaller(session, ownRandom);
            ownCaller.execute(new Command.SetSalesOpen(departure, false));
            Result<Change> result = ownCaller.execute(new Command.RetireDeparture(departure, BOOKINGS_PER_DEPARTURE));
            if (!result.isAccepted()) {
                session.findings.reportViolation(
                        Promise.ACKNOWLEDGED_SALE_EXISTS, "retiring departure=%s gave %s".formatted(departure, result));
            }
            return result;
        });
    }

    private List<Sale> loadAndBuy(DepartureId departure, SplittableRandom ownRandom) {
        BlockingCaller ownCaller = new BlockingCaller(session, ownRandom);
        ownCaller.execute(new Command.LoadDeparture(new DepartureDefinition(
                departure,
                List.of(new Stop("A", ""), new Stop("B", "")),
                List.of(Coach.createNumbered("1", "second", BOOKINGS_PER_DEPARTURE)))));
        List<Sale> ownSales = new ArrayList<>();
        while (ownSales.size() < BOOKINGS_PER_DEPARTURE) {
            byte[] details = new byte[Limits.MAX_DETAILS_BYTES];
            ownRandom.nextBytes(details);
            Command.Buy purchase = new Command.Buy(
                    new BookingId(ownRandom.nextLong(), ownRandom.nextLong()),
                    List.of(new LineRequest.BestAvailable(departure, 0, 1, 0, 1)),
                    details);
            ownSales.add(new Sale(ownCaller.execute(purchase).getValue().reference(), Arrays.hashCode(details)));
        }
        return ownSales;
    }

    /** Has few calls in flight, since a burst would cause backpressure for the checked load. */
    private <T> List<T> callForEachDeparture(BiFunction<DepartureId, SplittableRandom, T> call) {
        return departures.stream()
                .map(departure -> Map.entry(departure, random.split()))
                .gather(Gatherers.mapConcurrent(
                        MAX_IN_FLIGHT_COUNT, entry -> call.apply(entry.getKey(), entry.getValue())))
                .toList();
    }
}
