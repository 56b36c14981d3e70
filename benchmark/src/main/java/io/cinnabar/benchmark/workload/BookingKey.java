package io.cinnabar.benchmark.workload;

import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.BookingId;

/**
 * Locates a booking in the ledgers. Its id and details derive from the key, so neither is stored. The id's low half looks
 * random, as a real client's would, and still leads back to the key.
 */
record BookingKey(int sellerIndex, int slot, int generation) {
    static final int MAX_SELLER_COUNT = 1 << Byte.SIZE;

    private static final int SLOT_BITS = 28;
    private static final int FIELD_MASK = (1 << SLOT_BITS) - 1;
    private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

    private static final long INVERSE_GAMMA = 0xF1DE83E19937733DL;

    static BookingKey fromId(BookingId id, long seed) {
        long packed = foldHalves(foldHalves(id.low()) * INVERSE_GAMMA) * INVERSE_GAMMA - seed * GOLDEN_GAMMA;
        return new BookingKey(
                (int) (packed >>> (2 * SLOT_BITS)),
                (int) packed & FIELD_MASK,
                (int) (packed >>> SLOT_BITS) & FIELD_MASK);
    }

    static byte[] createDetails(BookingId id, int length) {
        byte[] details = new byte[length];
        long state = id.low();
        int offset = 0;
        for (; offset + Long.BYTES <= length; offset += Long.BYTES) {
            state += GOLDEN_GAMMA;
            Bytes.putLong(details, offset, mixBits(state));
        }
        for (long bits = mixBits(state + GOLDEN_GAMMA); offset < length; offset++, bits >>>= Byte.SIZE) {
            details[offset] = (byte) bits;
        }
        return details;
    }

    /** The id is opaque if {@code expirySeconds} is 0. */
    BookingId toId(long seed, long expirySeconds) {
        long packed = ((long) sellerIndex << (2 * SLOT_BITS)) | ((long) generation << SLOT_BITS) | slot;
        long low = foldHalves(foldHalves((packed + seed * GOLDEN_GAMMA) * GOLDEN_GAMMA) * GOLDEN_GAMMA);
        return new BookingId(
                expirySeconds == 0 ? TimedIds.toOpaqueHigh(mixBits(low)) : TimedIds.createHigh(expirySeconds), low);
    }

    /** Is its own inverse. */
    private static long foldHalves(long value) {
        return value ^ (value >>> Integer.SIZE);
    }

    /** The finalizer of SplitMix64. */
    private static long mixBits(long value) {
        long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }
}
