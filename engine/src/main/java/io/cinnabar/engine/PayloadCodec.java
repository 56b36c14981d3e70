package io.cinnabar.engine;

import io.cinnabar.engine.event.CallerRuns;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Varints;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;

/**
 * Packs a {@link CommandBatch} for the network and the log. Nearly half of a typical command is its envelope's header,
 * most of which follows from the previous command of the same client.
 *
 * <pre>
 *  0  the header of the batch, unchanged
 * 20  i32     minus the length of the unpacked batch; that has the positive length of an envelope here
 *     for each command:
 *     u8      bit 7 if the request id follows, bit 6 if the deadline follows, and the key count minus 1
 *     keys, each: i64 segment key, varint part mask
 *     i128    request id; otherwise the previous one, plus 1 in its low half
 *     varint  deadline minus the previous one, in zigzag form; otherwise the previous one
 *     varint  length of the body
 *     body
 *     after the last command, the callers of the batch, unchanged
 * </pre>
 *
 * An instance is reusable and not thread-safe.
 */
public final class PayloadCodec {
    private static final int HAS_REQUEST_ID = 0x80;
    private static final int HAS_DEADLINE = 0x40;
    private static final int KEY_COUNT_MASK = Envelope.MAX_KEY_COUNT - 1;
    private static final int PACKED_HEADER_BYTES = CommandBatch.HEADER_BYTES + Integer.BYTES;

    private final ByteWriter writer;

    // Of the previous command.
    private long requestIdHigh;
    private long requestIdLow;
    private long deadline;

    public PayloadCodec() {
        this(new ByteWriter());
    }

    private PayloadCodec(ByteWriter writer) {
        this.writer = writer;
    }

    /** Returns the packed form of a valid batch, or {@code batch} itself if that is no longer. */
    public byte[] pack(byte[] batch) {
        requestIdHigh = 0;
        requestIdLow = 0;
        deadline = 0;
        writer.truncate(0);
        writer.writeBytes(batch, 0, CommandBatch.HEADER_BYTES).writeInt(-batch.length);
        int offset = CommandBatch.HEADER_BYTES;
        for (int index = CommandBatch.getCount(batch); index > 0; index--) {
            packCommand(batch, offset);
            offset += Envelope.getLength(batch, offset);
        }
        writer.writeBytes(batch, offset, batch.length - offset);
        return writer.getLength() < batch.length ? writer.toByteArray() : batch;
    }

    /** Returns {@code entry} in the form that the engine executes. */
    public static LogEntry unpack(LogEntry entry) {
        if (entry.type() != EntryType.COMMANDS || !isPacked(entry.payload())) {
            return entry;
        }
        return new LogEntry(entry.index(), entry.term(), entry.logTime(), entry.type(), unpack(entry.payload()));
    }

    /** Returns the unpacked batch for a payload of either form. */
    static byte[] unpack(byte[] payload) {
        if (!isPacked(payload)) {
            return payload;
        }
        ByteReader reader = createReader(payload);
        PayloadCodec codec = new PayloadCodec(new ByteWriter(getUnpackedLength(payload)));
        codec.writer.writeBytes(payload, 0, CommandBatch.HEADER_BYTES);
        for (int index = CommandBatch.getCount(payload); index > 0; index--) {
            int bodyLength = codec.unpackHeader(reader);
            codec.writer.writeBytes(payload, reader.skip(bodyLength), bodyLength);
        }
        return codec.writer
                .writeBytes(payload, reader.getOffset(), reader.getRemaining())
                .finish();
    }

