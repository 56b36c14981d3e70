package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;

/**
 * The layout and limits of a frame.
 *
 * <pre>
 *  0  i32  payload length
 *  4  u8   {@link FrameType}
 *  5  i32  frame id, which the sender of a request chooses and its one response repeats
 *  9       payload
 * </pre>
 */
public final class Frame {
    public static final int VERSION = 1;

    /** Of a {@link PeerHello}. Changing it ends rolling upgrades, so other messages follow the hello's versions. */
    public static final int PEER_VERSION = 7;

    public static final int HEADER_BYTES = 9;
    public static final int TYPE_OFFSET = 4;
    public static final int ID_OFFSET = 5;

    /** The payload limit until the handshake is complete. */
    public static final int MAX_HANDSHAKE_BYTES = 4096;

    public static final int MAX_REQUEST_BYTES = 1024 * 1024;
    public static final int MAX_COMMAND_COUNT = 4096;

    /** Lower than {@link #MAX_COMMAND_COUNT}, because the result of a read can be far larger than the read. */
    public static final int MAX_READ_COUNT = 256;

    public static final int MAX_RESPONSE_BYTES = 512 * 1024 * 1024;

    /** A replica stops reading from a connection that has this many unanswered requests. */
    public static final int MAX_IN_FLIGHT_COUNT = 16 * 1024;

    /** As {@link #MAX_IN_FLIGHT_COUNT}, for their payload bytes. */
    public static final int MAX_IN_FLIGHT_BYTES = 4 * 1024 * 1024;

    /** "CINN" in ASCII. */
    private static final int MAGIC = 0x4E4E4943;

    private Frame() {}

    /** Starts a handshake payload. These six bytes, and the frame header, are the same in every version. */
    static ByteWriter beginHandshake(int version) {
        return new ByteWriter().writeInt(MAGIC).writeShort(version);
    }

    /** Checks what {@link #beginHandshake} wrote, and returns a reader of the rest. */
    static ByteReader openHandshake(byte[] payload, int expectedVersion) {
        ByteReader reader = new ByteReader(payload);
        int magic = reader.readInt();
        if (magic != MAGIC) {
            throw new MalformedMessageException("expected magic=%08x, but magic=%08x".formatted(MAGIC, magic));
        }
        int version = reader.readUnsignedShort();
        if (version != expectedVersion) {
            throw new ConnectionException(
                    ConnectionError.Code.UNSUPPORTED_VERSION,
                    "expected protocol version=%d, but version=%d".formatted(expectedVersion, version));
        }
        return reader;
    }
}
