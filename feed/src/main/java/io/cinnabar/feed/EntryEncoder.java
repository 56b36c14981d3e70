package io.cinnabar.feed;

import io.cinnabar.engine.event.EntryEvents;
import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventBlockBuilder;
import io.cinnabar.protocol.events.EventCursor;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns applied entries into blocks, and appends each as it fills. One background task at a time uses it. */
final class EntryEncoder {
    /** {@code start} is the end of the previous entry. */
    record AppliedEntry(EventCursor start, long logTime, EntryEvents events) {
        /** The memory of an entry without events. */
        private static final int ENTRY_BYTES = 96;

        long getByteCount() {
            return ENTRY_BYTES + events.getByteCount();
        }

        EventCursor getEnd() {
            return EventCursor.createAfterEntry(start.index() + 1, logTime);
        }
    }

    private final EventFiles files;
    private final FeedSettings settings;
    private final BlockAppender appender;

    // Both are empty after each task, unless the disk is full.
    private final ArrayDeque<AppliedEntry> unencodedEntries = new ArrayDeque<>();
    private @Nullable EventBlock unwrittenBlock;

    /** Whether the builder has the start of the first of {@link #unencodedEntries}. */
    private boolean isEntryBegun;

    /** At first, no entry continues it. */
    private EventBlockBuilder builder = new EventBlockBuilder(EventCursor.createAfterEntry(-1, 0));

    EntryEncoder(FeedContext context) {
        files = context.files;
        settings = context.settings;
        appender = new BlockAppender(context);
    }

    /** Writes what a full disk has refused and then {@code entries}. Returns the bytes that it still refuses. */
    long writeEntries(List<AppliedEntry> entries) {
        unencodedEntries.addAll(entries);
        while (tryAppendBlock()) {
            fillBlock();
            if (builder.getLength() == 0) {
                return 0;
            }
            unwrittenBlock = builder.takeBlock();
        }
        return Objects.requireNonNull(unwrittenBlock).getEncodedLength()
                + unencodedEntries.stream()
                        .mapToLong(AppliedEntry::getByteCount)
                        .sum();
    }

    /** Deletes all events, with those that are not written. */
    void discardEvents() {
        files.deleteFiles(_ -> true);
        unwrittenBlock = null;
        while (!unencodedEntries.isEmpty()) {
            removeEntry();
        }
    }

    private boolean tryAppendBlock() {
        if (unwrittenBlock != null && appender.tryAppend(unwrittenBlock)) {
            unwrittenBlock = null;
        }
        return unwrittenBlock == null;
    }

    /** Adds events to the empty builder, until it is full or the next entry does not continue it. */
    private void fillBlock() {
        EventCursor storedEnd = EventCursor.ORIGIN;
        for (; !unencodedEntries.isEmpty(); removeEntry()) {
            AppliedEntry entry = unencodedEntries.getFirst();
            if (!entry.events().isRecorded()) {
                // The gap tells a consumer that changes are missing; an entry without events would hide them.
                continue;
            }
            if (!isEntryBegun && !entry.start().equals(builder.getEnd())) {
                // A replay emits again what the files may have.
                if (storedEnd.isBefore(entry.getEnd())) {
                    storedEnd = files.findContiguousEnd(entry.start());
                }
                if (!storedEnd.isBefore(entry.getEnd())) {
                    continue;
                }
                if (builder.getLength() > 0) {
                    return;
                }
                builder = new EventBlockBuilder(entry.start());
            }
            if (!isEntryBegun) {
                isEntryBegun = true;
                builder.beginEntry(entry.logTime());
            }
            if (!entry.events().copyEvents(builder, settings.blockBytes())) {
                return;
            }
            builder.endEntry();
        }
    }

    private void removeEntry() {
        unencodedEntries.removeFirst().events().close();
        isEntryBegun = false;
    }
}
