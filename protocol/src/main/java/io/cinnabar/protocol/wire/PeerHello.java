package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import java.util.UUID;

/**
 * Opens a connection between replicas. The dialling side sends one and the accepting side answers with its own.
 *
 * @param laneIndex 0 for the control connection; above 0 for a bulk connection
 * @param processId random for each start of the sender, so that connections to its earlier process can be closed
 * @param senderAddress the HOST:PORT at which the sender accepts clients, which is new on a replaced machine
 */
public record PeerHello(
        UUID clusterId, int senderId, int receiverId, int laneIndex, long processId, String senderAddress) {
    public static PeerHello decode(byte[] payload) {
        ByteReader reader = Frame.openHandshake(payload, Frame.PEER_VERSION);
        PeerHello hello = new PeerHello(
                new UUID(reader.readLong(), reader.readLong()),
                reader.readUnsignedByte(),
                reader.readUnsignedByte(),
                reader.readUnsignedByte(),
                reader.readLong(),
                reader.readString());
        reader.requireEnd();
        return hello;
    }

    public byte[] encode() {
        return Frame.beginHandshake(Frame.PEER_VERSION)
                .writeLong(clusterId.getMostSignificantBits())
                .writeLong(clusterId.getLeastSignificantBits())
                .writeByte(senderId)
                .writeByte(receiverId)
                .writeByte(laneIndex)
                .writeLong(processId)
                .writeString(senderAddress)
                .finish();
    }
}
