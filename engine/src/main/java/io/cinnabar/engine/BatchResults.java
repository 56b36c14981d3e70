package io.cinnabar.engine;

import io.cinnabar.protocol.ByteWriter;

/** The results of one batch, by request index. Immutable and thread-safe, so a network thread can do the copying. */
public interface BatchResults {
    int getCount();

    /** Returns how many bytes {@link #copyTo} appends for the range. */
    int getEncodedLength(int firstIndex, int count);

    /**
     * Appends each result of the range as {@code [i32 length][bytes]}. A read has length 0 if it was skipped because
     * of {@link EngineSettings#maxReadResultBytes}, because it is not the first scan of its batch, or because its details
     * are unavailable.
     */
    void copyTo(int firstIndex, int count, ByteWriter target);

    /** Returns a copy of one result, without its length. */
    byte[] getResult(int index);
}
