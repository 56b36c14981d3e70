package io.cinnabar.benchmark.operations;

import io.cinnabar.benchmark.workload.Violations;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Takes bookings of one size through every booking operation, and leaves none behind.
 *
 * @param seatCount the seats on each of {@code departures}
 */
record BookingCycle(List<DepartureDefinition> departures, int seatCount, int detailsLength) {
    void run(OperationTimer timer, RandomGenerator random, Violations violations) {
        String input = "departures=%d seats=%d details=%d".formatted(departures.size(), seatCount, detailsLength);
        byte[] details = new byte[detailsLength];
        random.nextBytes(details);

        BookingReference reference = timer.timeOperation(
                        "hold named", input, new Command.Hold(createId(random), listNamedLines(0)))
                .reference();
        timer.timeOperation(
                "extend", input, new Command.Extend(reference, Command.ANY_VERSION, Limits.MAX_HOLD_MILLIS));
        timer.timeOperation("purchase", input, new Command.Purchase(reference, details));
        Booking booking = timer.timeOperation("booking by reference", input, new Query.GetBooking(reference));
        if (!Arrays.equals(booking.details(), details) || booking.lines().size() != departures.size()) {
            violations.add("input='%s' reads back as %s".formatted(input, booking));
        }
        timer.timeAction(
                "booking by id",
                input,
                () -> readBookingById(timer, booking.reference().id()));
        reference = timer.timeOperation(
                        "exchange",
                        input,
                        new Command.Exchange(
                                reference, Command.ANY_VERSION, Command.ALL_LINES, listNamedLines(1), details))
                .reference();
        timer.timeOperation("erase details", input, new Command.EraseDetails(reference, Command.ANY_VERSION));
        timer.timeOperation("cancel", input, new Command.Cancel(reference));

        reference = timer.timeOperation(
                        "hold best available", input, new Command.Hold(createId(random), listBestAvailableLines()))
                .reference();
        timer.timeOperation("release", input, new Command.Release(reference));
        reference = timer.timeOperation(
                        "buy", input, new Command.Buy(createId(random), listBestAvailableLines(), details))
                .reference();
        timer.execute(new Command.Cancel(reference));
    }

    static BookingId createId(RandomGenerator random) {
        return new BookingId(random.nextLong(), random.nextLong());
    }

    /** A booking on several departures takes two reads, of which the first returns its reference. */
    private Booking readBookingById(OperationTimer timer, BookingId id) {
        Result<Booking> result =
                timer.fetchResult(new Query.GetBooking(id, departures.getFirst().id()));
        return result.isAccepted()
                ? result.getValue()
                : timer.execute(new Query.GetBooking(
                        Objects.requireNonNull(result.getRejection().currentReference())));
    }

    private List<LineRequest> listNamedLines(int coachIndex) {
        List<Seat> seats = IntStream.range(0, seatCount)
                .mapToObj(seatIndex -> new Seat(coachIndex, seatIndex))
                .toList();
        return departures.stream()
                .<LineRequest>map(departure -> new LineRequest.NamedSeats(
                        departure.id(), 0, departure.stops().size() - 1, seats))
                .toList();
    }

    private List<LineRequest> listBestAvailableLines() {
        return departures.stream()
                .<LineRequest>map(departure -> new LineRequest.BestAvailable(
                        departure.id(), 0, departure.stops().size() - 1, 0, seatCount))
                .toList();
    }
}
