package io.cinnabar.benchmark.workload;

import java.util.Arrays;

/** The ledger slots of one seller's purchased bookings, by home departure. Not thread-safe. */
final class CancellableBookings {
    static final int NO_SLOT = -1;

    private static final int MIN_CAPACITY = 16;

    private final int[][] slotsByDeparture;
    private final int[] slotCounts;

    CancellableBookings(int departureCount) {
        slotsByDeparture = new int[departureCount][];
        Arrays.fill(slotsByDeparture, new int[0]);
        slotCounts = new int[departureCount];
    }

    void addSlot(int departure, int slot) {
        int index = slotCounts[departure]++;
        if (index == slotsByDeparture[departure].length) {
            slotsByDeparture[departure] = Arrays.copyOf(slotsByDeparture[departure], Math.max(MIN_CAPACITY, 2 * index));
        }
        slotsByDeparture[departure][index] = slot;
    }

    /** Returns the booking that {@link #removeSlot} would. */
    int peekSlot(int departure, int fraction) {
        int count = slotCounts[departure];
        return count == 0 ? NO_SLOT : slotsByDeparture[departure][RankedDraws.selectIndex(fraction, count)];
    }

    /** Loads the end of the departure's list, and returns a value that depends on it. */
    int loadLastSlot(int departure) {
        return peekSlot(departure, -1);
    }

    /** Removes and returns the departure's booking at {@code fraction}, or {@link #NO_SLOT} if it has none. */
    int removeSlot(int departure, int fraction) {
        int count = slotCounts[departure];
        if (count == 0) {
            return NO_SLOT;
        }
        int[] slots = slotsByDeparture[departure];
        int index = RankedDraws.selectIndex(fraction, count);
        int slot = slots[index];
        slots[index] = slots[count - 1];
        slotCounts[departure] = count - 1;
        return slot;
    }
}
