package io.cinnabar.verification.faults.history;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Seat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Compares the recorded sales of some departures with their final manifests. */
public final class SalesAudit {
    private record SeatLeg(Seat seat, int legIndex) {}

    private SalesAudit() {}

    /** Every sale is for all departures of {@code manifests}, and none may still be in flight. */
    public static void checkManifests(
            List<Sale> sales, List<List<Booking>> manifests, String source, Findings findings) {
        BiConsumer<Promise, Object> report =
                (promise, subject) -> findings.reportViolation(promise, source + ": " + subject);
        Map<SeatLeg, Sale> acknowledgedSales = new HashMap<>();
        for (Sale sale : sales) {
            if (sale.outcome() == Sale.Outcome.ACKNOWLEDGED) {
                Sale other = acknowledgedSales.put(new SeatLeg(sale.seat(), sale.legIndex()), sale);
                if (other != null) {
                    report.accept(Promise.NO_DOUBLE_SALE, List.of(other, sale));
                }
            }
        }
        manifests.forEach(manifest -> checkManifest(sales, manifest, report));
        if (manifests.stream()
                        .map(manifest -> indexById(manifest).keySet())
                        .distinct()
                        .count()
                > 1) {
            report.accept(Promise.BOOKING_IS_ATOMIC, "the departures of the same sales have different bookings");
        }
    }

    private static void checkManifest(List<Sale> sales, List<Booking> manifest, BiConsumer<Promise, Object> report) {
        Map<SeatLeg, BookingId> owners = new HashMap<>();
        for (Booking booking : manifest) {
            for (SeatLeg seatLeg : listSeatLegs(booking)) {
                if (owners.put(seatLeg, booking.reference().id()) != null) {
                    report.accept(Promise.NO_DOUBLE_SALE, booking);
                }
            }
        }
        Map<BookingId, Booking> unmatchedBookings = indexById(manifest);
        for (Sale sale : sales) {
            Booking booking = unmatchedBookings.remove(sale.id());
            SeatLeg seatLeg = new SeatLeg(sale.seat(), sale.legIndex());
            if (booking == null) {
                if (sale.outcome() == Sale.Outcome.ACKNOWLEDGED) {
                    report.accept(Promise.ACKNOWLEDGED_SALE_EXISTS, sale);
                } else if (sale.outcome() == Sale.Outcome.REJECTED && !owners.containsKey(seatLeg)) {
                    report.accept(Promise.REJECTION_HAS_CAUSE, sale);
                }
            } else if (sale.outcome() == Sale.Outcome.REJECTED || sale.outcome() == Sale.Outcome.NOT_APPLIED) {
                report.accept(Promise.NOT_APPLIED_IS_ABSENT, sale);
            } else if (booking.status() != BookingStatus.PURCHASED
                    || booking.version() != 1
                    || Arrays.hashCode(booking.details()) != sale.detailsHash()
                    || !listSeatLegs(booking).equals(List.of(seatLeg))) {
                report.accept(Promise.ACKNOWLEDGED_SALE_EXISTS, sale + " reads back as " + booking);
            }
        }
        unmatchedBookings
                .values()
                .forEach(booking -> report.accept(Promise.NOT_APPLIED_IS_ABSENT, "no client sent " + booking));
    }

    private static Map<BookingId, Booking> indexById(List<Booking> manifest) {
        Map<BookingId, Booking> bookings = new HashMap<>();
        manifest.forEach(booking -> bookings.put(booking.reference().id(), booking));
        return bookings;
    }

    private static List<SeatLeg> listSeatLegs(Booking booking) {
        List<SeatLeg> seatLegs = new ArrayList<>();
        for (BookedLine line : booking.lines()) {
            for (int legIndex = line.fromStop(); legIndex < line.toStop(); legIndex++) {
                for (Seat seat : line.seats()) {
                    seatLegs.add(new SeatLeg(seat, legIndex));
                }
            }
        }
        return seatLegs;
    }
}
