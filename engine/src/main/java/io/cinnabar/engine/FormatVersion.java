package io.cinnabar.engine;

import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.SoftwareVersion;

/**
 * The version of the state's format and rules. Each COMMANDS and SWEEP entry names the one that it follows, so an old log
 * replays with the same replies. It never decreases along a log. The migration converts an older state just before the
 * first entry of {@link #V3} or later. Later versions need no conversion.
 */
public final class FormatVersion {
    /** Release 0.1.0. Its stored bytes are read only by the migration. */
    public static final int V1 = 1;

    /** Releases 0.1.1 and 0.1.2, whose stored bytes differ from those of {@link #V1}, but not their replies. */
    public static final int V2 = 2;

    /** The state is images and details, and remembers the bookings that ended or moved. */
    public static final int V3 = 3;

    /** Like each later version, it opens the state of {@link #V3} as it is, and has other rules. */
    public static final int V4 = 4;

    public static final int V5 = 5;

    /** Release 0.2.0. */
    public static final int V6 = 6;

    /** Release 0.3.0. */
    public static final int V7 = 7;

    /** Release 0.4.0. */
    public static final int V8 = 8;

    /** The last version of this release. A replica writes that of its cluster, which is lower during an upgrade. */
    public static final int CURRENT = SoftwareVersion.FORMAT_VERSIONS.max();

    private static final int VALUE_BITS = 16;

    private FormatVersion() {}

    /** Returns whether only the migration can execute an entry of {@code version}. */
    public static boolean needsConversion(int version) {
        return version < V3;
    }

    /** Returns the i32 field of an entry's payload with a u16 value, and above it the version minus 1. */
    static int pack(int version, int value) {
        return (version - V1) << VALUE_BITS | value;
    }

    static int unpackValue(int field) {
        return field & ((1 << VALUE_BITS) - 1);
    }

    static int unpackVersion(int field) {
        int version = V1 + (field >>> VALUE_BITS);
        if (version > CURRENT) {
            throw new MalformedMessageException(
                    "an entry has formatVersion=%d, but this release reads up to %d".formatted(version, CURRENT));
        }
        return version;
    }
}
