package io.cinnabar.engine.details;

import io.cinnabar.protocol.ByteWriter;

/** Receives what the requests of one thread do with details. An engine's workers only record it, for later. */
public interface DetailsAccess {
    /** The range of {@code array} stays unchanged. {@code checksum} is its CRC-32C. */
    void store(long id, byte[] array, int offset, int length, int checksum);

    /** {@code position} is the first log position at which the reference is gone. */
    void release(long id, int garbageBytes, boolean isLastReference, long position);

    /** Appends {@code length} bytes to {@code result}, which are the details now or before the result is delivered. */
    void read(long id, int length, ByteWriter result);
}
