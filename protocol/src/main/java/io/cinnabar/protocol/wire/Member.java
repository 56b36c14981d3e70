package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/**
 * The machine that holds one replica id.
 *
 * @param generation 0 for a machine of the formatted cluster, and higher for each successor
 * @param address the HOST:PORT at which it accepts clients
 */
public record Member(long generation, String address) {
    public static Member decode(ByteReader reader) {
        return new Member(reader.readLong(), reader.readString());
    }

    public void encode(ByteWriter writer) {
        writer.writeLong(generation).writeString(address);
    }
}
