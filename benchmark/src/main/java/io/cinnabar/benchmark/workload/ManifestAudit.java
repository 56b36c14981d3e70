package io.cinnabar.benchmark.workload;

import io.cinnabar.benchmark.workload.BookingLedger.State;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Seat;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Compares every manifest with the ledgers, after the sellers have stopped and their holds have expired. Several
 * threads may check different departures at once.
 */
public final class ManifestAudit {
    private final Workload workload;

    /** For each seller and slot, the mask of the lines that were found in a manifest. */
    private final List<AtomicIntegerArray> foundLineMasks;

    public ManifestAudit(Workload workload) {
        this.workload = workload;
        foundLineMasks = workload.getLedgers().stream()
                .map(ledger -> new AtomicIntegerArray(ledger.getSlotCount()))
                .toList();
    }

    /** Checks the complete manifest of the element of {@link Workload#getDepartures} at index {@code departure}. */
    public void checkManifest(int departure, List<Booking> bookings) {
        DepartureLayout layout = workload.getCatalog().getLayout(departure);
        int stopCount = workload.getDepartures().get(departure).stops().size();
        BitSet soldLegs = new BitSet(layout.seatPlan().getSeatCount() * stopCount);
        for (Booking booking : bookings) {
            matchWithLedger(departure, booking);
            for (BookedLine line : booking.lines()) {
                for (Seat seat : line.seats()) {
                    int seatCode = PackedLine.toSeatCode(seat.coachIndex(), seat.seatIndex());
                    int firstBit = layout.seatPlan().getPosition(seatCode) * stopCount;
                    if (!soldLegs.get(firstBit + line.fromStop(), firstBit + line.toStop())
                            .isEmpty()) {
                        addViolation(
                                booking.reference().id(),
                                "has %s of %s, which is sold twice".formatted(seat, layout.id()));
                    }
                    soldLegs.set(firstBit + line.fromStop(), firstBit + line.toStop());
                }
            }
        }
    }

    /** Checks that no acknowledged booking is missing, and returns how many there are. Call it last. */
    public long checkCompleteness() {
        long purchasedCount = 0;
        for (int sellerIndex = 0; sellerIndex < foundLineMasks.size(); sellerIndex++) {
            BookingLedger ledger = workload.getLedger(sellerIndex);
            for (int slot = 0; slot < ledger.getSlotCount(); slot++) {
                long header = ledger.getHeader(slot);
                boolean isPurchased = BookingLedger.getState(header) == State.PURCHASED;
                int foundLineCount =
                        Integer.bitCount(foundLineMasks.get(sellerIndex).get(slot));
                int lineCount = BookingLedger.getLineCount(header);
                // An uncertain booking may be absent, but not in part.
                if (foundLineCount != lineCount && (isPurchased || foundLineCount > 0)) {
                    addViolation(
                            workload.getBookingId(sellerIndex, slot, header),
                            "is in %d of its %d manifests".formatted(foundLineCount, lineCount));
                }
                purchasedCount += isPurchased ? 1 : 0;
            }
        }
        return purchasedCount;
    }

    private void matchWithLedger(int departure, Booking booking) {
        BookingId id = booking.reference().id();
        BookingKey key = BookingKey.fromId(id, workload.getSettings().seed());
        if (booking.status() != BookingStatus.PURCHASED || !mayBePurchased(key, id)) {
            addViolation(id, "is %s, but should not exist".formatted(booking.status()));
            return;
        }
        BookingLedger ledger = workload.getLedger(key.sellerIndex());
        long header = ledger.getHeader(key.slot());
        for (int lineIndex = 0; lineIndex < BookingLedger.getLineCount(header); lineIndex++) {
            if (ledger.getDeparture(key.slot(), lineIndex) == departure
                    && hasOnlyLine(booking, departure, ledger.getLine(key.slot(), lineIndex), header)) {
                foundLineMasks.get(key.sellerIndex()).accumulateAndGet(key.slot(), 1 << lineIndex, (a, b) -> a | b);
                return;
            }
        }
        addViolation(id, "has lines=%s, which were not acknowledged".formatted(booking.lines()));
    }

    private boolean mayBePurchased(BookingKey key, BookingId id) {
        if (key.sellerIndex() >= foundLineMasks.size()
                || key.slot() >= workload.getLedger(key.sellerIndex()).getSlotCount()) {
            return false;
        }
        long header = workload.getLedger(key.sellerIndex()).getHeader(key.slot());
        State state = BookingLedger.getState(header);
        return (state == State.PURCHASED || state == State.UNCERTAIN)
                && id.equals(workload.getBookingId(key.sellerIndex(), key.slot(), header));
    }

    private boolean hasOnlyLine(Booking booking, int departure, long expected, long header) {
        if (booking.lines().size() != 1) {
            return false;
        }
        DepartureLayout layout = workload.getCatalog().getLayout(departure);
        BookedLine line = booking.lines().getFirst();
        List<Seat> expectedSeats = PackedLine.getSeats(expected, BookingLedger.getPartySize(header));
        return line.fromStop() == layout.getFromStop(expected)
                && line.toStop() == layout.getToStop(expected)
                && line.seats().size() == expectedSeats.size()
                && line.seats().containsAll(expectedSeats);
    }

    private void addViolation(BookingId id, String message) {
        workload.getViolations().add("booking=%s %s".formatted(id, message));
    }
}
