package io.cinnabar.storage;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/**
 * One entry of the replicated log. Indexes start at 1.
 *
 * @param logTime the leader's timestamp in milliseconds since the epoch; never decreases along the log
 * @param payload never modified after construction, so threads share it freely
 */
public record LogEntry(long index, long term, long logTime, EntryType type, byte[] payload) {
    public static final int MAX_PAYLOAD_BYTES = 2 * 1024 * 1024;
    public static final int HEADER_BYTES = 3 * Long.BYTES + Byte.BYTES + Integer.BYTES;

    private static final EntryType[] TYPES = EntryType.values();

    public static LogEntry decode(ByteReader reader) {
        return new LogEntry(
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readEnum(TYPES),
                reader.readSizedBytes());
    }

    public void encode(ByteWriter writer) {
        encodeHeader(writer).writeBytes(payload);
    }

    /** Writes what precedes the payload. */
    public ByteWriter encodeHeader(ByteWriter writer) {
        return writer.writeLong(index)
                .writeLong(term)
                .writeLong(logTime)
                .writeEnum(type)
                .writeInt(payload.length);
    }

    public int getEncodedLength() {
        return HEADER_BYTES + payload.length;
    }
}
