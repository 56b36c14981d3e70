package io.cinnabar.feed;

import io.cinnabar.engine.event.EntryEvents;
import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventBlockBuilder;
import io.cinnabar.protocol.events.EventCursor;
import java.util.ArrayDeque;
import java.util.List;

/** Turns applied entries into blocks, and appends them. One background task at a time uses it. */
final class EntryEncoder {
    /** {@code start} is the end of the previous entry. */
    record AppliedEntry(EventCursor start, long logTime, EntryEvents events) {
        EventCursor getEnd() {
            return EventCursor.createAfterEntry(start.index() + 1, logTime);
        }
    }

    private final EventFiles files;
    private final FeedSettings settings;
    private final BlockAppender appender;

    /** Is empty after each task, unless the disk is full. */
    private final ArrayDeque<EventBlock> unwrittenBlocks = new ArrayDeque<>();

    private long unwrittenBytes;

    /** At first, no entry continues it. */
    private EventBlockBuilder builder = new EventBlockBuilder(EventCursor.createAfterEntry(-1, 0));

    EntryEncoder(FeedContext context) {
        files = context.files;
        settings = context.settings;
        appender = new BlockAppender(context);
    }

    /** Writes the blocks that a full disk has refused and then {@code entries}. Returns the bytes that it still refuses. */
    long writeEntries(List<AppliedEntry> entries) {
        EventCursor storedEnd = EventCursor.ORIGIN;
        for (AppliedEntry entry : entries) {
            if (!entry.events().isRecorded()) {
                // The gap tells a consumer that changes are missing; an entry without events would hide them.
                continue;
            }
            if (!entry.start().equals(builder.getEnd())) {
                // A replay emits again what the files may have.
                if (storedEnd.isBefore(entry.getEnd())) {
                    storedEnd = files.findContiguousEnd(entry.start());
                }
                if (!storedEnd.isBefore(entry.getEnd())) {
                    continue;
                }
                queueBlock();
                builder = new EventBlockBuilder(entry.start());
            }
            encodeEntry(entry);
        }
        queueBlock();
        return appendBlocks();
    }

    /** Deletes all events, with those that are not written. */
    void discardEvents() {
        files.deleteFiles(_ -> true);
        unwrittenBlocks.clear();
        unwrittenBytes = 0;
    }

    private void encodeEntry(AppliedEntry entry) {
        builder.beginEntry(entry.logTime());
        entry.events().visitEvents((callerName, key, array, offset, length) -> {
            if (builder.getLength() >= settings.blockBytes()) {
                queueBlock();
            }
            builder.addEvent(callerName, key, array, offset, length);
        });
        builder.endEntry();
    }

    private void queueBlock() {
        if (builder.getLength() > 0) {
            unwrittenBlocks.add(builder.takeBlock());
            unwrittenBytes += unwrittenBlocks.getLast().getEncodedLength();
        }
    }

    private long appendBlocks() {
        while (!unwrittenBlocks.isEmpty() && appender.tryAppend(unwrittenBlocks.getFirst())) {
            unwrittenBytes -= unwrittenBlocks.removeFirst().getEncodedLength();
        }
        return unwrittenBytes;
    }
}
