package io.cinnabar.engine.details;

import java.util.concurrent.CompletableFuture;

/**
 * Holds the details of one engine. Thread-safe. Only the setters and {@link #getLiveBytes} never
 * block, so an engine calls the others from background tasks.
 */
public interface DetailsStore {
    /** Announces the log entry whose details the next calls of {@link #append} add. */
    default void beginEntry(long index) {}

    /** Adds details with an id above all earlier ones. {@code checksum} is their CRC-32C. */
    void append(long id, byte[] array, int offset, int length, int checksum);

    /** See {@link DetailsAccess#release}. It follows the {@link #append} of the id. */
    void release(long id, int garbageBytes, boolean isLastReference, long position);

    /**
     * Copies details to {@code target}, which is done when the result completes: at once, unless they must first
     * arrive from a peer. It completes exceptionally if they never will.
     */
    CompletableFuture<?> read(long id, byte[] target, int targetOffset, int length);

    /** Returns whether a {@link #read} of the id would wait for a peer. */
    default boolean isMissing(long id) {
        return false;
    }

    /** Promises that no read or snapshot before {@code position} is open, or will be. It never decreases. */
    void setRetainedPosition(long position);

    /**
     * Reports the log index of the oldest open read or snapshot, or {@code Long.MAX_VALUE}. A sweep releases details
     * without advancing the position, so a store that keeps what one state refers to needs the index too.
     */
    default void setOldestOpenIndex(long index) {}

    /** Returns an estimate of the bytes of the details that segments refer to. */
    long getLiveBytes();
}
