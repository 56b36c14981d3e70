package io.cinnabar.verification.simulation.check;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineSeat;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatAssignment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Who has which seat, derived from receipts alone, so that it shares no logic with the inventory. */
final class SeatLedger {
    /** By names, because a new definition changes the indexes. */
    private record Claim(BookingId bookingId, int lineNumber, String fromCode, String toCode, List<SeatName> seats) {}

    private record SeatName(String coachLabel, String seatLabel) {}

    private final Map<DepartureId, List<Claim>> claimsByDeparture = new HashMap<>();
    private final Map<BookingId, Long> expiryTimes = new HashMap<>();
    private final Counters counters;

    SeatLedger(Counters counters) {
        this.counters = counters;
    }

    void recordReceipt(
            Command.BookingCommand command,
            Receipt receipt,
            Function<DepartureId, DepartureDefinition> definitions,
            long logTime) {
        BookingId id = command.getBookingId();
        Set<Integer> removedLineNumbers = switch (command) {
            case Command.Release _ -> Command.ALL_LINES;
            case Command.Cancel cancel -> cancel.lineNumbers();
            case Command.Exchange exchange -> exchange.lineNumbers();
            case Command.Reaccommodate move -> move.lineNumbers();
            case Command.Amend amend -> amend.lineNumbers();
            case Command.ExchangeForHold exchange -> exchange.lineNumbers();
            default -> Set.of();
        };
        if (!removedLineNumbers.isEmpty()) {
            claimsByDeparture
                    .values()
                    .forEach(claims -> claims.removeIf(
                            claim -> claim.bookingId.equals(id) && removedLineNumbers.contains(claim.lineNumber)));
        }
        if (command instanceof Command.CancelSeats cancel) {
            cancel.seats().forEach(seat -> removeSeat(id, seat));
        } else if (command instanceof Command.ExchangeForHold exchange) {
            transferClaims(exchange.hold().id(), id, logTime);
        }
        expiryTimes.put(id, receipt.status() == BookingStatus.PURCHASED ? Long.MAX_VALUE : receipt.expiryTime());
        receipt.addedLines().forEach(line -> addClaim(id, line, definitions.apply(line.departure()), logTime));
    }

    /** Returns the departures on which a booking has seats. */
    Set<DepartureId> listDepartures(BookingId id) {
        Set<DepartureId> departures = new HashSet<>(claimsByDeparture.keySet());
        departures.removeIf(departure -> claimsByDeparture.getOrDefault(departure, List.of()).stream()
                .noneMatch(claim -> claim.bookingId.equals(id)));
        return departures;
    }

    private List<Claim> listClaims(BookingId id) {
        return claimsByDeparture.values().stream()
                .flatMap(List::stream)
                .filter(claim -> claim.bookingId.equals(id))
                .sorted(Comparator.comparingInt(Claim::lineNumber))
                .toList();
    }

    private void removeSeat(BookingId id, LineSeat seat) {
        SeatName name = new SeatName(seat.coach(), seat.seat());
        Claim claim = listClaims(id).stream()
                .filter(other -> other.lineNumber == seat.lineNumber() && other.seats.contains(name))
                .findFirst()
                .orElseThrow(() -> Invariant.BOOKING_MATCHES_RECEIPTS.createViolation(
                        "booking=%s did not have the cancelled %s", id, seat));
        List<SeatName> keptSeats =
                claim.seats.stream().filter(other -> !other.equals(name)).toList();
        for (List<Claim> claims : claimsByDeparture.values()) {
            if (claims.remove(claim) && !keptSeats.isEmpty()) {
                claims.add(new Claim(id, claim.lineNumber, claim.fromCode, claim.toCode, keptSeats));
            }
        }
    }

