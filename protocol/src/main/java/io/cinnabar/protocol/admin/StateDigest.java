package io.cinnabar.protocol.admin;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/** The digest of a replica's state after the log entry {@code index}, which is after {@code position} commands. */
public record StateDigest(long index, long position, long digest) {
    public static StateDigest decode(ByteReader reader) {
        return new StateDigest(reader.readLong(), reader.readLong(), reader.readLong());
    }

    public void encode(ByteWriter writer) {
        writer.writeLong(index).writeLong(position).writeLong(digest);
    }
}
