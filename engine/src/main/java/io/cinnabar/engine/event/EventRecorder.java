package io.cinnabar.engine.event;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventBlockBuilder;
import io.cinnabar.protocol.events.EventCursor;

/** Collects the events of a {@link io.cinnabar.engine.SynchronousEngine} in blocks. Not thread-safe. */
public final class EventRecorder implements EventAccess {
    private final EventBlockBuilder builder = new EventBlockBuilder(EventCursor.ORIGIN);
    private byte[] callerName = CallerRuns.NO_NAME;

    /** Starts the next entry, whose commands have no caller yet. */
    public void beginEntry(long logTime) {
        builder.beginEntry(logTime);
        callerName = CallerRuns.NO_NAME;
    }

    /** Sets the caller of the following commands. */
    public void setCallerName(byte[] name) {
        callerName = name;
    }

    /** Ends the current entry, and returns the events since the last call. */
    public EventBlock takeBlock() {
        builder.endEntry();
        return builder.takeBlock();
    }

    @Override
    public byte[] getCallerName() {
        return callerName;
    }

    @Override
    public void addEvent(long key, ByteWriter content) {
        builder.addEvent(callerName, key, content.getArray(), 0, content.getLength());
    }
}
