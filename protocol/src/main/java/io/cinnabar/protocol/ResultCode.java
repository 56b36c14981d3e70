package io.cinnabar.protocol;

/** The first byte of every result. Any code but {@link #EXECUTED} means that this attempt changed nothing. */
public enum ResultCode {
    /** The state machine's result follows. A recognised retry gets the result of the first attempt. */
    EXECUTED,

    /** The log time is past the deadline, and no result of an earlier attempt is stored any longer. */
    DEADLINE_EXCEEDED,

    /** The deadline is more than {@link #MAX_DEADLINE_MILLIS} after the log time. */
    DEADLINE_TOO_FAR,

    /** The home segment has a stored result for the same request id and a different payload. */
    REQUEST_ID_REUSED,

    /** The home segment's partition cannot store another result until earlier deadlines pass. */
    RESULT_STORE_FULL,

    /**
     * No result is stored, and the request id or the id that the command creates is {@link TimedIds#isOutsideWindow outside
     * its window}. An earlier attempt may have taken effect.
     */
    ID_EXPIRED;

    public static final long MAX_DEADLINE_MILLIS = 15 * 60 * 1000;

    private static final ResultCode[] VALUES = values();

    public static ResultCode read(ByteReader reader) {
        return reader.readEnum(VALUES);
    }
}
