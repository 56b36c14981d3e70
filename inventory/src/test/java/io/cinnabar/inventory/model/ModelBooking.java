package io.cinnabar.inventory.model;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.LineSeat;
import io.cinnabar.protocol.inventory.LineTerms;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Sale;
import io.cinnabar.protocol.inventory.Seat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A booking of the naive model. All its departures share one instance. */
final class ModelBooking {
    record Line(
            ModelDeparture departure,
            int fromStop,
            int toStop,
            List<Seat> seats,
            LineTerms terms,
            int boughtSeatCount) {
        int countTickets() {
            return seats.size() + terms.withoutSeatCount();
        }

        int getCoachMask() {
            return seats.isEmpty()
                    ? 1
                    : seats.stream().mapToInt(seat -> 1 << seat.coachIndex()).reduce(0, (left, right) -> left | right);
        }

        LineRequest toRequest() {
            return new LineRequest.BestAvailable(departure.definition.id(), fromStop, toStop, 0, countTickets());
        }

        LineSeat describeSeat(int lineNumber, Seat seat) {
            Coach coach = departure.definition.coaches().get(seat.coachIndex());
            return new LineSeat(lineNumber, coach.label(), coach.seatLabels().get(seat.seatIndex()));
        }

        BookedLine toBookedLine(int lineNumber, int definitionHash) {
            return new BookedLine(
                    lineNumber, departure.definition.id(), fromStop, toStop, seats, definitionHash, terms);
        }
    }

    final BookingId id;
    final SortedMap<Integer, Line> lines = new TreeMap<>();

    /** The coach mask of each segment key as of the last accepted command, so it includes retired departures. */
    final Map<Long, Integer> coachMasks = new TreeMap<>();

    BookingStatus status = BookingStatus.HELD;
    int version;
    long expiryTime;
    long retentionMillis;
    byte[] details = new byte[0];
    Sale sale = Sale.UNKNOWN;

    ModelBooking(BookingId id) {
        this.id = id;
    }

    void setExpiry(long now, int holdMillis) {
        expiryTime = now + holdMillis;
        retentionMillis = Math.max(10_000, Math.ceilDiv(holdMillis, 1000) * 1000L);
    }

    void purchase(byte[] newDetails, long now) {
        sale = new Sale(sale.seller(), now - now % 1000);
        status = BookingStatus.PURCHASED;
        expiryTime = 0;
        details = newDetails;
    }

    int addLine(Line line) {
        int lineNumber = IntStream.range(0, 32)
                .filter(number -> !lines.containsKey(number))
                .findFirst()
                .orElseThrow();
        lines.put(lineNumber, line);
        return lineNumber;
    }

    List<LineSeat> listSeats() {
        List<LineSeat> seats = new ArrayList<>();
        lines.forEach(
                (lineNumber, line) -> line.seats().forEach(seat -> seats.add(line.describeSeat(lineNumber, seat))));
        lines.forEach((lineNumber, line) ->
                seats.addAll(Collections.nCopies(line.terms().withoutSeatCount(), new LineSeat(lineNumber))));
        return seats;
    }

    void cancelSeats(List<LineSeat> cancelled) {
        RejectedException.rejectIf(
                cancelled.stream().anyMatch(seat -> !lines.containsKey(seat.lineNumber())), Cause.LINE_NOT_FOUND);
        List<LineSeat> remaining = listSeats();
        cancelled.forEach(seat -> RejectedException.rejectIf(!remaining.remove(seat), Cause.SEAT_NOT_BOOKED));
        lines.replaceAll((lineNumber, line) -> new Line(
                line.departure(),
                line.fromStop(),
                line.toStop(),
                line.seats().stream()
                        .filter(seat -> remaining.contains(line.describeSeat(lineNumber, seat)))
                        .toList(),
                new LineTerms(
                        line.terms().quota(),
                        Collections.frequency(remaining, new LineSeat(lineNumber)),
                        line.terms().wholeCompartment()
                                && cancelled.stream().noneMatch(seat -> seat.lineNumber() == lineNumber),
                        line.terms().gender()),
                cancelled.stream().anyMatch(seat -> seat.lineNumber() == lineNumber) ? 0 : line.boughtSeatCount()));
        lines.values().removeIf(line -> line.countTickets() == 0);
    }

    boolean isLive(long now) {
        return status == BookingStatus.PURCHASED || now < expiryTime;
    }

    boolean isForgotten(long now) {
        return status == BookingStatus.HELD && now >= expiryTime + retentionMillis;
    }

    /** Returns the coach mask of each departure that has a line. */
    Map<Long, Integer> computeCoachMasks() {
        Map<Long, Integer> masks = new TreeMap<>();
        lines.values().forEach(line -> masks.merge(line.departure().getKey(), line.getCoachMask(), (a, b) -> a | b));
        return masks;
    }

    /** Returns the reference as a request sees it that declares the departures with {@code declaredKeys}. */
    BookingReference getReference(Set<Long> declaredKeys) {
        Map<Long, Integer> masks = new TreeMap<>(coachMasks);
        computeCoachMasks().forEach((key, mask) -> {
            if (declaredKeys.contains(key)) {
                masks.put(key, mask);
            }
        });
        return new BookingReference(
                id,
                masks.entrySet().stream()
                        .map(entry -> new BookingReference.Key(entry.getKey(), entry.getValue()))
                        .toList());
    }

    Booking toBooking(Set<Long> declaredKeys, boolean includeDetails) {
        List<BookedLine> bookedLines = new ArrayList<>();
        lines.forEach((lineNumber, line) -> {
            if (declaredKeys.contains(line.departure().getKey())) {
                bookedLines.add(line.toBookedLine(
                        lineNumber, line.departure().definition.computeHash()));
            }
        });
        return new Booking(
                getReference(declaredKeys),
                status,
                version,
                expiryTime,
                bookedLines,
                includeDetails ? details : new byte[0],
                sale,
                bookedLines.stream()
                        .filter(line ->
                                lines.get(line.lineNumber()).departure().isDisrupted(line.fromStop(), line.toStop()))
                        .map(BookedLine::lineNumber)
                        .toList(),
                bookedLines.stream()
                        .map(BookedLine::lineNumber)
                        .filter(number -> lines.get(number).boughtSeatCount() > 0)
                        .collect(Collectors.toMap(
                                number -> number, number -> lines.get(number).boughtSeatCount())));
    }
}
