package io.cinnabar.protocol.admin;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Operation;

/**
 * A read of one replica's log or checkpoint, for an archive. It needs the admin role and a frame of its own, and no state
 * machine sees it.
 *
 * <pre>
 * body  u8 {@link Kind}, i64 session id, i64 index
 * </pre>
 */
public record ArchiveRead(Kind kind, long sessionId, long index) implements Operation<ByteReader> {
    /** Sent by ordinal. */
    public enum Kind {
        /** Committed entries from the index on. */
        LOG,
        /** Starts a backup of the stored checkpoint under the session id. */
        BACKUP_START,
        /** The part of that backup with the index. */
        BACKUP_PART
    }

    /** Any other read with this key is malformed. */
    public static final long SEGMENT_KEY = 0x4556_4948_4352_4100L;

    private static final Kind[] KINDS = Kind.values();

    /** Decodes a read with a valid header and {@link #SEGMENT_KEY}. Throws unless it is valid and all of {@code frame}. */
    public static ArchiveRead decodeFrame(byte[] frame, int offset) {
        if (Envelope.getLength(frame, offset) != frame.length) {
            throw new MalformedMessageException("a read for an archive must be alone in its frame");
        }
        int bodyOffset = Envelope.getReadBodyOffset(frame, 0);
        ByteReader reader = new ByteReader(frame, bodyOffset, frame.length - bodyOffset);
        ArchiveRead read = new ArchiveRead(reader.readEnum(KINDS), reader.readLong(), reader.readLong());
        reader.requireEnd();
        return read;
    }

    @Override
    public boolean isCommand() {
        return false;
    }

    @Override
    public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
        int offset = Envelope.begin(writer, 1);
        Envelope.writeKey(writer, SEGMENT_KEY, 1L << Envelope.HEADER_PART);
        Envelope.end(writer.writeEnum(kind).writeLong(sessionId).writeLong(index), offset);
    }

    @Override
    public ByteReader decodeResult(ByteReader reader) {
        return new ByteReader(reader.readBytes(reader.getRemaining()));
    }
}
