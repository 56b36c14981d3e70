package io.cinnabar.benchmark.workload;

import io.cinnabar.benchmark.workload.BookingLedger.State;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The bookings and command counts at about one time. It can be taken while the sellers run. */
public final class LedgerSnapshot {
    /** The serialized size of a line: the booking's id, its version, the stops and up to four seats. */
    static final int LINE_BYTES = 32;

    private final Workload workload;

    /** For each seller, the header of each slot. */
    private final List<long[]> headers;

    private final long[] commandCountsByDeparture;

    public LedgerSnapshot(Workload workload) {
        this.workload = workload;
        headers =
                workload.getLedgers().stream().map(LedgerSnapshot::readHeaders).toList();
        commandCountsByDeparture = workload.countCommandsByDeparture();
    }

    /** Returns the number of purchased bookings. */
    public long countBookings() {
        return headers.stream()
                .flatMapToLong(Arrays::stream)
                .filter(header -> BookingLedger.getState(header) == State.PURCHASED)
                .count();
    }

    /**
     * Returns the size of the live bookings that were created or changed since this snapshot, with one copy of their
     * details, and of the seat matrices that changed. It does not depend on the format of the measured system.
     */
    public long measureChangedBytes() {
        BitSet changedDepartures = new BitSet();
        long byteCount = 0;
        for (int sellerIndex = 0; sellerIndex < headers.size(); sellerIndex++) {
            byteCount += measureChangedBookings(sellerIndex, changedDepartures);
        }
        long[] commandCounts = workload.countCommandsByDeparture();
        for (int departure = 0; departure < commandCounts.length; departure++) {
            if (changedDepartures.get(departure) || commandCounts[departure] != commandCountsByDeparture[departure]) {
                DepartureLayout layout = workload.getCatalog().getLayout(departure);
                long legCount = layout.boundaryStops().length - 1L;
                byteCount += Math.ceilDiv(legCount * layout.seatPlan().getSeatCount(), Byte.SIZE);
            }
        }
        return byteCount;
    }

    private long measureChangedBookings(int sellerIndex, BitSet changedDepartures) {
        BookingLedger ledger = workload.getLedger(sellerIndex);
        long[] earlierHeaders = headers.get(sellerIndex);
        long byteCount = 0;
        for (int slot = 0, slotCount = ledger.getSlotCount(); slot < slotCount; slot++) {
            long header = ledger.getHeader(slot);
            State state = BookingLedger.getState(header);
            boolean isLive = state == State.PENDING || state == State.PURCHASED;
            if (!isLive || (slot < earlierHeaders.length && earlierHeaders[slot] == header)) {
                continue;
            }
            for (int lineIndex = 0; lineIndex < BookingLedger.getLineCount(header); lineIndex++) {
                changedDepartures.set(ledger.getDeparture(slot, lineIndex));
                byteCount += LINE_BYTES;
            }
            if (state == State.PURCHASED) {
                byteCount += workload.getSettings().getDetailsLength(BookingLedger.getPartySize(header));
            }
        }
        return byteCount;
    }

    private static long[] readHeaders(BookingLedger ledger) {
        long[] result = new long[ledger.getSlotCount()];
        Arrays.setAll(result, ledger::getHeader);
        return result;
    }
}
