package io.cinnabar.recovery.message;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;

/** The payload of a {@code SNAPSHOT} entry: the replica that needs the state at that entry, and its session. */
public record SnapshotMarker(int requesterId, long sessionId) {
    private static final int VERSION = 1;

    public static SnapshotMarker decode(byte[] payload) {
        ByteReader reader = new ByteReader(payload);
        int version = reader.readUnsignedByte();
        if (version != VERSION) {
            throw new MalformedMessageException("snapshot marker version=%d, expected %d".formatted(version, VERSION));
        }
        SnapshotMarker marker = new SnapshotMarker(reader.readInt(), reader.readLong());
        reader.requireEnd();
        return marker;
    }

    public byte[] encode() {
        return new ByteWriter()
                .writeByte(VERSION)
                .writeInt(requesterId)
                .writeLong(sessionId)
                .finish();
    }
}
