package io.cinnabar.api.http;

import io.cinnabar.protocol.Hashes;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Predicts whether a read is large from the last response for its target. A direct-mapped table remembers the targets, so a
 * collision makes one unknown again. Thread-safe.
 */
final class ReadClassifier {
    /** Exceeds the seat map of an ordinary train. */
    static final int MAX_SMALL_RESPONSE_BYTES = 64 * 1024;

    private static final int SLOT_COUNT = 1 << 16;

    // A slot has the hash of a target, with one of these in its low bits.
    private static final long FIRST_READ_RUNS = 1;
    private static final long SMALL = 2;
    private static final long LARGE = 3;
    private static final long STATE_MASK = 3;

    private final AtomicLongArray slots = new AtomicLongArray(SLOT_COUNT);

    /** Returns a hash of what decides the size of a response: the resource, the page size, and the number of ranges. */
    static long hashTarget(Router.Match match, int bodyLength) {
        long hash = Hashes.hashId(
                match.route().path().hashCode(), match.pathParameters().hashCode());
        hash = Hashes.hashId(
                hash,
                Objects.hash(
                        match.queryParameters().get("limit"),
                        match.queryParameters().get("details")));
        return Hashes.hashId(hash, Integer.highestOneBit(bodyLength));
    }

    /**
     * Returns whether a new read may be large. The first read of an unknown target counts as small, and those that arrive
     * before its response as large, so that a burst on one target cannot occupy the threads of small reads.
     */
    boolean classifyNewRead(long target) {
        long slot = slots.get(getSlotIndex(target));
        if ((slot & ~STATE_MASK) == (target & ~STATE_MASK)) {
            return (slot & STATE_MASK) != SMALL;
        }
        slots.set(getSlotIndex(target), packSlot(target, FIRST_READ_RUNS));
        return false;
    }

    void recordResponse(long target, boolean isLarge) {
        long slot = packSlot(target, isLarge ? LARGE : SMALL);
        if (slots.get(getSlotIndex(target)) != slot) {
            slots.set(getSlotIndex(target), slot);
        }
    }

    private static long packSlot(long target, long state) {
        return (target & ~STATE_MASK) | state;
    }

    private static int getSlotIndex(long target) {
        return (int) (target >>> Integer.SIZE) & (SLOT_COUNT - 1);
    }
}
