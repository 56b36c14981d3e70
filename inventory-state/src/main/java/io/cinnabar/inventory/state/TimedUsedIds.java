package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.Prefetcher;
import io.cinnabar.protocol.TimedIds;

/**
 * The entries of {@link UsedIds} for booking ids that are {@link TimedIds timed}. They are appended to a linked list of
 * chunks, all full but the last. A chunk is freed once all its ids have expired.
 *
 * <pre>
 * chunk  i32 next chunk, u32 latest expiry time in seconds, 31 x u64 entry
 * </pre>
 */
final class TimedUsedIds {
    // In the block of the ForwardTable.
    private static final int FIRST_CHUNK_OFFSET = 28;
    private static final int LAST_CHUNK_OFFSET = 48;
    private static final int COUNT_OFFSET = 52;

    private static final int CHUNK_BYTES = 4 * Image.LINE_BYTES;
    private static final int NEXT_OFFSET = 0;
    private static final int EXPIRY_OFFSET = 4;
    private static final int ENTRIES_OFFSET = 8;
    private static final int ENTRIES_PER_CHUNK = (CHUNK_BYTES - ENTRIES_OFFSET) / Long.BYTES;

    /** More than one, so that the commands of a busy departure leave little for a sweep. */
    private static final int CHUNKS_CHECKED_PER_ALLOCATION = 2;

    private final StoredDeparture departure;
    private final HistoryIndex historyIndex;

    TimedUsedIds(StoredDeparture departure, HistoryIndex historyIndex) {
        this.departure = departure;
        this.historyIndex = historyIndex;
    }

    /** Loads the lines that the next entry writes. {@code block} is that of the {@link ForwardTable}, and is loaded. */
    static void prefetchEnd(Image image, int block, Prefetcher prefetcher) {
        if (block != Image.NULL) {
            int chunk = image.getInt(block + LAST_CHUNK_OFFSET);
            image.prefetchForWrite(chunk, prefetcher);
            image.prefetch(locateEntry(chunk, image.getInt(block + COUNT_OFFSET) % ENTRIES_PER_CHUNK), prefetcher);
        }
    }

    int getCount() {
        return departure.forwards.isEmpty() ? 0 : getField(COUNT_OFFSET);
    }

    /** Adds the {@code entry} of the id that starts with {@code idHigh}. */
    void addEntry(long entry, long idHigh) {
        Image image = departure.image;
        departure.forwards.createBlock();
        if (getField(COUNT_OFFSET) % ENTRIES_PER_CHUNK == 0) {
            freeChunks(departure.logTime, CHUNKS_CHECKED_PER_ALLOCATION);
            appendChunk();
        }
        int chunk = getField(LAST_CHUNK_OFFSET);
        int count = getField(COUNT_OFFSET);
        if (TimedIds.getExpirySeconds(idHigh) > getExpirySeconds(chunk)) {
            image.putInt(chunk + EXPIRY_OFFSET, (int) TimedIds.getExpirySeconds(idHigh));
        }
        int offset = locateEntry(chunk, count % ENTRIES_PER_CHUNK);
        image.putLong(offset, entry);
        setField(COUNT_OFFSET, count + 1);
        historyIndex.add(UsedIds.hashEntry(entry), offset | HistoryIndex.TIMED_FLAG);
    }

    /** Frees every chunk whose ids have all expired at {@code logTime}. */
    void freeExpiredChunks(long logTime) {
        if (getCount() > 0) {
            freeChunks(logTime, Integer.MAX_VALUE);
        }
    }

    void addAllTo(HashIndex.Builder index) {
        Image image = departure.image;
        int chunk = getCount() == 0 ? Image.NULL : getField(FIRST_CHUNK_OFFSET);
        for (; chunk != Image.NULL; chunk = image.getInt(chunk + NEXT_OFFSET)) {
            int end = locateEntry(chunk, countEntries(chunk));
            for (int offset = locateEntry(chunk, 0); offset < end; offset += Long.BYTES) {
                index.add(UsedIds.hashEntry(image.getLong(offset)), offset | HistoryIndex.TIMED_FLAG);
            }
        }
    }

    private void appendChunk() {
        int chunk = departure.image.allocate(CHUNK_BYTES);
        linkChunk(getField(LAST_CHUNK_OFFSET), chunk);
        setField(LAST_CHUNK_OFFSET, chunk);
    }

    /** Frees the expired chunks among the first {@code maxCount}. */
    private void freeChunks(long logTime, int maxCount) {
        int previous = Image.NULL;
        int chunk = getField(FIRST_CHUNK_OFFSET);
        for (int count = 0; count < maxCount && chunk != Image.NULL; count++) {
            int next = departure.image.getInt(chunk + NEXT_OFFSET);
            if (TimedIds.isExpired(TimedIds.createHigh(getExpirySeconds(chunk)), logTime)) {
                freeChunk(chunk);
                linkChunk(previous, next);
                if (next == Image.NULL) {
                    setField(LAST_CHUNK_OFFSET, previous);
                }
            } else {
                previous = chunk;
            }
            chunk = next;
        }
    }

    private void freeChunk(int chunk) {
        Image image = departure.image;
        int entryCount = countEntries(chunk);
        for (int offset = locateEntry(chunk, 0); offset < locateEntry(chunk, entryCount); offset += Long.BYTES) {
            historyIndex.remove(UsedIds.hashEntry(image.getLong(offset)), offset | HistoryIndex.TIMED_FLAG);
        }
        setField(COUNT_OFFSET, getField(COUNT_OFFSET) - entryCount);
        image.free(chunk, CHUNK_BYTES);
    }

    /** Makes {@code chunk} follow {@code previous}, or makes it the first if {@code previous} is {@link Image#NULL}. */
    private void linkChunk(int previous, int chunk) {
        if (previous == Image.NULL) {
            setField(FIRST_CHUNK_OFFSET, chunk);
        } else {
            departure.image.putInt(previous + NEXT_OFFSET, chunk);
        }
    }

    private int countEntries(int chunk) {
        return chunk == getField(LAST_CHUNK_OFFSET)
                ? (getField(COUNT_OFFSET) - 1) % ENTRIES_PER_CHUNK + 1
                : ENTRIES_PER_CHUNK;
    }

    private long getExpirySeconds(int chunk) {
        return Integer.toUnsignedLong(departure.image.getInt(chunk + EXPIRY_OFFSET));
    }

    private static int locateEntry(int chunk, int entryIndex) {
        return chunk + ENTRIES_OFFSET + entryIndex * Long.BYTES;
    }

    private int getField(int offset) {
        return departure.image.getInt(departure.forwards.getBlock() + offset);
    }

    private void setField(int offset, int value) {
        departure.image.putInt(departure.forwards.getBlock() + offset, value);
    }
}
