package io.cinnabar.inventory;

import io.cinnabar.engine.deduplication.StoredResult;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.Command;
import java.time.Duration;
import java.util.Arrays;

/**
 * How long the result under a caller's key is kept. The time halves for each {@code halvingBytes} of a partition's
 * results, so the memory grows only with the logarithm of the rate. Results that nothing else guards shrink last.
 *
 * <p>These constants decide the stored bytes, so a change needs a new format version.
 */
enum KeyRetention {
    /** The booking id, version or status rejects a late retry. Before format version 4, every result. */
    GUARDED(30, 256 * 1024),

    /** A late retry could be accepted. There may be as many of these as of sales. */
    REJECTED(30, 512 * 1024),

    /** A late retry would set a value again. */
    REPEATABLE(30, 1024 * 1024),

    /** A late retry would delete lines or details that were added since, so the result should outlive its booking. */
    DESTRUCTIVE(400, 1024 * 1024);

    /** Outlasts the departure of any request. */
    private static final long CONVERTED_MILLIS = Duration.ofDays(3650).toMillis();

    /** The start of an accepted keyed result. That of a command on a departure has one more byte. */
    private static final byte[] ACCEPTED_PREFIX =
            new ByteWriter().writeString("").writeBoolean(true).finish();

    private final long maxMillis;
    private final int halvingBytes;

    KeyRetention(int maxDays, int halvingBytes) {
        this.maxMillis = Duration.ofDays(maxDays).toMillis();
        this.halvingBytes = halvingBytes;
    }

    static KeyRetention select(Request command, boolean isAccepted) {
        return command.getInnerHandler().selectRetention(command, isAccepted);
    }

    static KeyRetention selectForUpdate(Request update, boolean isAccepted, KeyRetention withoutVersion) {
        if (!isAccepted) {
            return REJECTED;
        }
        return update.expectedVersion == Command.ANY_VERSION ? withoutVersion : GUARDED;
    }

    /**
     * Before format version 5 a request left no used id, so its result must stand in for one. A result does not name its
     * command: only its shape, or a retention that is {@link #DESTRUCTIVE}, shows that nothing else guards it.
     */
    static long convertRetentionEnd(StoredResult stored, long logTime) {
        byte[] result = stored.result();
        boolean isUnguarded = stored.retentionEnd() > logTime + GUARDED.maxMillis
                || (result.length == ACCEPTED_PREFIX.length + 1
                        && Arrays.mismatch(result, ACCEPTED_PREFIX) == ACCEPTED_PREFIX.length);
        return isUnguarded ? logTime + CONVERTED_MILLIS : stored.retentionEnd();
    }

    /** Returns whether an accepted command with this retention would be accepted again. */
    boolean isUnguarded() {
        return this == REPEATABLE || this == DESTRUCTIVE;
    }

    long computeMillis(int longLivedBytes) {
        return maxMillis >> Math.min(longLivedBytes / halvingBytes, Long.SIZE - 1);
    }
}
