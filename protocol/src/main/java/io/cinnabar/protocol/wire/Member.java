package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/**
 * The machine that holds one replica id.
 *
 * @param generation 0 for a machine of the formatted cluster, and higher for each successor and each added replica
 * @param address the HOST:PORT at which it accepts clients; empty for {@link #UNKNOWN} and {@link #REMOVED}
 * @param claim the highest of this generation
 */
public record Member(long generation, String address, ProcessClaim claim) {
    public static final Member UNKNOWN = new Member(0, "");

    /** The tombstone of a removed id: a successor to each of its machines. */
    public static final Member REMOVED = new Member(Long.MAX_VALUE, "");

    /** Keeps a table with many former ids within a handshake. Ordinals are sent. */
    private enum Kind {
        PRESENT,
        UNKNOWN,
        REMOVED
    }

    public Member(long generation, String address) {
        this(generation, address, ProcessClaim.NONE);
    }

    public static Member decode(ByteReader reader) {
        return switch (reader.readEnum(Kind.values())) {
            case PRESENT -> new Member(reader.readLong(), reader.readString(), ProcessClaim.decode(reader));
            case UNKNOWN -> UNKNOWN;
            case REMOVED -> REMOVED;
        };
    }

    public void encode(ByteWriter writer) {
        if (hasAddress()) {
            claim.encode(writer.writeEnum(Kind.PRESENT).writeLong(generation).writeString(address));
        } else {
            writer.writeEnum(isRemoved() ? Kind.REMOVED : Kind.UNKNOWN);
        }
    }

    public boolean isRemoved() {
        return generation == REMOVED.generation;
    }

    public boolean hasAddress() {
        return !address.isEmpty();
    }

    public Member withClaim(ProcessClaim newClaim) {
        return new Member(generation, address, newClaim);
    }
}
