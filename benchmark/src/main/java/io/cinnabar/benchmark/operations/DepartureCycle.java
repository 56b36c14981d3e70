package io.cinnabar.benchmark.operations;

import io.cinnabar.benchmark.system.BulkRequests;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.workload.Violations;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.ManifestPage;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Loads a departure, sells each seat as a booking of its own, takes the full train through every departure operation,
 * and retires it.
 *
 * @param rangeCount the ranges in one availability read
 */
record DepartureCycle(DepartureDefinition definition, int rangeCount, int detailsLength) {
    void run(OperationTimer timer, Session session, RandomGenerator random, Violations violations) {
        DepartureId id = definition.id();
        List<Seat> seats = listSeats();
        LegRange range = new LegRange(id, 0, definition.stops().size() - 1);
        String input = "stops=%d seats=%d".formatted(definition.stops().size(), seats.size());

        timer.timeOperation("load", input, new Command.LoadDeparture(definition));
        sellSeats(session, random, range, seats);
        timer.timeOperation("load again", input, new Command.LoadDeparture(definition));
        timer.timeOperation("departure", input, new Query.GetDeparture(id));
        timer.timeOperation(
                "availability",
                input + " ranges=" + rangeCount,
                new Query.GetAvailability(Collections.nCopies(rangeCount, range)));
        timer.timeOperation("seat map", input, new Query.GetSeatMap(range));
        int bookingCount = timer.timeAction("whole manifest", input, () -> countManifestBookings(timer));
        if (bookingCount != seats.size()) {
            violations.add("expected bookingCount=%d on departure=%s, but bookingCount=%d"
                    .formatted(seats.size(), id, bookingCount));
        }
        timer.timeOperation("block all seats", input, new Command.SetSeatsBlocked(id, seats, true));
        timer.timeOperation("unblock all seats", input, new Command.SetSeatsBlocked(id, seats, false));
        timer.timeOperation("close sales", input, new Command.SetSalesOpen(id, false));
        timer.timeOperation("open sales", input, new Command.SetSalesOpen(id, true));
        timer.execute(new Command.SetSalesOpen(id, false));
        timer.timeOperation("retire", input, new Command.RetireDeparture(id, bookingCount));
    }

    private List<Seat> listSeats() {
        return IntStream.range(0, definition.coaches().size())
                .boxed()
                .flatMap(coachIndex -> IntStream.range(
                                0,
                                definition
                                        .coaches()
                                        .get(coachIndex)
                                        .seatLabels()
                                        .size())
                        .mapToObj(seatIndex -> new Seat(coachIndex, seatIndex)))
                .toList();
    }

    private void sellSeats(Session session, RandomGenerator random, LegRange range, List<Seat> seats) {
        BulkRequests.submitAll(
                session,
                seats.stream()
                        .map(seat -> new Command.Buy(
                                BookingCycle.createId(random),
                                List.of(new LineRequest.NamedSeats(
                                        range.departure(), range.fromStop(), range.toStop(), List.of(seat))),
                                new byte[detailsLength])),
                Result::getValue);
    }

    private int countManifestBookings(OperationTimer timer) {
        int bookingCount = 0;
        BookingId cursor = null;
        do {
            ManifestPage page = timer.execute(
                    new Query.GetManifest(definition.id(), cursor, Limits.MAX_MANIFEST_PAGE_BOOKINGS, true));
            bookingCount += page.bookings().size();
            cursor = page.nextCursor();
        } while (cursor != null);
        return bookingCount;
    }
}
