package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.VersionRange;
import java.util.List;
import java.util.UUID;

/**
 * Opens a connection between replicas. The dialling side sends one and the accepting side answers with its own. Either
 * side repeats it when its {@code members}, its {@code versions} or the terms of its {@code history} change.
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
        VersionRange versions,
        HistoryReport history) {
    /** The limit of a hello from cluster version 8 on. */
    public static final int MAX_BYTES = Frame.MAX_HANDSHAKE_BYTES + Lineage.MAX_ENCODED_BYTES;

    /** Keeps a hello within the limit of release 0.3, which ignores the history. */
    private static final int MAX_VERSION_7_TERM_COUNT = 16;

    private static final int LAST_VERSION_WITH_SHORT_HELLO = 7;

    public PeerHello {
        members = List.copyOf(members);
    }

    /** Creates a hello without a history, as release 0.3 sends it. */
    public PeerHello(
            UUID clusterId,
            int senderId,
            int receiverId,
            int laneIndex,
            long processId,
            List<Member> members,
            VersionRange versions) {
        this(clusterId, senderId, receiverId, laneIndex, processId, members, versions, HistoryReport.NONE);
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
                VersionRange.decode(reader),
                reader.getRemaining() > 0 ? HistoryReport.decode(reader) : HistoryReport.NONE);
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
        versions.encode(writer);
        if (!history.equals(HistoryReport.NONE)) {
            history.encode(
                    writer,
                    versions.min() > LAST_VERSION_WITH_SHORT_HELLO ? Lineage.MAX_TERM_COUNT : MAX_VERSION_7_TERM_COUNT);
        }
        return writer.finish();
    }
}
