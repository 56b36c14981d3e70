package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import java.util.UUID;

/**
 * Opens a connection that a reader has dialled. The other side answers with its own.
 *
 * @param senderId like {@code receiverId}, a voter's id or a {@linkplain ReaderIds reader's}
 * @param laneIndex 0 for the control connection, and higher for a bulk connection
 */
public record ReaderHello(UUID clusterId, int senderId, int receiverId, int laneIndex) {
    /** Ignores the fields that a later release appends. */
    public static ReaderHello decode(byte[] payload) {
        ByteReader reader = Frame.openHandshake(payload, Frame.PEER_VERSION);
        return new ReaderHello(
                new UUID(reader.readLong(), reader.readLong()),
                reader.readInt(),
                reader.readInt(),
                reader.readUnsignedByte());
    }

    public byte[] encode() {
        return Frame.beginHandshake(Frame.PEER_VERSION)
                .writeLong(clusterId.getMostSignificantBits())
                .writeLong(clusterId.getLeastSignificantBits())
                .writeInt(senderId)
                .writeInt(receiverId)
                .writeByte(laneIndex)
                .finish();
    }
}
