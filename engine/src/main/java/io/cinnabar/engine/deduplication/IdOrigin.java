package io.cinnabar.engine.deduplication;

/**
 * Who made a request id. It is part of the identity of each record under that id, so a caller that computes a derived id can
 * neither read nor occupy its records. Stored by ordinal, in two bits.
 */
public enum IdOrigin {
    /** Before format version 8. Such a record answers a request of either origin. */
    UNKNOWN,
    /** The caller sent the id, or a key that only its author knows. */
    CHOSEN,
    /** A replica derived the id from the name of the caller's token and a key. */
    DERIVED;

    public static final int BITS_MASK = 3;

    @SuppressWarnings("EnumOrdinal") // The ordinal is the encoding.
    public int getBits() {
        return ordinal();
    }

    /** Returns whether a request of this origin finds a record that was stored with {@code storedBits}. */
    public boolean findsRecord(int storedBits) {
        return storedBits == 0 || storedBits == getBits();
    }
}
