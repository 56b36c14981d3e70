package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.List;
import java.util.UUID;

/**
 * Accepts a client's connection.
 *
 * @param members the HOST:PORT on which each replica accepts clients; element 0 is replica 1
 */
public record Welcome(UUID clusterId, int replicaId, Role role, ServingState state, List<String> members) {
    public Welcome {
        members = List.copyOf(members);
    }

    public static Welcome decode(byte[] payload) {
        ByteReader reader = Frame.openHandshake(payload, Frame.VERSION);
        return new Welcome(
                new UUID(reader.readLong(), reader.readLong()),
                reader.readUnsignedByte(),
                reader.readEnum(Role.values()),
                ServingState.decode(reader),
                reader.readList(ByteReader::readString));
    }

    public byte[] encode() {
        ByteWriter writer = Frame.beginHandshake(Frame.VERSION)
                .writeLong(clusterId.getMostSignificantBits())
                .writeLong(clusterId.getLeastSignificantBits())
                .writeByte(replicaId)
                .writeEnum(role);
        state.encode(writer).writeList(members, (member, target) -> target.writeString(member));
        return writer.finish();
    }
}
