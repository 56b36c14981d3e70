package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/**
 * Whether a replica accepts requests.
 *
 * @param logTime current only if {@code isServing}
 */
public record ServingState(boolean isServing, long logTime) {
    public static ServingState decode(ByteReader reader) {
        return new ServingState(reader.readBoolean(), reader.readLong());
    }

    public ByteWriter encode(ByteWriter writer) {
        return writer.writeBoolean(isServing).writeLong(logTime);
    }
}
