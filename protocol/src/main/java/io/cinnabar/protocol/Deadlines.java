package io.cinnabar.protocol;

/**
 * The deadline field of a command's {@link Envelope}. A negative field is a plain deadline.
 *
 * <pre>
 * bits  0..47  the last log time at which the command may execute
 * bits 48..61  the seconds for which its result is kept after that
 * bit  62      whether the command must only look up a result
 * </pre>
 *
 * A repeat has a later deadline than the first call, so a result that a caller may ask for must outlive its own deadline.
 */
public final class Deadlines {
    /** A command with more gets {@link ResultCode#DEADLINE_TOO_FAR}. */
    public static final long MAX_EXTRA_RETENTION_MILLIS = 2 * ResultCode.MAX_DEADLINE_MILLIS;

    private static final int DEADLINE_BITS = 48;
    private static final long LOOKUP_FLAG = 1L << 62;
    private static final long MILLIS_PER_SECOND = 1000;

    private Deadlines() {}

    /** Returns the field for a {@code deadline} that is not negative. Rounds {@code extraRetentionMillis} up. */
    public static long pack(long deadline, long extraRetentionMillis) {
        long seconds = (extraRetentionMillis + MILLIS_PER_SECOND - 1) / MILLIS_PER_SECOND;
        return (seconds << DEADLINE_BITS) | deadline;
    }

    public static long getDeadline(long field) {
        return field < 0 ? field : field & ((1L << DEADLINE_BITS) - 1);
    }

    public static long getExtraRetentionMillis(long field) {
        return field < 0 ? 0 : ((field & ~LOOKUP_FLAG) >>> DEADLINE_BITS) * MILLIS_PER_SECOND;
    }

    /** Returns the log time until which the result is kept at least. */
    public static long getRetentionEnd(long field) {
        return getDeadline(field) + getExtraRetentionMillis(field);
    }

    /** Returns the field of a command that takes no effect, but extends the retention of a result that it finds. */
    public static long toLookup(long field) {
        return field < 0 ? Envelope.LOOKUP_ONLY : field | LOOKUP_FLAG;
    }

    public static boolean isLookup(long field) {
        return field < 0 ? field == Envelope.LOOKUP_ONLY : (field & LOOKUP_FLAG) != 0;
    }
}
