package io.cinnabar.verification.faults.workload;

import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.ManifestPage;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.verification.faults.history.Sale;
import io.cinnabar.verification.faults.history.SalesAudit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Permanent sales on two departures, with two buyers for each seat and leg. They make the state grow, and they leave
 * unknown outcomes unresolved until the audit. Confined to the session's thread.
 */
final class SalesLedger {
    private static final int LEG_COUNT = 8;
    private static final int COACH_COUNT = 8;
    private static final int SEAT_COUNT = 256;
    private static final int BUYERS_PER_SEAT = 2;
    private static final int MAX_OPEN_SALE_COUNT = 64;

    private final Session session;
    private final List<DepartureId> departures;
    private final List<Sale> sales = new ArrayList<>();
    private int sentCount;

    SalesLedger(Session session) {
        this.session = session;
        departures = Stream.generate(() -> session.loadDeparture(LEG_COUNT, COACH_COUNT, SEAT_COUNT))
                .limit(2)
                .toList();
    }

    void sendSale() {
        int seatLegIndex = sentCount / BUYERS_PER_SEAT;
        int legIndex = seatLegIndex / (COACH_COUNT * SEAT_COUNT);
        if (legIndex == LEG_COUNT || sentCount - sales.size() == MAX_OPEN_SALE_COUNT) {
            return;
        }
        Seat seat = new Seat(seatLegIndex % COACH_COUNT, seatLegIndex / COACH_COUNT % SEAT_COUNT);
        BookingId id = new BookingId(session.random.nextLong(), sentCount++);
        List<LineRequest> lines = departures.stream()
                .<LineRequest>map(
                        departure -> new LineRequest.NamedSeats(departure, legIndex, legIndex + 1, List.of(seat)))
                .toList();
        Command.Buy buy = new Command.Buy(id, lines, session.createDetails(1024));
        Consumer<Sale.Outcome> recorder = outcome -> {
            session.findings.incrementCounter("sales_" + outcome.name().toLowerCase(Locale.ROOT));
            sales.add(new Sale(id, seat, legIndex, Arrays.hashCode(buy.details()), outcome));
        };
        List<Integer> replicaIds = session.replicaIds.get();
        int index = session.random.nextInt(2 * replicaIds.size());
        long invocationNanos = System.nanoTime();
        session.handleOutcome(
                index < replicaIds.size()
                        ? session.client.submitTo(replicaIds.get(index), buy)
                        : session.client.submit(buy),
                result -> {
                    session.recordAcknowledgement(invocationNanos);
                    recorder.accept(result.isAccepted() ? Sale.Outcome.ACKNOWLEDGED : Sale.Outcome.REJECTED);
                },
                failure ->
                        recorder.accept(failure.isOutcomeUnknown() ? Sale.Outcome.UNKNOWN : Sale.Outcome.NOT_APPLIED));
    }

    void auditReplica(int replicaId) {
        List<List<Booking>> manifests = departures.stream()
                .map(departure -> readManifest(replicaId, departure))
                .toList();
        SalesAudit.checkManifests(
                sales, manifests, "replica %d, departures %s".formatted(replicaId, departures), session.findings);
    }

    private List<Booking> readManifest(int replicaId, DepartureId departure) {
        List<Booking> bookings = new ArrayList<>();
        BookingId cursor = null;
        do {
            Query.GetManifest query = new Query.GetManifest(departure, cursor, Limits.MAX_MANIFEST_PAGE_BOOKINGS, true);
            ManifestPage page = Polling.waitForResult(
                            "replica " + replicaId + " answers a read", () -> session.client.submitTo(replicaId, query))
                    .getValue();
            bookings.addAll(page.bookings());
            cursor = page.nextCursor();
        } while (cursor != null);
        return bookings;
    }
}
