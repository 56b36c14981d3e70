package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.VersionRange;
import java.util.List;
import java.util.UUID;

/**
 * Opens a connection between replicas. The dialling side sends one and the accepting side answers with its own. Either
 * side repeats it when its {@code members} or {@code versions} change.
 *
 * @param laneIndex 0 for the control connection; 1 to 4 for a bulk connection; 5 for payloads
 * @param processId random for each start of the sender, so that connections to its earlier process can be closed
 * @param members the latest machine of each replica id that the sender knows, itself included; element 0 is replica 1
 * @param versions from the format version that the sender writes to the last one of its release
 */
public record PeerHello(
        UUID clusterId,
        int senderId,
        int receiverId,
        int laneIndex,
        long processId,
        List<Member> members,
        VersionRange versions) {
    public PeerHello {
        members = List.copyOf(members);
    }

    /** Ignores the fields that a later release appends. */
    public static PeerHello decode(byte[] payload) {
        ByteReader reader = Frame.openHandshake(payload, Frame.PEER_VERSION);
        return new PeerHello(
                new UUID(reader.readLong(), reader.readLong()),
                reader.readUnsignedByte(),
                reader.readUnsignedByte(),
                reader.readUnsignedByte(),
                reader.readLong(),
                reader.readList(Member::decode),
                VersionRange.decode(reader));
    }

    public long getSenderGeneration() {
        return getSender().generation();
    }

    /** Returns whether the sender holds the highest claim that it knows. Without one it counts in no quorum. */
    public boolean hasClaim() {
        return getSender().claim().processId() == processId;
    }

    public Member getSender() {
        if (senderId < 1 || senderId > members.size()) {
            throw new MalformedMessageException("senderId=%d is outside 1..%d".formatted(senderId, members.size()));
        }
        return members.get(senderId - 1);
    }

    public byte[] encode() {
        ByteWriter writer = Frame.beginHandshake(Frame.PEER_VERSION)
                .writeLong(clusterId.getMostSignificantBits())
                .writeLong(clusterId.getLeastSignificantBits())
                .writeByte(senderId)
                .writeByte(receiverId)
                .writeByte(laneIndex)
                .writeLong(processId)
                .writeList(members, Member::encode);
        return versions.encode(writer).finish();
    }
}
