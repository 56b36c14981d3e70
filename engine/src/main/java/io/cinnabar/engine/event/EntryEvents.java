package io.cinnabar.engine.event;

import io.cinnabar.engine.spill.OrderedItems;
import io.cinnabar.protocol.events.EventBlockBuilder;
import org.jspecify.annotations.Nullable;

/** The events of one executed entry. One thread at a time copies them, once, and its last user closes it. */
public final class EntryEvents implements AutoCloseable {
    public static final EntryEvents NONE = new EntryEvents(null, CallerRuns.NONE);

    /** Is for an entry whose format version records no events, although it may have changed the state. */
    public static final EntryEvents UNRECORDED = new EntryEvents(null, CallerRuns.NONE);

    private final @Nullable OrderedItems items;
    private final CallerRuns callers;

    /** The key of an item is that of an attachment. */
    public EntryEvents(@Nullable OrderedItems items, CallerRuns callers) {
        this.items = items;
        this.callers = callers;
    }

    @SuppressWarnings("ReferenceEquality") // Only its identity distinguishes UNRECORDED from NONE.
    public boolean isRecorded() {
        return this != UNRECORDED;
    }

    /** Returns the memory and the disk space of the events, which is 0 if there are none. Thread-safe. */
    public long getByteCount() {
        return items == null ? 0 : items.getByteCount();
    }

    /** Keeps the events readable after their engine has closed. */
    public void detachFromEngine() {
        if (items != null) {
            items.retainStore();
        }
    }

    /**
     * Adds the next events to {@code builder}, in the order of a sequential execution, until it has {@code maxBytes}.
     * Returns whether all were added. It may do I/O.
     */
    public boolean copyEvents(EventBlockBuilder builder, int maxBytes) {
        while (items != null && items.hasNext()) {
            if (builder.getLength() >= maxBytes) {
                return false;
            }
            items.advance();
            byte[] callerName = callers.getName(items.getOperation());
            builder.addEvent(callerName, items.getKey(), items.getArray(), items.getOffset(), items.getLength());
        }
        return true;
    }

    @Override
    public void close() {
        if (items != null) {
            items.close();
        }
    }
}
