package io.cinnabar.verification.simulation.check;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Receipt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Who has which seat, derived from receipts alone, so that it shares no logic with the inventory. */
final class SeatLedger {
    private record Claim(BookingId bookingId, BookedLine line) {}

    private final Map<DepartureId, List<Claim>> claimsByDeparture = new HashMap<>();
    private final Map<BookingId, Long> expiryTimes = new HashMap<>();
    private final Counters counters;

    SeatLedger(Counters counters) {
        this.counters = counters;
    }

    /** Records an accepted command. Simulated clients cancel and exchange only whole bookings. */
    void recordCommand(Command<?> command, Object value, long logTime) {
        if (command instanceof Command.RetireDeparture(DepartureId departure, int _)) {
            claimsByDeparture.remove(departure);
        } else if (value instanceof Receipt receipt) {
            BookingId id = receipt.reference().id();
            boolean isLive = receipt.status() == BookingStatus.HELD || receipt.status() == BookingStatus.PURCHASED;
            if (expiryTimes.containsKey(id) && expiryTimes.get(id) <= logTime) {
                throw Invariant.NO_SEAT_SOLD_TWICE.createViolation(
                        "command=%s changed a booking that had ended by logTime=%d", command, logTime);
            }
            if (!isLive || command instanceof Command.Exchange) {
                claimsByDeparture
                        .values()
                        .forEach(claims ->
                                claims.removeIf(claim -> claim.bookingId().equals(id)));
            }
            expiryTimes.put(id, receipt.status() == BookingStatus.PURCHASED ? Long.MAX_VALUE : receipt.expiryTime());
            receipt.addedLines().forEach(line -> addClaim(new Claim(id, line), logTime));
        }
    }

    private void addClaim(Claim claim, long logTime) {
        BookedLine line = claim.line();
        List<Claim> claims = claimsByDeparture.computeIfAbsent(line.departure(), _ -> new ArrayList<>());
        claims.removeIf(other -> expiryTimes.getOrDefault(other.bookingId(), 0L) <= logTime);
        for (Claim other : claims) {
            if (other.line().fromStop() < line.toStop()
                    && line.fromStop() < other.line().toStop()
                    && !Collections.disjoint(other.line().seats(), line.seats())) {
                throw Invariant.NO_SEAT_SOLD_TWICE.createViolation("%s overlaps %s", claim, other);
            }
        }
        claims.add(claim);
        counters.add(Counter.SEATS_SOLD, line.seats().size());
    }
}
