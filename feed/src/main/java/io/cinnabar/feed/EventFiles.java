package io.cinnabar.feed;

import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of events in a data directory. Their ranges may overlap, since events are deterministic, and may leave gaps.
 * Thread-safe. A method does I/O only if it says so.
 */
final class EventFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(EventFiles.class);

    private final FileSystem fileSystem;
    private final List<EventFile> files = new CopyOnWriteArrayList<>();
    private final List<String> unopenedNames = new CopyOnWriteArrayList<>();
    private final AtomicLong lastId = new AtomicLong();
    private final AtomicBoolean hasNewDamage = new AtomicBoolean();

    EventFiles(FileSystem fileSystem) {
        this.fileSystem = fileSystem;
    }

    /**
     * Opens the existing files, with I/O. One that is unreadable is left for {@link #reopenFiles}.
     *
     * @param checkpointIndex no replay emits the events up to it, and those that this replica emitted were synced before it
     */
    void load(long checkpointIndex) {
        for (String name : fileSystem.listFiles()) {
            long id = EventFile.parseId(name);
            lastId.accumulateAndGet(id, Math::max);
            try {
                if (id > 0) {
                    files.add(EventFile.open(fileSystem, name, this::recordDamage));
                }
            } catch (StorageException e) {
                LOGGER.error("the events of file={} will be fetched from the peers: {}", name, e.getMessage());
                unopenedNames.add(name);
                recordDamage();
            }
        }
        EventCursor checkpointEnd = EventCursor.createAfterEntry(checkpointIndex, /* logTime= */ 0);
        for (EventFile file : files) {
            // A torn page of a fetch is indistinguishable, and is fetched again in either case.
            if (file.hasUnreadableTail() && findContiguousEnd(file.getEnd()).isBefore(checkpointEnd)) {
                LOGGER.error(
                        "the events after cursor={} are unreadable and precede checkpointIndex={}, so they will be"
                                + " fetched from the peers",
                        file.getEnd(),
                        checkpointIndex);
                recordDamage();
            }
        }
    }

    boolean hasUnopenedFiles() {
        return !unopenedNames.isEmpty();
    }

    /** Tries again, with I/O, to open the files that {@link #load} could not. Returns whether none is left. */
    boolean reopenFiles() {
        for (String name : List.copyOf(unopenedNames)) {
            try {
                files.add(EventFile.open(fileSystem, name, this::recordDamage));
                unopenedNames.remove(name);
                LOGGER.info("file={} is readable again", name);
            } catch (StorageException e) {
                LOGGER.debug("file={} is still unreadable: {}", name, e.getMessage());
            }
        }
        return unopenedNames.isEmpty();
    }

    /** Returns whether a file has turned out to be damaged or unreadable since the last {@link #pollNewDamage}. */
    boolean hasNewDamage() {
        return hasNewDamage.get();
    }

    boolean pollNewDamage() {
        return hasNewDamage.getAndSet(false);
    }

    /** Creates an empty file, with I/O. */
    EventFile createFile(EventCursor start) {
        EventFile file = EventFile.create(fileSystem, lastId.incrementAndGet(), start, this::recordDamage);
        files.add(file);
        return file;
    }

    /** Makes all appended blocks durable, with I/O. One thread at a time may call it. */
    void syncFiles() {
        boolean needsDirectorySync = false;
        for (EventFile file : files) {
            needsDirectorySync |= file.sync();
        }
        if (needsDirectorySync) {
            fileSystem.syncDirectory();
        }
    }

    /** Deletes the files that satisfy {@code filter}, with I/O, and returns whether there were any. */
    boolean deleteFiles(Predicate<EventFile> filter) {
        boolean hasDeleted = false;
        for (EventFile file : List.copyOf(files)) {
            if (filter.test(file) && files.remove(file)) {
                file.delete();
                hasDeleted = true;
            }
        }
        return hasDeleted;
    }

    /** Deletes, with I/O, the files of a history that {@code cursor} cannot be part of. */
    void deleteOtherHistory(EventCursor cursor) {
        if (deleteFiles(file -> cursor.contradicts(file.getStart()) || cursor.contradicts(file.getEnd()))) {
            LOGGER.warn("deleted the events of an abandoned history, which contradict cursor={}", cursor);
        }
    }

    /** Returns the files by their start. */
    List<EventFile> listFiles() {
        return files.stream()
                .sorted(Comparator.comparing(EventFile::getStart, EventCursor.ORDER))
                .toList();
    }

    /** Returns the bytes of the files that end after {@code cursor}. */
    long countBytesAfter(EventCursor cursor) {
        long byteCount = 0;
        for (EventFile file : files) {
            byteCount += cursor.isBefore(file.getEnd()) ? file.getByteCount() : 0;
        }
        return byteCount;
    }

    @Nullable
    EventFile findFile(Predicate<EventFile> filter) {
        for (EventFile file : files) {
            if (filter.test(file)) {
                return file;
            }
        }
        return null;
    }

    /** Returns the oldest cursor from which the files have no gap up to {@code cursor}. */
    EventCursor findContiguousStart(EventCursor cursor) {
        EventCursor start = cursor;
        for (EventFile file : listFiles().reversed()) {
            start = file.hasEventsBefore(start) ? file.getStart() : start;
        }
        return start;
    }

    /** Returns the newest cursor up to which the files have no gap from {@code cursor}. */
    EventCursor findContiguousEnd(EventCursor cursor) {
        EventCursor end = cursor;
        for (EventFile file : listFiles()) {
            end = file.hasEventsAfter(end) ? file.getEnd() : end;
        }
        return end;
    }

    /** Returns the newest end of a file before {@code cursor}, or {@link EventCursor#ORIGIN}. */
    EventCursor findPreviousEnd(EventCursor cursor) {
        return files.stream()
                .filter(file -> file.getByteCount() > 0)
                .map(EventFile::getEnd)
                .filter(end -> end.isBefore(cursor))
                .max(EventCursor.ORDER)
                .orElse(EventCursor.ORIGIN);
    }

    void close() {
        files.forEach(EventFile::close);
    }

    private void recordDamage() {
        hasNewDamage.set(true);
    }
}
