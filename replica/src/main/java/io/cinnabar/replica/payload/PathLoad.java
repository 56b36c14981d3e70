package io.cinnabar.replica.payload;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/**
 * How busy a path is, as its sender sees it.
 *
 * @param backlogBytes the payloads in flight, or {@link PayloadPath#UNREACHABLE}
 * @param queueNanos the one-way delay above the path's minimum
 */
public record PathLoad(int backlogBytes, long queueNanos) {
    public static final PathLoad IDLE = new PathLoad(0, 0);

    void encode(ByteWriter writer) {
        writer.writeInt(backlogBytes).writeLong(queueNanos);
    }

    static PathLoad decode(ByteReader reader) {
        return new PathLoad(reader.readInt(), reader.readLong());
    }
}
