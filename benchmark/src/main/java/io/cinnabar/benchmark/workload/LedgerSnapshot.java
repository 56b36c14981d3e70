package io.cinnabar.benchmark.workload;

import io.cinnabar.benchmark.workload.BookingLedger.State;
import java.util.Arrays;
import java.util.List;

/** Which bookings were purchased at about one time. It can be taken while the sellers run. */
public final class LedgerSnapshot {
    private static final int NOT_PURCHASED = -1;

    /** For each seller and slot, the generation of the purchased booking in it. */
    private final List<int[]> generations;

    public LedgerSnapshot(Workload workload) {
        generations = workload.getLedgers().stream()
                .map(LedgerSnapshot::readGenerations)
                .toList();
    }

    public long countBookings() {
        return generations.stream()
                .flatMapToInt(Arrays::stream)
                .filter(generation -> generation != NOT_PURCHASED)
                .count();
    }

    /** Returns the number of bookings that are in only one of this snapshot and an {@code earlier} one. */
    public long countChangesSince(LedgerSnapshot earlier) {
        long changeCount = 0;
        for (int sellerIndex = 0; sellerIndex < generations.size(); sellerIndex++) {
            int[] before = earlier.generations.get(sellerIndex);
            int[] after = generations.get(sellerIndex);
            for (int slot = 0; slot < after.length; slot++) {
                int previous = slot < before.length ? before[slot] : NOT_PURCHASED;
                if (previous != after[slot]) {
                    changeCount += (previous == NOT_PURCHASED ? 0 : 1) + (after[slot] == NOT_PURCHASED ? 0 : 1);
                }
            }
        }
        return changeCount;
    }

    private static int[] readGenerations(BookingLedger ledger) {
        int[] result = new int[ledger.getSlotCount()];
        Arrays.setAll(result, slot -> {
            long header = ledger.getHeader(slot);
            return BookingLedger.getState(header) == State.PURCHASED
                    ? BookingLedger.getGeneration(header)
                    : NOT_PURCHASED;
        });
        return result;
    }
}
