package io.cinnabar.engine.event;

import io.cinnabar.protocol.ByteWriter;

/** Receives the events of one thread's commands and sweeps, and knows who sent each command. */
public interface EventAccess {
    /** Discards events. Its commands have no caller. */
    EventAccess NONE = new EventAccess() {
        @Override
        public byte[] getCallerName() {
            return CallerRuns.NO_NAME;
        }

        @Override
        public void addEvent(long key, ByteWriter content) {}
    };

    /** See {@link io.cinnabar.engine.ExecutionContext#getCallerName}. */
    byte[] getCallerName();

    /** {@code key} is that of an attachment, or {@link io.cinnabar.protocol.events.EventBlock#NO_KEY}. */
    void addEvent(long key, ByteWriter content);
}
