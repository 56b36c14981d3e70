package io.cinnabar.protocol.events;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/**
 * All events between two cursors, as they are stored and sent. Immutable.
 *
 * <pre>
 * the two cursors, i32 length of the items
 * item  varint argument &lt;&lt; 2 | kind, and then by kind:
 *   0  an event: that many bytes
 *   1  an attachment: i64 key, and that many bytes
 *   2  the caller of the following events in this block: that many bytes of ASCII
 *   3  the start of the next entry, whose log time is later by the argument
 * </pre>
 *
 * An attachment has an ordinal, as an event does.
 */
public final class EventBlock {
    public static final int HEADER_BYTES = 2 * EventCursor.ENCODED_BYTES + Integer.BYTES;

    /** In place of an attachment's key. */
    public static final long NO_KEY = 0;

    static final int KIND_BITS = 2;
    static final int EVENT = 0;
    static final int ATTACHMENT = 1;
    static final int CALLER = 2;
    static final int ENTRY = 3;

    private final EventCursor start;
    private final EventCursor end;
    private final byte[] array;
    private final int itemsOffset;
    private final int itemsLength;

    EventBlock(EventCursor start, EventCursor end, byte[] array, int itemsOffset, int itemsLength) {
        this.start = start;
        this.end = end;
        this.array = array;
        this.itemsOffset = itemsOffset;
        this.itemsLength = itemsLength;
    }

    public static EventBlock createEmpty(EventCursor cursor) {
        return new EventBlock(cursor, cursor, new byte[0], 0, 0);
    }

    /** The block retains the array of {@code reader}, which must not change. */
    public static EventBlock read(ByteReader reader) {
        EventCursor start = EventCursor.read(reader);
        EventCursor end = EventCursor.read(reader);
        int itemsLength = reader.readCount(1);
        return new EventBlock(start, end, reader.getArray(), reader.skip(itemsLength), itemsLength);
    }

    public ByteWriter write(ByteWriter writer) {
        return end.write(start.write(writer)).writeInt(itemsLength).writeBytes(array, itemsOffset, itemsLength);
    }

    public EventCursor getStart() {
        return start;
    }

    public EventCursor getEnd() {
        return end;
    }

    public int getEncodedLength() {
        return HEADER_BYTES + itemsLength;
    }

    public EventBlockReader openReader() {
        return new EventBlockReader(start, new ByteReader(array, itemsOffset, itemsLength));
    }
}