    private void transferClaims(BookingId holdId, BookingId id, long logTime) {
        long expiryTime = expiryTimes.getOrDefault(holdId, 0L);
        if (expiryTime <= logTime || expiryTime == Long.MAX_VALUE) {
            throw Invariant.APPLIED_ONCE.createViolation(
                    "booking=%s took the lines of %s, which is no live hold", id, holdId);
        }
        for (Claim claim : listClaims(holdId)) {
            BitSet usedNumbers = new BitSet();
            listClaims(id).forEach(other -> usedNumbers.set(other.lineNumber));
            Claim moved = new Claim(id, usedNumbers.nextClearBit(0), claim.fromCode, claim.toCode, claim.seats);
            claimsByDeparture.values().forEach(claims -> Collections.replaceAll(claims, claim, moved));
        }
        expiryTimes.remove(holdId);
    }

    void recordReseating(Command.ReseatDeparture command, long logTime) {
        DepartureDefinition definition = command.definition();
        List<Claim> claims = getLiveClaims(definition.id(), logTime);
        Map<SeatAssignment, Claim> oldClaims = new LinkedHashMap<>();
        for (SeatAssignment assignment : command.assignments()) {
            oldClaims.put(
                    assignment,
                    claims.stream()
                            .filter(claim -> claim.bookingId.equals(assignment.id())
                                    && claim.lineNumber == assignment.lineNumber()
                                    && claim.seats.size() == assignment.seats().size())
                            .findFirst()
                            .orElseThrow(() -> Invariant.BOOKING_MATCHES_RECEIPTS.createViolation(
                                    "%s names no line on departure=%s", assignment, definition.id())));
        }
        claims.removeAll(oldClaims.values());
        oldClaims.forEach((assignment, old) -> addClaim(
                old.bookingId,
                new BookedLine(
                        old.lineNumber,
                        definition.id(),
                        definition.findStop(old.fromCode, 0),
                        definition.findStop(old.toCode, 0),
                        assignment.seats(),
                        definition.computeHash()),
                definition,
                logTime));
        checkDefinition(definition, logTime);
    }

    void removeDeparture(DepartureId departure) {
        claimsByDeparture.remove(departure);
    }

    /** Checks that an accepted definition has the seats of all live bookings. */
    void checkDefinition(DepartureDefinition definition, long logTime) {
        for (Claim claim : getLiveClaims(definition.id(), logTime)) {
            if (claim.seats.stream().anyMatch(seat -> definition.findSeat(seat.coachLabel, seat.seatLabel) == null)) {
                throw Invariant.BOOKING_MATCHES_RECEIPTS.createViolation(
                        "the new definition of departure=%s drops a seat of %s", definition.id(), claim);
            }
        }
    }

    private void addClaim(BookingId id, BookedLine line, DepartureDefinition definition, long logTime) {
        Claim claim = new Claim(
                id,
                line.lineNumber(),
                definition.stops().get(line.fromStop()).code(),
                definition.stops().get(line.toStop()).code(),
                line.seats().stream().map(seat -> getSeatName(definition, seat)).toList());
        List<Claim> claims = getLiveClaims(line.departure(), logTime);
        for (Claim other : claims) {
            if (!Collections.disjoint(other.seats, claim.seats)
                    && definition.findStop(other.fromCode, 0) < line.toStop()
                    && line.fromStop() < definition.findStop(other.toCode, 0)) {
                throw Invariant.NO_SEAT_SOLD_TWICE.createViolation(
                        "%s overlaps %s on departure=%s", claim, other, line.departure());
            }
        }
        claims.add(claim);
        counters.add(Counter.SEATS_SOLD, line.seats().size());
    }

    private List<Claim> getLiveClaims(DepartureId departure, long logTime) {
        List<Claim> claims = claimsByDeparture.computeIfAbsent(departure, _ -> new ArrayList<>());
        claims.removeIf(claim -> expiryTimes.getOrDefault(claim.bookingId(), 0L) <= logTime);
        return claims;
    }

    private static SeatName getSeatName(DepartureDefinition definition, Seat seat) {
        Coach coach = definition.coaches().get(seat.coachIndex());
        return new SeatName(coach.label(), coach.seatLabels().get(seat.seatIndex()));
    }
}
