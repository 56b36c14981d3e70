package io.cinnabar.engine;

import io.cinnabar.protocol.MalformedMessageException;

/**
 * The version of the state's format. Each COMMANDS and SWEEP entry names the one that it writes, so an old log replays
 * to the same bytes as ever, and all replicas convert a segment at the same entry. It never decreases along a log.
 */
public final class FormatVersion {
    /** Tables store their slots. */
    public static final int FIRST = 1;

    public static final int CURRENT = 2;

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
