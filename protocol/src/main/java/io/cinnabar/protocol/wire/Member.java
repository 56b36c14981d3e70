package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/**
 * The machine that holds one replica id.
 *
 * @param generation 0 for a machine of the formatted cluster, and higher for each successor
 * @param address the HOST:PORT at which it accepts clients
 * @param claim the highest of this generation
 */
public record Member(long generation, String address, ProcessClaim claim) {
    public Member(long generation, String address) {
        this(generation, address, ProcessClaim.NONE);
    }

    public static Member decode(ByteReader reader) {
        return new Member(reader.readLong(), reader.readString(), ProcessClaim.decode(reader));
    }

    public void encode(ByteWriter writer) {
        claim.encode(writer.writeLong(generation).writeString(address));
    }

    public Member withClaim(ProcessClaim newClaim) {
        return new Member(generation, address, newClaim);
    }
}
