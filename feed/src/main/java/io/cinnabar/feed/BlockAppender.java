package io.cinnabar.feed;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventBlockBuilder;
import io.cinnabar.protocol.events.EventBlockReader;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.storage.file.DiskFullException;
import org.jspecify.annotations.Nullable;

/** Appends blocks to a file of its own, and starts another at a limit or a gap. One thread at a time uses it, with I/O. */
final class BlockAppender {
    private final EventFiles files;
    private final FeedSettings settings;
    private final ByteWriter blockBuffer = new ByteWriter();
    private @Nullable EventFile file;

    BlockAppender(FeedContext context) {
        files = context.files;
        settings = context.settings;
    }

    /** Returns false if the disk is full. */
    boolean tryAppend(EventBlock block) {
        try {
            while (file == null || !file.getEnd().equals(block.getStart()) || isFull(file) || !file.tryAppend(block)) {
                endFile();
                file = files.createFile(block.getStart());
            }
            return true;
        } catch (DiskFullException e) {
            return false;
        }
    }

    /**
     * Appends the part of {@code page} up to {@code limit}, as blocks of about {@code blockBytes}, since a read loads whole
     * blocks. Returns false if the disk is full.
     */
    boolean tryAppendPage(EventBlock page, EventCursor limit) {
        EventBlockBuilder builder = new EventBlockBuilder(page.getStart(), blockBuffer);
        for (EventBlockReader reader = page.openReader(); reader.advance(); ) {
            if (reader.isEntryStart()) {
                builder.endEntry();
            }
            if (reader.isAfter(limit)) {
                return tryAppend(builder.takeBlock());
            }
            if (builder.getLength() >= settings.blockBytes() && !tryAppend(builder.takeBlock())) {
                return false;
            }
            reader.copyTo(builder);
        }
        if (page.getEnd().ordinal() == EventCursor.END_OF_ENTRY) {
            builder.endEntry();
        }
        return tryAppend(builder.takeBlock());
    }

    void endFile() {
        if (file != null) {
            file.stopAppending();
            file = null;
        }
    }

    private boolean isFull(EventFile current) {
        return current.getByteCount() >= settings.getFileBytes()
                || current.getEnd().logTime() - current.getStart().logTime() >= settings.getFileMillis();
    }
}
