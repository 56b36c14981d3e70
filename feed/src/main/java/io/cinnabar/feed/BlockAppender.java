package io.cinnabar.feed;

import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.storage.file.DiskFullException;
import org.jspecify.annotations.Nullable;

/** Appends blocks to a file of its own, and starts another at a limit or a gap. One thread at a time uses it, with I/O. */
final class BlockAppender {
    private final EventFiles files;
    private final FeedSettings settings;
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
