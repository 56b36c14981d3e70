package io.cinnabar.engine;

import io.cinnabar.protocol.MalformedMessageException;

/**
 * The version of the state's format and rules. Each COMMANDS and SWEEP entry names the one that it follows, so an old log
 * replays with the same replies. It never decreases along a log. Every replica converts an older state just before the
 * first entry of {@link #THIRD} or later. Later versions need no conversion.
 */
public final class FormatVersion {
    /** Release 0.1.0. Its stored bytes are read only by the migration. */
    public static final int FIRST = 1;

    /** Releases 0.1.1 and 0.1.2, whose stored bytes differ from those of {@link #FIRST}, but not their replies. */
    public static final int SECOND = 2;

    /** Commit 8a3e90a: the state is images and details, and remembers the bookings that ended or moved. */
    public static final int THIRD = 3;

    /** Commit e23d75b8. Like each later version, it opens the state of {@link #THIRD} as it is, and has other rules. */
    public static final int FOURTH = 4;

    /** Commit 18c5dd31. */
    public static final int FIFTH = 5;

    /** Release 0.2.0. */
    public static final int SIXTH = 6;

    public static final int CURRENT = SIXTH;

    private static final int VALUE_BITS = 16;

    private FormatVersion() {}

    /** Returns whether only the migration can execute an entry of {@code version}. */
    public static boolean needsConversion(int version) {
        return version < THIRD;
    }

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
