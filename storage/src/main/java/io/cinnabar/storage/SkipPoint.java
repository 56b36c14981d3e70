package io.cinnabar.storage;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/**
 * A committed entry that a majority of replicas stores together with everything before it. Any other replica may
 * therefore continue its log after this entry, and fetch the state later.
 */
public record SkipPoint(long index, long term, long logTime) {
    /** The start of the log, which skips nothing. */
    public static final SkipPoint NONE = new SkipPoint(0, 0, 0);

    public static SkipPoint decode(ByteReader reader) {
        return new SkipPoint(reader.readLong(), reader.readLong(), reader.readLong());
    }

    public ByteWriter encode(ByteWriter writer) {
        return writer.writeLong(index).writeLong(term).writeLong(logTime);
    }
}
