package io.cinnabar.verification.faults.history;

import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.SeatMap;
import io.cinnabar.verification.faults.history.Observation.BookingState;
import io.cinnabar.verification.faults.history.Observation.Line;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The immutable sequential model of one coach, with a class of its own, on several departures.
 *
 * <p>It covers what the workload sends: lines of one seat, at most one line per departure, full references, any version,
 * whole-booking cancellations and exchanges, and holds that outlast the run.
 *
 * @param lastEndedIds the high half of the last id that ended, by low half; ids with one low half are used in order
 */
public record CoachModel(Map<BookingId, BookingState> bookings, Map<Long, Long> lastEndedIds) {
    public static final int SEAT_COUNT = 3;
    public static final CoachModel EMPTY = new CoachModel(Map.of(), Map.of());

    private static final int EMPTY_DETAILS_HASH = Arrays.hashCode(new byte[0]);

    public record Step(CoachModel state, Observation observation) {}

    public Step applyOperation(Operation<?> operation) {
        return switch (operation) {
            case Command.Hold hold -> createBooking(hold, BookingStatus.HELD, EMPTY_DETAILS_HASH);
            case Command.Buy buy -> createBooking(buy, BookingStatus.PURCHASED, Arrays.hashCode(buy.details()));
            case Command.BookingUpdate update -> updateBooking(update);
            case Query.GetBooking query -> {
                BookingState booking = bookings.get(query.reference().id());
                yield booking == null ? rejectWith(Cause.BOOKING_NOT_FOUND) : new Step(this, booking);
            }
            case Query.GetSeatMap query -> new Step(this, new Observation.SeatStates(listSeatStates(query.range())));
            case Query.GetAvailability query ->
                new Step(
                        this,
                        new Observation.FreeSeatCounts(query.ranges().stream()
                                .map(range -> Collections.frequency(listSeatStates(range), SeatMap.State.FREE))
                                .toList()));
            default -> throw new IllegalArgumentException("operation=%s is not part of the model".formatted(operation));
        };
    }

    private Step createBooking(Command.BookingCommand command, BookingStatus status, int detailsHash) {
        BookingId id = command.getBookingId();
        if (id.high() <= lastEndedIds.getOrDefault(id.low(), -1L)) {
            return rejectWith(Cause.BOOKING_ENDED);
        }
        return bookings.containsKey(id)
                ? rejectWith(Cause.DUPLICATE_BOOKING)
                : assignSeats(command, status, 1, detailsHash);
    }

    private Step updateBooking(Command.BookingUpdate update) {
        BookingId id = update.getBookingId();
        BookingState booking = bookings.get(id);
        if (booking == null) {
            return rejectWith(Cause.BOOKING_NOT_FOUND);
        }
        boolean needsHold = update instanceof Command.Purchase || update instanceof Command.Release;
        if (needsHold != (booking.status() == BookingStatus.HELD)) {
            return rejectWith(needsHold ? Cause.ALREADY_PURCHASED : Cause.NOT_PURCHASED);
        }
        int version = booking.version() + 1;
        return switch (update) {
            case Command.Purchase purchase ->
                new Step(
                        withBooking(
                                id,
                                new BookingState(
                                        BookingStatus.PURCHASED,
                                        version,
                                        booking.lines(),
                                        Arrays.hashCode(purchase.details()))),
                        new Observation.Changed(BookingStatus.PURCHASED, version, List.of()));
            case Command.Release _, Command.Cancel _ ->
                new Step(
                        withEndedBooking(id),
                        new Observation.Changed(
                                needsHold ? BookingStatus.RELEASED : BookingStatus.CANCELLED, version, List.of()));
            case Command.Exchange exchange ->
                assignSeats(
                        exchange,
                        BookingStatus.PURCHASED,
                        version,
                        exchange.details() == null ? booking.detailsHash() : Arrays.hashCode(exchange.details()));
            default -> throw new IllegalArgumentException("update=%s is not part of the model".formatted(update));
        };
    }

    private Step assignSeats(Command.BookingCommand command, BookingStatus status, int version, int detailsHash) {
        CoachModel otherBookings = withBooking(command.getBookingId(), null);
        List<Line> lines = new ArrayList<>();
        for (LineRequest request : command.lines()) {
            List<SeatMap.State> states = otherBookings.listSeatStates(
                    new LegRange(request.departure(), request.fromStop(), request.toStop()));
            int seatIndex = request instanceof LineRequest.NamedSeats named
                    ? named.seats().getFirst().seatIndex()
                    : states.indexOf(SeatMap.State.FREE);
            if (seatIndex < 0 || states.get(seatIndex) != SeatMap.State.FREE) {
                return rejectWith(seatIndex < 0 ? Cause.SOLD_OUT : Cause.SEAT_UNAVAILABLE);
            }
            lines.add(new Line(request.departure(), request.fromStop(), request.toStop(), seatIndex));
        }
        return new Step(
                withBooking(command.getBookingId(), new BookingState(status, version, lines, detailsHash)),
                new Observation.Changed(status, version, lines));
    }

    private List<SeatMap.State> listSeatStates(LegRange range) {
        List<SeatMap.State> states = new ArrayList<>(Collections.nCopies(SEAT_COUNT, SeatMap.State.FREE));
        for (BookingState booking : bookings.values()) {
            for (Line line : booking.lines()) {
                if (line.departure().equals(range.departure())
                        && line.fromStop() < range.toStop()
                        && range.fromStop() < line.toStop()
                        && states.get(line.seatIndex()) != SeatMap.State.SOLD) {
                    states.set(
                            line.seatIndex(),
                            booking.status() == BookingStatus.HELD ? SeatMap.State.HELD : SeatMap.State.SOLD);
                }
            }
        }
        return states;
    }

    private CoachModel withBooking(BookingId id, @Nullable BookingState booking) {
        Map<BookingId, BookingState> changed = new HashMap<>(bookings);
        changed.compute(id, (_, _) -> booking);
        return new CoachModel(changed, lastEndedIds);
    }

    private CoachModel withEndedBooking(BookingId id) {
        Map<Long, Long> changed = new HashMap<>(lastEndedIds);
        changed.put(id.low(), id.high());
        return new CoachModel(withBooking(id, null).bookings, changed);
    }

    private Step rejectWith(Cause cause) {
        return new Step(this, new Observation.Rejected(cause));
    }
}
