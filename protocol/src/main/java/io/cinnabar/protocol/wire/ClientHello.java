package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import java.util.UUID;

/**
 * Opens a client's connection.
 *
 * @param clusterId the cluster that the client expects, or {@link #ANY_CLUSTER}
 * @param token empty if the client has none; over TLS, its {@link TokenProof} if it has a key
 */
public record ClientHello(UUID clusterId, String token) {
    public static final UUID ANY_CLUSTER = new UUID(0, 0);

    /** A bit of the hello's frame id, which replicas that do not know {@link FrameType#LOAD} ignore. */
    public static final int ACCEPTS_LOAD = 1;

    /** The same for {@link FrameType#READERS}. */
    public static final int ACCEPTS_READERS = 2;

    /** The client divides a frame of commands that {@link FrameType#INVALID} refuses for its size. Release 0.3.0 fails them. */
    public static final int ACCEPTS_SPLITS = 4;

    public static ClientHello decode(byte[] payload) {
        ByteReader reader = Frame.openHandshake(payload, Frame.VERSION);
        ClientHello hello = new ClientHello(new UUID(reader.readLong(), reader.readLong()), reader.readString());
        reader.requireEnd();
        return hello;
    }

    public byte[] encode() {
        return Frame.beginHandshake(Frame.VERSION)
                .writeLong(clusterId.getMostSignificantBits())
                .writeLong(clusterId.getLeastSignificantBits())
                .writeString(token)
                .finish();
    }

    /** Omits the token, which is a secret. */
    @Override
    public String toString() {
        return "ClientHello[clusterId=" + clusterId + "]";
    }
}
