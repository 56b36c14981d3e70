package io.cinnabar.engine.deduplication;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.CommandFingerprints;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Envelope;

/** Decides which commands with one request id are the same request, and how long a result is kept. Deterministic. */
public interface ResultPolicy {
    ResultPolicy DEFAULT = new ResultPolicy() {};

    long NOT_STORED = -1;

    /** Is {@link #NOT_STORED} for a command that changed nothing, and gets {@code REQUEST_ID_REUSED} instead of its result. */
    long ID_REUSED = -2;

    /** See {@link CommandFingerprints}. */
    default long getFingerprint(byte[] array, int offset) {
        return CommandFingerprints.packFingerprint(CommandFingerprints.computeFingerprint(array, offset), 0);
    }

    /** Returns the origin of the command's request id, which counts from format version 8. */
    default IdOrigin getIdOrigin(byte[] array, int offset) {
        return IdOrigin.CHOSEN;
    }

    /** Appends to {@code ID_EXPIRED} what the caller needs to learn the outcome of an earlier attempt. */
    default void describeExpiry(byte[] array, int offset, ExecutionContext context, ByteWriter result) {}

    /** Returns the high half of the id of what the command creates, or 0. A timed one must be within its window. */
    default long getCreatedIdHigh(byte[] array, int offset) {
        return 0;
    }

    /** Returns whether the command's segments can take the records that its ids leave. If not, it is only looked up. */
    default boolean hasCapacityForIds(byte[] array, int offset, ExecutionContext context) {
        return true;
    }

    /** Returns whether the command can leave a record of an opaque id, besides its result. */
    default boolean leavesIdRecord(byte[] array, int offset) {
        return false;
    }

    /** Returns the retention end, from format version 5, of a long-lived record that an earlier version stored. */
    default long convertRetentionEnd(StoredResult stored, long logTime) {
        return stored.retentionEnd();
    }

    /** Returns whether a lookup ignores a result with another fingerprint, instead of getting {@code REQUEST_ID_REUSED}. */
    default boolean isSharedIdLookup(byte[] array, int offset, ExecutionContext context) {
        return false;
    }

    /** Returns whether the lookup that was just answered without growth gets {@code REQUEST_ID_REUSED} instead. */
    default boolean isLookupRefused(byte[] array, int offset) {
        return false;
    }

    /** Returns whether {@code result}, which is stored under the command's id and fingerprint, can be its own. */
    default boolean canAnswer(byte[] array, int offset, ByteReader result) {
        return true;
    }

    /**
     * Returns the last log time at which the result of the command that was just executed is kept, at least
     * {@link Deadlines#getRetentionEnd}, or {@link #NOT_STORED} or {@link #ID_REUSED}. {@code longLivedBytes} is the size of the results in its partition
     * that are kept longer than that. The result under a timed request id is kept until that id expires instead.
     */
    default long getRetentionEnd(byte[] array, int offset, long logTime, int longLivedBytes) {
        return Deadlines.getRetentionEnd(Envelope.getDeadline(array, offset));
    }
}
