package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.List;
import java.util.UUID;

/**
 * Accepts a client's connection.
 *
 * @param members the voters, and the replicas that a change adds or removes
 * @param site that of the answering replica; empty if it has none
 * @param lastReaderNumber unless it is 0, a {@link FrameType#READERS} frame follows to a client that accepts those
 */
public record Welcome(
        UUID clusterId,
        int replicaId,
        Role role,
        ServingState state,
        MemberList members,
        String site,
        int lastReaderNumber) {
    /** By wire code. Clients of 0.1.x reject any other code, so {@link Role#DETAILS} is announced as {@link Role#READ}, and a retailer as a seller. */
    private static final Role[] ANNOUNCED_ROLES = {Role.READ, Role.SELL, Role.ADMIN};

    public Welcome {
        role = role == Role.DETAILS ? Role.READ : role;
        role = role == Role.RETAIL ? Role.SELL : role;
    }

    /** Creates the welcome of a cluster that has never had a reader. */
    public Welcome(UUID clusterId, int replicaId, Role role, ServingState state, MemberList members, String site) {
        this(clusterId, replicaId, role, state, members, site, 0);
    }

    public static Welcome decode(byte[] payload) {
        ByteReader reader = Frame.openHandshake(payload, Frame.VERSION);
        UUID clusterId = new UUID(reader.readLong(), reader.readLong());
        int shortId = reader.readUnsignedByte();
        Role role = reader.readEnum(ANNOUNCED_ROLES);
        ServingState state = ServingState.decode(reader);
        List<String> members = reader.readList(ByteReader::readString);
        // The welcome of release 0.2.0 ends here.
        if (reader.getRemaining() == 0) {
            return new Welcome(clusterId, shortId, role, state, MemberList.createInitial(members), "");
        }
        int replicaId = reader.readInt();
        String site = reader.readString();
        int lastReaderNumber = reader.readInt();
        return new Welcome(
                clusterId, replicaId, role, state, MemberList.decodeIds(members, reader), site, lastReaderNumber);
    }

    public byte[] encode() {
        ByteWriter writer = Frame.beginHandshake(Frame.VERSION)
                .writeLong(clusterId.getMostSignificantBits())
                .writeLong(clusterId.getLeastSignificantBits())
                .writeByte(ReaderIds.toShortId(replicaId))
                .writeByte(List.of(ANNOUNCED_ROLES).indexOf(role));
        members.encodeAddresses(state.encode(writer))
                .writeInt(replicaId)
                .writeString(site)
                .writeInt(lastReaderNumber);
        return members.encodeIds(writer).finish();
    }
}
