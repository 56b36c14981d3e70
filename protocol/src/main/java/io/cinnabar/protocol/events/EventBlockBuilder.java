package io.cinnabar.protocol.events;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Varints;
import java.util.Arrays;

/** Builds consecutive {@link EventBlock}s. Not thread-safe. */
public final class EventBlockBuilder {
    private static final byte[] NO_NAME = {};

    private final ByteWriter items;
    private EventCursor start;
    private long index;
    private int ordinal;
    private long logTime;
    private byte[] callerName = NO_NAME;

    public EventBlockBuilder(EventCursor start) {
        this(start, new ByteWriter());
    }

    /** Builds in {@code buffer}, whose content it discards, so that builders in sequence can share one. */
    public EventBlockBuilder(EventCursor start, ByteWriter buffer) {
        items = buffer;
        items.truncate(0);
        this.start = start;
        index = start.index();
        ordinal = start.ordinal();
        logTime = start.logTime();
    }

    public int getLength() {
        return items.getLength();
    }

    public EventCursor getEnd() {
        return new EventCursor(index, ordinal, logTime);
    }

    public void beginEntry(long entryLogTime) {
        writeTag(EventBlock.ENTRY, entryLogTime - logTime);
        index++;
        ordinal = 0;
        logTime = entryLogTime;
    }

    /** Adds an event, or an attachment unless {@code key} is {@link EventBlock#NO_KEY}. It retains {@code name}. */
    public void addEvent(byte[] name, long key, byte[] array, int offset, int length) {
        if (name != callerName && !Arrays.equals(name, callerName)) {
            writeTag(EventBlock.CALLER, name.length);
            items.writeBytes(name);
            callerName = name;
        }
        if (key == EventBlock.NO_KEY) {
            writeTag(EventBlock.EVENT, length);
        } else {
            writeTag(EventBlock.ATTACHMENT, length);
            items.writeLong(key);
        }
        items.writeBytes(array, offset, length);
        ordinal = Math.incrementExact(ordinal);
    }

    /** States that the current entry has no further events. */
    public void endEntry() {
        ordinal = EventCursor.END_OF_ENTRY;
    }

    /** Returns what was added since the last call. The next block starts at the end of this one. */
    public EventBlock takeBlock() {
        EventBlock block = new EventBlock(start, getEnd(), items.toByteArray(), 0, items.getLength());
        start = block.getEnd();
        items.truncate(0);
        callerName = NO_NAME;
        return block;
    }

    private void writeTag(int kind, long argument) {
        Varints.write(items, argument << EventBlock.KIND_BITS | kind);
    }
}
