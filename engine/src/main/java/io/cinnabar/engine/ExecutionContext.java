package io.cinnabar.engine;

import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.ByteWriter;

/**
 * What one command, read or sweep may access. Valid only during that call.
 *
 * <p>Details are immutable byte strings outside the images, which need not be in memory. A segment refers to them by
 * id, and they exist for as long as {@link StateMachine#listDetails} reports them for any segment.
 */
public interface ExecutionContext {
    /** Returns the log time in milliseconds since the epoch: the only clock of a state machine. */
    long getLogTime();

    /** Returns the {@link FormatVersion} of the request's entry, whose rules apply. */
    int getFormatVersion();

    /** Returns the segment of the envelope's key at {@code keyIndex}. Any other index throws. */
    Segment getSegment(int keyIndex);

    /** Returns the segment that all keys in the partition of the first key share. Stored results live there. */
    Segment getSharedSegment();

    /** Is {@link #getSharedSegment()} for the key at {@code keyIndex}. Valid until the next call of this method. */
    Segment getSharedSegment(int keyIndex);

    /**
     * Stores a non-empty range of the command's own array as details, at most once per command. Returns their id, which
     * is the command's log position, and so positive.
     */
    long storeDetails(int offset, int length);

    /**
     * Reports that a segment no longer refers to details, which lets the store reclaim them sooner.
     *
     * @param garbageBytes what this adds to the garbage: their length, or a share of it if others may refer to them
     * @param isLastReference whether it is certain that no segment refers to them any more
     */
    void releaseDetails(long id, int garbageBytes, boolean isLastReference);

    /**
     * Appends details to {@code result}, the writer that a read received. The bytes may be filled in after the read
     * returns, so it must neither inspect nor move them.
     */
    void readDetails(long id, int length, ByteWriter result);

    /** Returns 0, or the position at which a snapshot scan continues this segment. */
    default int getScanPosition() {
        return 0;
    }

    /** Ends the page of a snapshot scan, and has the next one continue this segment at a positive {@code position}. */
    default void continueScanAt(int position) {
        throw new IllegalStateException("only a snapshot scan can continue at position=" + position);
    }

    /** Returns the ASCII name of the command's token, or an empty array. The caller must not modify it. */
    byte[] getCallerName();

    /** Appends the bytes of {@code event} to the event stream. Only a command or a sweep may. */
    void emitEvent(ByteWriter event);

    /**
     * Appends bytes that leave the state, but that earlier events refer to. A reader of those events finds them by
     * {@code key}, which is not 0.
     */
    void emitAttachment(long key, ByteWriter content);
}
