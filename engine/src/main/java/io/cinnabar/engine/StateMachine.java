package io.cinnabar.engine;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;

/**
 * A deterministic application whose whole state is in segments. Each thread has its own instance, so fields may hold
 * scratch space but no state. A request is an {@link Envelope} at {@code offset} in {@code array}.
 *
 * <p>The bytes written to parts, details and results must depend only on the request, the log time and the declared
 * parts. An exception from execution stops the replica.
 */
public interface StateMachine {
    /** Returns the number of parts of every segment, at most 64, including those that {@link Envelope} reserves. */
    int getPartCount();

    /** Returns the mask of the parts that may have details. */
    long getDetailsPartMask();

    /**
     * Returns the parts that a request may access if it declares {@code partMask}. Scheduling sees only the declared
     * parts, so each added part must belong to one declared part, and {@link #validate} must refuse to declare it.
     */
    default long addImpliedParts(long partMask) {
        return partMask;
    }

    /**
     * Checks a request with a valid header before it enters the log. Whatever passes must execute without an exception
     * in every state, and touch only what it declares.
     *
     * @throws MalformedMessageException if the body or the declared keys are invalid
     */
    void validate(byte[] array, int offset, boolean isCommand);

    /** Returns whether a valid command needs the admin role rather than the sell role. */
    boolean isAdministrative(byte[] array, int offset);

    /** Returns whether a valid read can return personal data, and so needs the details role rather than the read role. */
    default boolean readsDetails(byte[] array, int offset) {
        return false;
    }

    /** Returns whether a valid command can add to the state, and so is refused at the memory limit. */
    default boolean canGrowState(byte[] array, int offset) {
        return true;
    }

    /**
     * Returns whether a valid read is a scan: it has one key, and is executed once for each segment of a page that
     * starts at that key, all at one log position. Replicas differ in which empty segments they keep, so its result for
     * one must mean nothing. {@link io.cinnabar.engine.segment.SegmentScan} defines the order and the combined result.
     */
    default boolean isScan(byte[] array, int offset) {
        return false;
    }

    /** Reports what a valid request will probably access in the segment of its key at {@code keyIndex}. */
    default void listAccesses(byte[] array, int offset, int keyIndex, boolean isCommand, AccessHints hints) {
        hints.addParts(Envelope.ALL_PARTS, 1);
    }

    /** Executes a command and appends its result. */
    void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result);

    /**
     * For a command with the deadline {@link Envelope#LOOKUP_ONLY}: appends its result and returns true if the state shows
     * that it may have been applied before, so that executing it would change nothing. Must not write to a segment.
     */
    default boolean answerWithoutGrowth(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        return false;
    }

    /** Executes a read and appends its result. Writing to a segment throws. */
    void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result);

    /** Reclaims expired data in segment 0 of {@code context}, which is declared whole. An empty segment stays empty. */
    void sweep(ExecutionContext context);

    /**
     * Removes the details that no reply can contain any longer from segment 0 of {@code context}, which is declared whole
     * and must not become empty. It runs on the copy of the state that a backup writes.
     */
    default void purgeDetails(ExecutionContext context) {}
}
