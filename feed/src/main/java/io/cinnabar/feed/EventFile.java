package io.cinnabar.feed;

import io.cinnabar.feed.BlockRecords.StoredBlock;
import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Consecutive blocks of events. Its name has its start, and once it is sealed its end, so a start reads no sealed file.
 * One thread at a time appends, and any may read. Only the getters do no I/O.
 */
final class EventFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(EventFile.class);
    private static final String PREFIX = "events_";
    private static final String UNSEALED_SUFFIX = "open";
    private static final Pattern NAME = Pattern.compile(
            PREFIX + "(\\d{1,18})_(%1$s)_(%1$s|%2$s)".formatted(EventCursor.TEXT_PATTERN, UNSEALED_SUFFIX));

    private final FileSystem fileSystem;
    private final FileHandle handle;
    private final long id;
    private final EventCursor start;
    private final Runnable damageListener;
    private volatile EventCursor end;
    private volatile long byteCount;
    private volatile boolean isAppendable;
    private volatile boolean isSealed;

    /** Is built by the first read of a sealed file. */
    private volatile @Nullable BlockIndex index;

    /** Orders a sync with the deletion, and is not taken by appends and reads. */
    private final Object nameLock = new Object();

    private String name;
    private long syncedBytes;
    private boolean isDeleted;
    private boolean hasUnreadableTail;

    private EventFile(
            FileSystem fileSystem,
            String name,
            FileHandle handle,
            long id,
            EventCursor start,
            Runnable damageListener) {
        this.damageListener = damageListener;
        this.fileSystem = fileSystem;
        this.name = name;
        this.handle = handle;
        this.id = id;
        this.start = start;
        end = start;
    }

    /** Returns the number in the name of a file of events, or 0 for any other file. */
    static long parseId(String name) {
        Matcher fields = NAME.matcher(name);
        return fields.matches() ? Long.parseLong(fields.group(1)) : 0;
    }

    static EventFile create(FileSystem fileSystem, long id, EventCursor start, Runnable damageListener) {
        String name = formatName(id, start, UNSEALED_SUFFIX);
        EventFile file = new EventFile(fileSystem, name, fileSystem.create(name), id, start, damageListener);
        file.index = new BlockIndex();
        file.isAppendable = true;
        return file;
    }

    /** Opens a file for which {@link #parseId} is positive. An unsealed one ends with its last intact block. */
    static EventFile open(FileSystem fileSystem, String name, Runnable damageListener) {
        Matcher fields = NAME.matcher(name);
        if (!fields.matches()) {
            throw new IllegalArgumentException("name=%s is not that of a file of events".formatted(name));
        }
        EventFile file = new EventFile(
                fileSystem,
                name,
                fileSystem.open(name),
                parseId(name),
                EventCursor.parse(fields.group(2)),
                damageListener);
        try {
            file.byteCount = file.handle.getSize();
            file.isSealed = !fields.group(3).equals(UNSEALED_SUFFIX);
            if (file.isSealed) {
                file.end = EventCursor.parse(fields.group(3));
                file.syncedBytes = file.byteCount;
            } else {
                file.scanBlocks();
                file.hasUnreadableTail = file.byteCount < file.handle.getSize();
            }
            return file;
        } catch (StorageException e) {
            file.close();
            throw e;
        }
    }

    EventCursor getStart() {
        return start;
    }

    EventCursor getEnd() {
        return end;
    }

    long getByteCount() {
        return byteCount;
    }

    boolean isAppendable() {
        return isAppendable;
    }

    boolean isSealed() {
        return isSealed;
    }

    /** Returns whether the file was opened unsealed, with a torn or damaged record at {@link #getEnd}. */
    boolean hasUnreadableTail() {
        return hasUnreadableTail;
    }

    /** Returns whether the file has what directly follows {@code cursor}. */
    boolean hasEventsAfter(EventCursor cursor) {
        return !cursor.isBefore(start) && cursor.isBefore(end);
    }

    /** Returns whether the file has what directly precedes {@code cursor}. */
    boolean hasEventsBefore(EventCursor cursor) {
        return start.isBefore(cursor) && !end.isBefore(cursor);
    }

    /** Appends a block that starts at the end, and returns false if the file takes no more. It may be repeated. */
    synchronized boolean tryAppend(EventBlock block) {
        if (isAppendable) {
            StoredBlock stored = BlockRecords.writeRecord(handle, byteCount, block);
            loadIndex().addBlock(byteCount, stored);
            byteCount = stored.endOffset();
            end = block.getEnd();
        }
        return isAppendable;
    }

    synchronized void stopAppending() {
        isAppendable = false;
    }

    /** Syncs what was appended, and seals the file if it takes no more. Returns whether the directory needs a sync. */
    boolean sync() {
        synchronized (nameLock) {
            boolean isFinished = !isAppendable;
            boolean isFirstSync = syncedBytes == 0;
            long appendedBytes = byteCount;
            if (isDeleted || isSealed) {
                return false;
            }
            if (appendedBytes != syncedBytes) {
                handle.sync();
                syncedBytes = appendedBytes;
            }
            if (isFinished) {
                seal();
            }
            return isFirstSync;
        }
    }

    /** Returns the first block whose end does not satisfy {@code isEarly}, or null if it is damaged or absent. */
    @Nullable
    EventBlock findBlock(Predicate<EventCursor> isEarly) {
        for (long offset = loadIndex().findOffset(isEarly); offset < byteCount; ) {
            StoredBlock stored = readIntactRecord(offset);
            if (stored == null || !isEarly.test(stored.block().getEnd())) {
                return stored == null ? null : stored.block();
            }
            offset = stored.endOffset();
        }
        return null;
    }

    /** Returns a block with an attachment of {@code key}, or null. */
    @Nullable
    EventBlock findAttachmentBlock(long key) {
        long offset = loadIndex().findAttachmentOffset(key);
        StoredBlock stored = offset < 0 ? null : readIntactRecord(offset);
        return stored == null ? null : stored.block();
    }

    /** Verifies every block, and ends the file before the first damaged one. The file then takes no more. */
    synchronized BlockIndex scanBlocks() {
        isAppendable = false;
        BlockIndex newIndex = new BlockIndex();
        EventCursor intactEnd = start;
        long offset = 0;
        while (offset < byteCount) {
            StoredBlock stored = BlockRecords.readRecord(handle, offset);
            if (stored == null || !stored.block().getStart().equals(intactEnd)) {
                break;
            }
            newIndex.addBlock(offset, stored);
            intactEnd = stored.block().getEnd();
            offset = stored.endOffset();
        }
        if (intactEnd.isBefore(end)) {
            LOGGER.error(
                    "file={} is damaged at offset={}, so its further events will be fetched from the peers",
                    handle.getPath(),
                    offset);
            isSealed = false;
            damageListener.run();
        }
        end = intactEnd;
        byteCount = offset;
        index = newIndex;
        return newIndex;
    }

    void delete() {
        stopAppending();
        synchronized (nameLock) {
            isDeleted = true;
            handle.close();
            fileSystem.delete(name);
        }
    }

    void close() {
        handle.close();
    }

    private void seal() {
        String sealedName = formatName(id, start, end.toString());
        try {
            fileSystem.rename(name, sealedName);
            name = sealedName;
            isSealed = true;
        } catch (DiskFullException e) {
            LOGGER.debug("the next sync will seal file={}", name, e);
        }
    }

    private @Nullable StoredBlock readIntactRecord(long offset) {
        StoredBlock stored = BlockRecords.readRecord(handle, offset);
        if (stored == null) {
            scanBlocks();
        }
        return stored;
    }

    private BlockIndex loadIndex() {
        BlockIndex loaded = index;
        return loaded != null ? loaded : scanBlocks();
    }

    private static String formatName(long id, EventCursor start, String suffix) {
        return PREFIX + id + "_" + start + "_" + suffix;
    }
}
