package io.cinnabar.verification.simulation.check;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineSeat;
import io.cinnabar.protocol.inventory.LineTerms;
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
    private record Claim(
            BookingId bookingId,
            int lineNumber,
            String fromCode,
            String toCode,
            List<SeatName> seats,
            LineTerms terms) {}

    private record SeatName(String coachLabel, String seatLabel) {
        /** Stands for a ticket without a seat. */
        static final SeatName NONE = new SeatName("", "");
    }

    private final Map<DepartureId, List<Claim>> claimsByDeparture = new HashMap<>();
    private final Map<BookingId, Long> expiryTimes = new HashMap<>();
    private final Map<DepartureId, Map<String, Integer>> quotaLimits = new HashMap<>();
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
        for (BookedLine line : receipt.addedLines()) {
            addClaim(id, line, definitions.apply(line.departure()), logTime);
            checkQuota(line, definitions.apply(line.departure()), logTime);
        }
    }

    void recordQuotas(Command.SetQuotas command) {
        command.change()
                .quotas()
                .forEach(quota -> quotaLimits
                        .computeIfAbsent(command.departure(), _ -> new HashMap<>())
                        .put(quota.name(), quota.limit()));
    }

    private void checkQuota(BookedLine line, DepartureDefinition definition, long logTime) {
        String quota = line.terms().quota();
        for (int leg = line.fromStop(); quota != null && leg < line.toStop(); leg++) {
            int usedCount = 0;
            for (Claim claim : getLiveClaims(line.departure(), logTime)) {
                boolean isCounted = quota.equals(claim.terms.quota())
                        && definition.findStop(claim.fromCode, 0) <= leg
                        && leg < definition.findStop(claim.toCode, 0);
                usedCount += isCounted ? claim.seats.size() : 0;
            }
            if (usedCount > quotaLimits.getOrDefault(line.departure(), Map.of()).getOrDefault(quota, 0)) {
                throw Invariant.NO_SEAT_SOLD_TWICE.createViolation(
                        "line=%s takes its quota to usedCount=%d on leg=%d, above its limit", line, usedCount, leg);
            }
        }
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
        List<SeatName> keptSeats = new ArrayList<>(claim.seats);
        keptSeats.remove(name);
        for (List<Claim> claims : claimsByDeparture.values()) {
            if (claims.remove(claim) && !keptSeats.isEmpty()) {
                claims.add(new Claim(id, claim.lineNumber, claim.fromCode, claim.toCode, keptSeats, claim.terms));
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
            Claim moved =
                    new Claim(id, usedNumbers.nextClearBit(0), claim.fromCode, claim.toCode, claim.seats, claim.terms);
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
                        definition.computeHash(),
                        old.terms),
                definition,
                logTime));
        checkDefinition(definition, logTime);
    }

    void removeDeparture(DepartureId departure) {
        claimsByDeparture.remove(departure);
        quotaLimits.remove(departure);
    }

    /** Checks that an accepted definition has the seats of all live bookings. */
    void checkDefinition(DepartureDefinition definition, long logTime) {
        for (Claim claim : getLiveClaims(definition.id(), logTime)) {
            if (claim.seats.stream()
                    .anyMatch(seat -> !seat.equals(SeatName.NONE)
                            && definition.findSeat(seat.coachLabel, seat.seatLabel) == null)) {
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
                line.seats().isEmpty()
                        ? Collections.nCopies(line.countTickets(), SeatName.NONE)
                        : line.seats().stream()
                                .map(seat -> getSeatName(definition, seat))
                                .toList(),
                line.terms());
        List<Claim> claims = getLiveClaims(line.departure(), logTime);
        List<SeatName> compartmentSeats = line.seats().stream()
                .flatMap(seat -> {
                    Coach coach = definition.coaches().get(seat.coachIndex());
                    return coach.findCompartment(coach.seatLabels().get(seat.seatIndex())).stream()
                            .map(label -> new SeatName(coach.label(), label));
                })
                .toList();
        for (Claim other : claims) {
            boolean excludesOther = other.terms.gender() != claim.terms.gender();
            if (!line.seats().isEmpty()
                    && (!Collections.disjoint(other.seats, claim.seats)
                            || (excludesOther && !Collections.disjoint(other.seats, compartmentSeats)))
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
