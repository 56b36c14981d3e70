package io.cinnabar.protocol.events;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;

/**
 * A read of the event stream. The engine recognizes it by its key, and no state machine sees it.
 *
 * <pre>
 * body  u8 {@link Kind}, the cursor, i64 argument
 * </pre>
 */
public record EventRead(Kind kind, EventCursor cursor, long argument) implements Operation<EventReadResult> {
    /** Sent by ordinal. */
    public enum Kind {
        /** The events after the cursor. The argument is the most to return. */
        EVENTS,
        /** An empty block at the oldest cursor from which there is no gap. Between replicas, the gap is up to the cursor. */
        OLDEST_CURSOR,
        /** An empty block after every command that was acknowledged before the read. */
        LATEST_CURSOR,
        /** An empty block before the first entry whose log time is at least the argument. */
        CURSOR_AT_TIME,
        /** A block with only an attachment whose key is the argument. The search starts at the cursor. */
        ATTACHMENT,
        /** Between replicas: an empty block at the start of the file that has what precedes the cursor. */
        FILE_START
    }

    /** Any other read with this key is malformed. A key that is a hash has this value with a probability of 2^-64. */
    public static final long SEGMENT_KEY = 0x5354_4E45_5645_0000L;

    private static final Kind[] KINDS = Kind.values();

    public EventRead {
        if (cursor.index() < 0 || cursor.ordinal() < 0 || (kind == Kind.EVENTS && argument < 1)) {
            throw new IllegalArgumentException("kind=%s is invalid with index=%d, ordinal=%d and argument=%d"
                    .formatted(kind, cursor.index(), cursor.ordinal(), argument));
        }
    }

    /** Returns whether the read with a valid header at {@code offset} is for the event stream. */
    public static boolean isEventRead(byte[] array, int offset) {
        return Envelope.getSegmentKey(array, offset, 0) == SEGMENT_KEY;
    }

    /** Decodes an envelope for which {@link #isEventRead} holds. Throws if its body is invalid. */
    public static EventRead decodeEnvelope(byte[] array, int offset) {
        int bodyOffset = Envelope.getReadBodyOffset(array, offset);
        ByteReader reader = new ByteReader(array, bodyOffset, offset + Envelope.getLength(array, offset) - bodyOffset);
        EventRead read = readBody(reader);
        reader.requireEnd();
        return read;
    }

    public static EventRead readBody(ByteReader reader) {
        return new EventRead(reader.readEnum(KINDS), EventCursor.read(reader), reader.readLong());
    }

    public ByteWriter writeBody(ByteWriter writer) {
        return cursor.write(writer.writeEnum(kind)).writeLong(argument);
    }

    @Override
    public boolean isCommand() {
        return false;
    }

    @Override
    public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
        int offset = Envelope.begin(writer, 1);
        Envelope.writeKey(writer, SEGMENT_KEY, 1L << Envelope.HEADER_PART);
        Envelope.end(writeBody(writer), offset);
    }

    @Override
    public EventReadResult decodeResult(ByteReader reader) {
        return EventReadResult.read(reader);
    }
}
