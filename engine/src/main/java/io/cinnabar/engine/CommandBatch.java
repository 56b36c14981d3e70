package io.cinnabar.engine;

import io.cinnabar.engine.event.CallerRuns;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.LogEntry;
import java.util.function.ObjIntConsumer;

/**
 * The payload of a COMMANDS entry.
 *
 * <pre>
 *  0  i64  origin: identifies the process that waits for the results
 *  8  i64  sequence: identifies the payload within its origin
 * 16  u16  command count
 * 18  u16  {@link FormatVersion} minus 1
 * 20  envelopes
 *     {@link CallerRuns}, from format version 7
 * </pre>
 *
 * In the log, the envelopes may be packed by {@link PayloadCodec}, so read them with {@link #forEachCommand}.
 */
public final class CommandBatch {
    public static final int HEADER_BYTES = 20;
    public static final int MAX_COUNT = 65_535;

    private static final int SEQUENCE_OFFSET = 8;
    private static final int COUNT_OFFSET = 16;

    private CommandBatch() {}

    public static long getOrigin(byte[] payload) {
        return Bytes.getLong(payload, 0);
    }

    public static long getSequence(byte[] payload) {
        return Bytes.getLong(payload, SEQUENCE_OFFSET);
    }

    public static int getCount(byte[] payload) {
        return FormatVersion.unpackValue(Bytes.getInt(payload, COUNT_OFFSET));
    }

    public static int getFormatVersion(byte[] payload) {
        return FormatVersion.unpackVersion(Bytes.getInt(payload, COUNT_OFFSET));
    }

    /** Returns the same commands, packed or not, as a new payload of their origin. */
    public static byte[] copyWithVersion(byte[] payload, long sequence, int formatVersion) {
        byte[] copy = payload.clone();
        Bytes.putLong(copy, SEQUENCE_OFFSET, sequence);
        Bytes.putInt(copy, COUNT_OFFSET, FormatVersion.pack(formatVersion, getCount(payload)));
        return copy;
    }

    /** Passes each envelope of a valid payload, packed or not, to {@code consumer} as an array and an offset. */
    public static void forEachCommand(byte[] payload, ObjIntConsumer<byte[]> consumer) {
        byte[] batch = PayloadCodec.unpack(payload);
        for (int index = 0, offset = HEADER_BYTES; index < getCount(batch); index++) {
            consumer.accept(batch, offset);
            offset += Envelope.getLength(batch, offset);
        }
    }

    /** Returns who sent the commands of a valid payload, packed or not. */
    static CallerRuns decodeCallers(byte[] payload) {
        byte[] batch = PayloadCodec.unpack(payload);
        int offset = HEADER_BYTES;
        for (int index = getCount(batch); index > 0; index--) {
            offset += Envelope.getLength(batch, offset);
        }
        return CallerRuns.decode(batch, offset, getCount(batch));
    }

    /** Checks the layout and each envelope's header, but not the bodies; throws {@link MalformedMessageException}. */
    public static void validate(byte[] payload) {
        validateHeader(payload);
        int count = getCount(payload);
        int offset = HEADER_BYTES;
        for (int index = 0; index < count; index++) {
            offset += Envelope.validate(payload, offset, payload.length, true);
        }
        CallerRuns.decode(payload, offset, count);
    }

    /** Checks the payload's length, and that this release has its format version. */
    public static void validateHeader(byte[] payload) {
        if (payload.length < HEADER_BYTES || payload.length > LogEntry.MAX_PAYLOAD_BYTES) {
            throw new MalformedMessageException("payload length=%d is outside %d..%d"
                    .formatted(payload.length, HEADER_BYTES, LogEntry.MAX_PAYLOAD_BYTES));
        }
        getFormatVersion(payload);
    }

    /** Merges runs of envelopes into payloads. Reusable; not thread-safe. */
    public static final class Builder {
        private final ByteWriter writer = new ByteWriter();
        private final ByteWriter callerRuns = new ByteWriter();
        private String callerName = "";
        private int count;

        public Builder() {
            writer.reserve(HEADER_BYTES);
        }

        public int getCount() {
            return count;
        }

        /** Returns the length that the payload would have now. */
        public int getLength() {
            return writer.getLength() + callerRuns.getLength();
        }

        public boolean canAdd(int length, int envelopeCount) {
            return envelopeCount <= MAX_COUNT - count
                    && length <= LogEntry.MAX_PAYLOAD_BYTES - getLength() - CallerRuns.MAX_RUN_BYTES;
        }

        /** Appends {@code envelopeCount} adjacent envelopes, and returns the index of the first in the batch. */
        public int add(byte[] array, int offset, int length, int envelopeCount) {
            return add(array, offset, length, envelopeCount, "");
        }

        /** Is {@link #add(byte[], int, int, int)} for the commands of the token with {@code tokenName}. */
        public int add(byte[] array, int offset, int length, int envelopeCount, String tokenName) {
            if (!canAdd(length, envelopeCount)) {
                throw new IllegalStateException("length=%d and envelopeCount=%d do not fit after length=%d and count=%d"
                        .formatted(length, envelopeCount, writer.getLength(), count));
            }
            if (envelopeCount > 0 && !tokenName.equals(callerName)) {
                callerName = tokenName;
                CallerRuns.writeRun(callerRuns, count, tokenName);
            }
            writer.writeBytes(array, offset, length);
            count += envelopeCount;
            return count - envelopeCount;
        }

        public byte[] build(long origin, long sequence) {
            return build(origin, sequence, FormatVersion.CURRENT);
        }

        /** Returns the payload, and empties this builder. */
        public byte[] build(long origin, long sequence, int formatVersion) {
            if (EngineRules.forVersion(formatVersion).recordsEvents()) {
                writer.writeBytes(callerRuns.getArray(), 0, callerRuns.getLength());
            }
            byte[] payload = writer.toByteArray();
            Bytes.putLong(payload, 0, origin);
            Bytes.putLong(payload, SEQUENCE_OFFSET, sequence);
            Bytes.putInt(payload, COUNT_OFFSET, FormatVersion.pack(formatVersion, count));
            writer.truncate(HEADER_BYTES);
            callerRuns.truncate(0);
            callerName = "";
            count = 0;
            return payload;
        }
    }
}
