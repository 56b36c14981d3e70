package io.cinnabar.engine.event;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventBlockBuilder;
import io.cinnabar.protocol.events.EventCursor;

/** Collects the events of a {@link io.cinnabar.engine.SynchronousEngine} in blocks. Not thread-safe. */
public final class EventRecorder {
    /** Selects the events and attachments to collect. One command may emit more than a heap holds. */
    @FunctionalInterface
    public interface Filter {
        boolean isCollected(long key, ByteWriter content);
    }

    private final EventBlockBuilder builder = new EventBlockBuilder(EventCursor.ORIGIN);
    private final Filter filter;

    public EventRecorder() {
        this((_, _) -> true);
    }

    public EventRecorder(Filter filter) {
        this.filter = filter;
    }

    public void beginEntry(long logTime) {
        builder.beginEntry(logTime);
    }

    public void addEvent(byte[] callerName, long key, ByteWriter content) {
        if (filter.isCollected(key, content)) {
            builder.addEvent(callerName, key, content.getArray(), 0, content.getLength());
        }
    }

    /** Ends the current entry, and returns the events since the last call. */
    public EventBlock takeBlock() {
        builder.endEntry();
        return builder.takeBlock();
    }
}
