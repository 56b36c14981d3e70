package io.cinnabar.feed;

import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.FileSystem;
import java.util.List;

/**
 * The end of the last known entry whose format records no events, or that precedes a restore. No replica can fill a gap up to it, so none must wait for
 * a majority to say so. It is kept in the name of an empty file, and peers share it. Confined to core.
 */
final class FeedStart {
    private static final String PREFIX = "events-start-";

    private final FeedContext context;
    private EventCursor cursor = EventCursor.ORIGIN;
    private EventCursor storedCursor = EventCursor.ORIGIN;
    private boolean isWriting;

    FeedStart(FeedContext context) {
        this.context = context;
    }

    /** Creates the file that records {@code cursor}, with I/O. */
    static void createFile(FileSystem fileSystem, EventCursor cursor) {
        fileSystem.create(PREFIX + cursor).close();
    }

    /** Returns {@link EventCursor#ORIGIN} if no such entry is known. */
    EventCursor getCursor() {
        return cursor;
    }

    /** Takes the names of the directory's files at the start. */
    void load(List<String> fileNames) {
        for (String name : fileNames) {
            if (name.matches(PREFIX + EventCursor.TEXT_PATTERN)) {
                storedCursor = EventCursor.parse(name.substring(PREFIX.length()));
                advanceTo(storedCursor);
            }
        }
    }

    /** Records that the entries up to {@code unrecordedEnd} have no events. */
    void advanceTo(EventCursor unrecordedEnd) {
        EventCursor written = context.writtenCursor;
        if (cursor.isBefore(unrecordedEnd) && (written == null || !written.contradicts(unrecordedEnd))) {
            cursor = unrecordedEnd;
        }
    }

    /** Forgets a cursor of a history that {@code executedCursor} cannot be part of, as after a forced vote. */
    void discardIfContradicted(EventCursor executedCursor) {
        if (executedCursor.contradicts(cursor)) {
            cursor = EventCursor.ORIGIN;
        }
    }

    /** The next checkpoint syncs the directory. Until then, a replay finds the cursor again. */
    void storeIfChanged() {
        if (!isWriting && !cursor.equals(storedCursor)) {
            EventCursor newCursor = cursor;
            isWriting = true;
            context.runInBackground(() -> tryReplaceFile(newCursor), isWritten -> {
                isWriting = false;
                storedCursor = isWritten ? newCursor : storedCursor;
            });
        }
    }

    private boolean tryReplaceFile(EventCursor newCursor) {
        String newName = PREFIX + newCursor;
        FileSystem fileSystem = context.environment.fileSystem();
        List<String> names = fileSystem.listFiles().stream()
                .filter(name -> name.startsWith(PREFIX))
                .toList();
        try {
            if (!names.contains(newName)) {
                createFile(fileSystem, newCursor);
            }
            names.stream().filter(name -> !name.equals(newName)).forEach(fileSystem::delete);
            return true;
        } catch (DiskFullException e) {
            return false;
        }
    }
}
