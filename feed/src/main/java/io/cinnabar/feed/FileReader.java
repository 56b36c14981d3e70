package io.cinnabar.feed;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventBlockBuilder;
import io.cinnabar.protocol.events.EventBlockReader;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.events.EventRead;
import io.cinnabar.protocol.events.EventReadResult;
import io.cinnabar.protocol.events.EventReadResult.Status;
import io.cinnabar.storage.file.StorageException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers reads from the local files, with I/O. What they lack is {@link Status#MISSING}. Thread-safe. */
final class FileReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileReader.class);
    private static final EventReadResult MISSING = EventReadResult.createFailure(Status.MISSING);

    private final EventFiles files;

    /** One for each concurrent read. A buffer that grows to a page allocates four times its size. */
    private final Queue<ByteWriter> idleBuffers = new ConcurrentLinkedQueue<>();

    FileReader(EventFiles files) {
        this.files = files;
    }

    /** A page of events ends with the block that takes it to {@code pageBytes}. */
    EventReadResult read(EventRead read, int pageBytes) {
        try {
            return switch (read.kind()) {
                case EVENTS -> readEvents(read.cursor(), read.argument(), pageBytes);
                case OLDEST_CURSOR -> toCursorResult(files.findContiguousStart(read.cursor()), read.cursor());
                case FILE_START -> readFileStart(read.cursor());
                case CURSOR_AT_TIME -> readCursorAtTime(Math.max(1, read.argument()));
                case ATTACHMENT -> readAttachment(read.cursor(), read.argument());
                case LATEST_CURSOR -> MISSING;
            };
        } catch (StorageException e) {
            // Retention may have deleted the file during the read.
            LOGGER.warn("cannot read events after cursor={}: {}", read.cursor(), e.getMessage());
            return EventReadResult.createFailure(Status.UNAVAILABLE);
        }
    }

    private EventReadResult readEvents(EventCursor after, long maxCount, int pageBytes) {
        ByteWriter buffer = Objects.requireNonNullElseGet(idleBuffers.poll(), ByteWriter::new);
        try {
            return fillPage(new EventBlockBuilder(after, buffer), maxCount, pageBytes);
        } finally {
            idleBuffers.add(buffer);
        }
    }

    private EventReadResult fillPage(EventBlockBuilder page, long maxCount, int pageBytes) {
        EventCursor after = page.getEnd();
        long remainingCount = maxCount;
        while (remainingCount > 0 && page.getLength() < pageBytes) {
            EventCursor cursor = page.getEnd();
            EventFile file = files.findFile(candidate -> candidate.hasEventsAfter(cursor));
            EventBlock block = file == null ? null : file.findBlock(end -> !cursor.isBefore(end));
            if (block == null) {
                break;
            }
            if (!hasLogTime(block, cursor)) {
                return EventReadResult.createFailure(Status.OTHER_HISTORY);
            }
            remainingCount = copyEvents(block, page, remainingCount);
        }
        return after.isBefore(page.getEnd()) ? new EventReadResult(Status.MORE, page.takeBlock()) : MISSING;
    }

    /** Continues {@code page} with up to {@code maxCount} events of {@code block}, and returns what is left of that. */
    private static long copyEvents(EventBlock block, EventBlockBuilder page, long maxCount) {
        EventCursor cursor = page.getEnd();
        long remainingCount = maxCount;
        for (EventBlockReader reader = block.openReader(); reader.advance(); ) {
            if (reader.isAfter(cursor)) {
                if (reader.isEvent() && remainingCount-- == 0) {
                    return 0;
                }
                reader.copyTo(page);
            }
        }
        if (block.getEnd().ordinal() == EventCursor.END_OF_ENTRY) {
            page.endEntry();
        }
        return remainingCount;
    }

    /** Returns whether the entry of {@code cursor}, which is in {@code block} or at its start, has the cursor's time. */
    private static boolean hasLogTime(EventBlock block, EventCursor cursor) {
        EventBlockReader reader = block.openReader();
        boolean hasItem = true;
        while (hasItem && reader.getIndex() < cursor.index()) {
            hasItem = reader.advance();
        }
        return reader.getLogTime() == cursor.logTime();
    }

    private EventReadResult readFileStart(EventCursor cursor) {
        EventFile file = files.findFile(candidate -> candidate.hasEventsBefore(cursor));
        return file == null ? MISSING : toCursorResult(file.getStart(), cursor);
    }

    private EventReadResult readCursorAtTime(long logTime) {
        EventFile file = files.findFile(candidate -> candidate.getStart().logTime() < logTime
                && logTime <= candidate.getEnd().logTime());
        EventBlock block = file == null ? null : file.findBlock(cursor -> cursor.logTime() < logTime);
        if (block == null) {
            return MISSING;
        }
        EventBlockReader reader = block.openReader();
        long previousTime = reader.getLogTime();
        while (reader.advance() && reader.getLogTime() < logTime) {
            previousTime = reader.getLogTime();
        }
        EventCursor cursor = EventCursor.createAfterEntry(reader.getIndex() - 1, previousTime);
        return new EventReadResult(Status.MORE, EventBlock.createEmpty(cursor));
    }

    private EventReadResult readAttachment(EventCursor after, long key) {
        for (EventFile file : files.listFiles()) {
            EventBlock block = after.isBefore(file.getEnd()) ? file.findAttachmentBlock(key) : null;
            for (EventBlockReader reader = block == null ? null : block.openReader();
                    reader != null && reader.advance(); ) {
                if (reader.getKey() == key) {
                    EventBlockBuilder result = new EventBlockBuilder(new EventCursor(0, 0, 0));
                    reader.copyTo(result);
                    return new EventReadResult(Status.MORE, result.takeBlock());
                }
            }
        }
        return MISSING;
    }

    private static EventReadResult toCursorResult(EventCursor found, EventCursor requested) {
        return found.isBefore(requested) ? new EventReadResult(Status.MORE, EventBlock.createEmpty(found)) : MISSING;
    }
}
