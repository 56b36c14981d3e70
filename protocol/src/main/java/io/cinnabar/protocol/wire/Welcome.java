package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.List;
import java.util.UUID;

/**
 * Accepts a client's connection.
 *
 * @param members the HOST:PORT on which each replica accepts clients; element 0 is replica 1
 * @param site that of the answering replica; empty if it has none
 */
public record Welcome(UUID clusterId, int replicaId, Role role, ServingState state, List<String> members, String site) {
    /** By wire code. Clients of 0.1.x reject any other code, so {@link Role#DETAILS} is announced as {@link Role#READ}. */
    private static final Role[] ANNOUNCED_ROLES = {Role.READ, Role.SELL, Role.ADMIN};

    public Welcome {
        role = role == Role.DETAILS ? Role.READ : role;
        members = List.copyOf(members);
    }

    public static Welcome decode(byte[] payload) {
        ByteReader reader = Frame.openHandshake(payload, Frame.VERSION);
        return new Welcome(
                new UUID(reader.readLong(), reader.readLong()),
                reader.readUnsignedByte(),
                reader.readEnum(ANNOUNCED_ROLES),
                ServingState.decode(reader),
                reader.readList(ByteReader::readString),
                // The welcome of release 0.2.0 ends before the site.
                reader.getRemaining() > 0 ? reader.readString() : "");
    }

    public byte[] encode() {
        ByteWriter writer = Frame.beginHandshake(Frame.VERSION)
                .writeLong(clusterId.getMostSignificantBits())
                .writeLong(clusterId.getLeastSignificantBits())
                .writeByte(replicaId)
                .writeByte(List.of(ANNOUNCED_ROLES).indexOf(role));
        state.encode(writer).writeList(members, (member, target) -> target.writeString(member));
        return writer.writeString(site).finish();
    }
}
