package io.cinnabar.protocol;

/**
 * An immutable command or read of some state machine, as a client sees it.
 *
 * @param <R> the decoded result
 */
public interface Operation<R> {
    /** Returns whether this goes through the log; otherwise it is a read. */
    boolean isCommand();

    /** Returns false for a command that a replica with a full disk accepts, because it cannot add to the state. */
    default boolean canGrowState() {
        return isCommand();
    }

    /** Appends one {@link Envelope}. A read ignores the request id and {@code deadline}, which is in log time. */
    void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline);

    /**
     * Decodes the bytes that follow {@link ResultCode#EXECUTED}. {@code reader} must end with them, because a result
     * may have optional trailing fields.
     */
    R decodeResult(ByteReader reader);
}
