package io.cinnabar.inventory.state;

import io.cinnabar.protocol.inventory.Limits;

/**
 * The stored count of a ring of {@link UsedIds} or {@link RequestRecords}. Below the capacity it is the number of entries. Up to
 * format version 7 a full ring stores the capacity plus the position of its oldest entry, which the next one overwrites. Later a
 * full ring grows instead, and stores the number of entries with a flag.
 */
final class RingCounts {
    private static final int CAPACITY = Limits.MAX_USED_IDS;
    private static final int GROWN_FLAG = 1 << 29;

    private RingCounts() {}

    static int getEntryCount(int storedCount) {
        return (storedCount & GROWN_FLAG) != 0 ? storedCount & ~GROWN_FLAG : Math.min(storedCount, CAPACITY);
    }

    /** Returns the position of the next entry, which overwrites another if it is below {@link #getEntryCount}. */
    static int getNextPosition(int storedCount, Rules rules) {
        return rules.keepsOpaqueIds() ? getEntryCount(storedCount) : storedCount % CAPACITY;
    }

    /** Returns the stored count after an entry was written at {@link #getNextPosition}. */
    static int increment(int storedCount, Rules rules) {
        if (rules.keepsOpaqueIds() && storedCount >= CAPACITY) {
            return GROWN_FLAG | (getEntryCount(storedCount) + 1);
        }
        return storedCount + 1 == 2 * CAPACITY ? CAPACITY : storedCount + 1;
    }
}