    /** Is {@link CommandBatch#validate} for a payload of either form. It copies no bodies. */
    public static void validate(byte[] payload) {
        if (!isPacked(payload)) {
            CommandBatch.validate(payload);
            return;
        }
        CommandBatch.validateHeader(payload);
        int expectedLength = getUnpackedLength(payload);
        ByteReader reader = createReader(payload);
        PayloadCodec codec = new PayloadCodec();
        int length = CommandBatch.HEADER_BYTES;
        for (int index = CommandBatch.getCount(payload); index > 0; index--) {
            codec.writer.truncate(0);
            reader.skip(codec.unpackHeader(reader));
            length += Envelope.validate(codec.writer.getArray(), 0, expectedLength - length, true);
        }
        CallerRuns.decode(payload, reader.getOffset(), CommandBatch.getCount(payload));
        length += reader.getRemaining();
        if (length != expectedLength) {
            throw new MalformedMessageException("unpacked length=%d, expected %d".formatted(length, expectedLength));
        }
    }

    private static boolean isPacked(byte[] payload) {
        return payload.length >= PACKED_HEADER_BYTES && Bytes.getInt(payload, CommandBatch.HEADER_BYTES) < 0;
    }

    private static int getUnpackedLength(byte[] payload) {
        long length = -(long) Bytes.getInt(payload, CommandBatch.HEADER_BYTES);
        if (length > LogEntry.MAX_PAYLOAD_BYTES) {
            throw new MalformedMessageException(
                    "unpacked length=%d exceeds %d".formatted(length, LogEntry.MAX_PAYLOAD_BYTES));
        }
        return (int) length;
    }

    private static ByteReader createReader(byte[] payload) {
        return new ByteReader(payload, PACKED_HEADER_BYTES, payload.length - PACKED_HEADER_BYTES);
    }

    private void packCommand(byte[] batch, int offset) {
        long newIdHigh = Envelope.getRequestIdHigh(batch, offset);
        long newIdLow = Envelope.getRequestIdLow(batch, offset);
        long deadlineChange = Envelope.getDeadline(batch, offset) - deadline;
        boolean hasRequestId = newIdHigh != requestIdHigh || newIdLow != requestIdLow + 1;
        requestIdHigh = newIdHigh;
        requestIdLow = newIdLow;
        deadline += deadlineChange;

        int keyCount = Envelope.getKeyCount(batch, offset);
        writer.writeByte(
                (hasRequestId ? HAS_REQUEST_ID : 0) | (deadlineChange != 0 ? HAS_DEADLINE : 0) | (keyCount - 1));
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            writer.writeLong(Envelope.getSegmentKey(batch, offset, keyIndex));
            Varints.write(writer, Envelope.getPartMask(batch, offset, keyIndex));
        }
        if (hasRequestId) {
            writer.writeLong(requestIdHigh).writeLong(requestIdLow);
        }
        if (deadlineChange != 0) {
            Varints.writeSigned(writer, deadlineChange);
        }
        int bodyOffset = Envelope.getCommandBodyOffset(batch, offset);
        int bodyLength = offset + Envelope.getLength(batch, offset) - bodyOffset;
        Varints.write(writer, bodyLength);
        writer.writeBytes(batch, bodyOffset, bodyLength);
    }

    /** Writes the next envelope up to its body, which follows in {@code reader}, and returns the body's length. */
    private int unpackHeader(ByteReader reader) {
        int flags = reader.readUnsignedByte();
        int keyCount = (flags & KEY_COUNT_MASK) + 1;
        int offset = Envelope.begin(writer, keyCount);
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            Envelope.writeKey(writer, reader.readLong(), Varints.read(reader));
        }
        if ((flags & HAS_REQUEST_ID) != 0) {
            requestIdHigh = reader.readLong();
            requestIdLow = reader.readLong();
        } else {
            requestIdLow++;
        }
        if ((flags & HAS_DEADLINE) != 0) {
            deadline += Varints.readSigned(reader);
        }
        Envelope.writeCommandFields(writer, offset, requestIdHigh, requestIdLow, deadline);
        int bodyLength = Varints.readInRange(reader, "bodyLength", 0, Envelope.MAX_LENGTH);
        Bytes.putInt(writer.getArray(), offset, writer.getLength() - offset + bodyLength);
        return bodyLength;
    }
}
