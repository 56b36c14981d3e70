package io.cinnabar.engine;

import io.cinnabar.protocol.MalformedMessageException;

/**
 * The version of the state's format. Each COMMANDS and SWEEP entry names the one that it writes, so an old log replays
 * to the same bytes as ever, and all replicas convert a segment at the same entry. It never decreases along a log.
 */
public final class FormatVersion {
    /** Tables store their slots. */
    public static final int FIRST = 1;

    /** Tables store no slots. Replies are those of {@link #FIRST}. */
    public static final int SECOND = 2;

    /** The rules of release 0.2.0, which remember the bookings that ended or moved. */
    public static final int THIRD = 3;

    public static final int CURRENT = THIRD;

    private static final int VALUE_BITS = 16;

    private FormatVersion() {}

    /** Returns the i32 field of an entry's payload with a u16 value, and above it the version minus 1. */
    static int pack(int value) {
        return (CURRENT - FIRST) << VALUE_BITS | value;
    }

    static int unpackValue(int field) {
        return field & ((1 << VALUE_BITS) - 1);
    }

    static int unpackVersion(int field) {
        int version = FIRST + (field >>> VALUE_BITS);
        if (version > CURRENT) {
            throw new MalformedMessageException(
                    "an entry has formatVersion=%d, but this release reads up to %d".formatted(version, CURRENT));
        }
        return version;
    }
}
