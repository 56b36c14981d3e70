package io.cinnabar.protocol.events;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Varints;
import java.nio.charset.StandardCharsets;

/** Iterates over the entries, events and attachments of an {@link EventBlock}, without allocating. Not thread-safe. */
public final class EventBlockReader {
    private final ByteReader reader;
    private long index;
    private int ordinal;
    private long logTime;
    private byte[] callerName = {};
    private long key;
    private int offset;
    private int length;

    EventBlockReader(EventCursor start, ByteReader items) {
        reader = items;
        index = start.index();
        ordinal = start.ordinal();
        logTime = start.logTime();
    }

    /** Moves to the next event, attachment or start of an entry. Returns false at the end. */
    public boolean advance() {
        while (reader.getRemaining() > 0) {
            long tag = Varints.read(reader);
            long argument = tag >>> EventBlock.KIND_BITS;
            int kind = (int) tag & ((1 << EventBlock.KIND_BITS) - 1);
            if (kind == EventBlock.CALLER) {
                callerName = reader.readBytes((int) argument);
                continue;
            }
            key = kind == EventBlock.ATTACHMENT ? reader.readLong() : EventBlock.NO_KEY;
            if (kind == EventBlock.ENTRY) {
                index++;
                ordinal = 0;
                logTime += argument;
            } else {
                ordinal++;
                length = (int) argument;
                offset = reader.skip(length);
            }
            return true;
        }
        return false;
    }

    public boolean isEntryStart() {
        return ordinal == 0;
    }

    public boolean isEvent() {
        return ordinal > 0 && key == EventBlock.NO_KEY;
    }

    public long getIndex() {
        return index;
    }

    public long getLogTime() {
        return logTime;
    }

    public boolean isAfter(EventCursor cursor) {
        return index > cursor.index() || (index == cursor.index() && ordinal > cursor.ordinal());
    }

    /** Returns the cursor after the current item. */
    public EventCursor getCursor() {
        return new EventCursor(index, ordinal, logTime);
    }

    /** Returns the name of the token that sent the command, which is empty if there is none. */
    public String getCallerName() {
        return new String(callerName, StandardCharsets.US_ASCII);
    }

    /** Returns the key of an attachment, or {@link EventBlock#NO_KEY}. */
    public long getKey() {
        return key;
    }

    /** Returns the bytes of the current event or attachment. */
    public ByteReader openContent() {
        return new ByteReader(reader.getArray(), offset, length);
    }

    /** Adds the current item to {@code builder}, which has the items before it. */
    public void copyTo(EventBlockBuilder builder) {
        if (isEntryStart()) {
            builder.beginEntry(logTime);
        } else {
            builder.addEvent(callerName, key, reader.getArray(), offset, length);
        }
    }
}
