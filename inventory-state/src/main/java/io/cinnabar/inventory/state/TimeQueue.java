package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.Prefetcher;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A binary min-heap of slots by time. The root block has its earliest time and a field that is NULL while it is empty.
 * The first entry needs no block: the field is then its slot plus {@link #INLINE_FLAG}. With a second one the field
 * becomes the offset of this block, until the queue is empty again:
 *
 * <pre>
 *  0  i32  entry count
 *  4  i32  how many of them are stale: removed, but not found among the last entries
 *  8  i32  the bytes of this block
 * 16  u64  per entry: the low 38 bits of the time, above 26 bits of slot / 32
 * </pre>
 *
 * Times are compared modulo 2^38 ms, so those of one queue must be within four years of each other.
 *
 * <p>From format version 5, a postponed slot keeps its entry, which moves to the slot's due time when it is polled. So
 * each queued slot has an entry up to its due time, and the stale count is the entries minus the queued slots.
 */
final class TimeQueue {
    @FunctionalInterface
    interface DueTimeFunction {
        /** Returns when the slot of an entry is due, or {@link #NOT_QUEUED}. */
        long getDueTime(int slot, long entryTime);
    }

    static final long NOT_QUEUED = Long.MIN_VALUE;

    private static final int BLOCK_FIELD_OFFSET = 8;
    private static final int INLINE_FLAG = 1;
    private static final int STALE_COUNT_OFFSET = 4;
    private static final int BLOCK_BYTES_OFFSET = 8;
    private static final int ENTRIES_OFFSET = 16;
    private static final int TIME_SHIFT = Integer.SIZE - 1 - SlotPool.SLOT_SHIFT;

    /** A hold is mostly purchased or released while it is among the latest few. */
    private static final int MAX_SEARCHED_ENTRIES = 8;

    /** The first five levels of the heap. */
    private static final int PREFETCHED_ENTRY_COUNT = 31;

    private final StoredDeparture departure;
    private final int fieldsOffset;
    private final DueTimeFunction dueTimeFunction;

    TimeQueue(StoredDeparture departure, int fieldsOffset, DueTimeFunction dueTimeFunction) {
        this.departure = departure;
        this.fieldsOffset = fieldsOffset;
        this.dueTimeFunction = dueTimeFunction;
    }

    /** Returns whether the queue at {@code fields} has an entry up to {@code time}. */
    static boolean isDue(Image image, int fields, long time) {
        // One branch on both conditions is well predicted, unlike one on whether the queue is empty.
        return (-image.getInt(fields + BLOCK_FIELD_OFFSET) & (image.getLong(fields) - 1 - time)) < 0;
    }

    /** Returns NULL if the queue has no block. */
    static int getBlock(Image image, int fields) {
        int field = image.getInt(fields + BLOCK_FIELD_OFFSET);
        return field & ((field & INLINE_FLAG) - 1);
    }

    /** Loads the end of a queue whose first line is loaded, where entries are added, and mostly removed. */
    static void prefetchEnd(Image image, int fields, Prefetcher prefetcher) {
        int block = getBlock(image, fields);
        if (block != Image.NULL) {
            image.prefetch(locateEntry(block, image.getInt(block)), prefetcher);
            image.prefetch(locateEntry(block, image.getInt(block) >> 1), prefetcher);
        }
    }

    /** If the queue is due at {@code time}, loads its start and its first slot, and returns that, or else NULL. */
    static int prefetchFirst(Image image, int fields, long time, Prefetcher prefetcher) {
        if (!isDue(image, fields, time)) {
            return Image.NULL;
        }
        int block = getBlock(image, fields);
        int end = block == Image.NULL ? 0 : locateEntry(block, Math.min(image.getInt(block), PREFETCHED_ENTRY_COUNT));
        for (int line = block + Image.LINE_BYTES; line < end; line += Image.LINE_BYTES) {
            image.prefetch(line, prefetcher);
        }
        int slot = block == Image.NULL ? getInlineSlot(image, fields) : getSlot(image.getLong(locateEntry(block, 0)));
        image.prefetchForWrite(slot, prefetcher);
        return slot;
    }

    boolean isDue(long time) {
        return isDue(departure.image, getFields(), time);
    }

    void add(int slot, long time) {
        Image image = departure.image;
        if (image.getInt(getFields() + BLOCK_FIELD_OFFSET) == Image.NULL) {
            image.putInt(getFields() + BLOCK_FIELD_OFFSET, slot | INLINE_FLAG);
            image.putLong(getFields(), time);
            return;
        }
        int block = getBlock();
        if (block == Image.NULL) {
            long firstEntry = packEntry(getInlineSlot(image, getFields()), image.getLong(getFields()));
            block = resize(0, Image.LINE_BYTES);
            image.putLong(block, 1); // The count, and no stale entries.
            image.putLong(locateEntry(block, 0), firstEntry);
        }
        int count = image.getInt(block);
        if (locateEntry(0, count) == image.getInt(block + BLOCK_BYTES_OFFSET)) {
            block = resize(count, 2 * locateEntry(0, count));
        }
        image.putInt(block, count + 1);
        siftUp(block, count, packEntry(slot, time));
        if (time < image.getLong(getFields())) {
            image.putLong(getFields(), time);
        }
    }

    /** Requires format version 5, and that {@code newTime} is already the due time of the postponed slot. */
    void postpone(long newTime) {
        if (getBlock() == Image.NULL) {
            departure.image.putLong(getFields(), newTime);
        }
    }

    /** Removes an entry, whose slot must no longer be due at {@code time}. */
    void remove(int slot, long time) {
        Image image = departure.image;
        int block = getBlock();
        if (block == Image.NULL) {
            clear();
            return;
        }
        int count = image.getInt(block);
        long entry = packEntry(slot, time);
        for (int index = count - 1; index >= Math.max(0, count - MAX_SEARCHED_ENTRIES); index--) {
            if (image.getLong(locateEntry(block, index)) == entry) {
                removeAt(block, index);
                return;
            }
        }
        image.addInt(block + STALE_COUNT_OFFSET, 1);
        if (4 * image.getInt(block + STALE_COUNT_OFFSET) > 3 * count) {
            removeStaleEntries(block, count);
        }
    }

    /** Removes the entries up to the first current one that is due at {@code time}, and returns its slot or NULL. */
    int poll(long time) {
        long postponedEntry = 0; // No entry has the slot NULL.
        while (isDue(time)) {
            int block = getBlock();
            if (block == Image.NULL) {
                int slot = getInlineSlot(departure.image, getFields());
                clear();
                return slot;
            }
            long entry = departure.image.getLong(locateEntry(block, 0));
            // A reused slot can have several entries. Dropping equal ones bounds the moves for each postponement.
            long dueTime = entry == postponedEntry ? NOT_QUEUED : getDueTime(entry);
            if (dueTime > getTime(entry)) {
                postponedEntry = entry;
                replaceAt(block, 0, packEntry(getSlot(entry), dueTime));
                continue;
            }
            boolean isCurrent = dueTime != NOT_QUEUED;
            if (!isCurrent) {
                departure.image.addInt(block + STALE_COUNT_OFFSET, -1);
            }
            removeAt(block, 0);
            if (isCurrent) {
                return getSlot(entry);
            }
        }
        return Image.NULL;
    }

    /** Passes each slot that is due at {@code time}, possibly more than once, and changes nothing. */
    void forEachDue(long time, IntConsumer consumer) {
        if (!isDue(time)) {
            return;
        }
        if (getBlock() == Image.NULL) {
            consumer.accept(getInlineSlot(departure.image, getFields()));
        } else {
            visitDue(getBlock(), 0, time, consumer);
        }
    }

    /** Passes the slot of each entry, including the stale ones. */
    void forEachEntry(IntConsumer consumer) {
        Image image = departure.image;
        int block = getBlock();
        if (block != Image.NULL) {
            for (int index = 0; index < image.getInt(block); index++) {
                consumer.accept(getSlot(image.getLong(locateEntry(block, index))));
            }
        } else if (getInlineSlot(image, getFields()) != Image.NULL) {
            consumer.accept(getInlineSlot(image, getFields()));
        }
    }

    void clear() {
        int block = getBlock();
        if (block != Image.NULL) {
            departure.image.free(block, departure.image.getInt(block + BLOCK_BYTES_OFFSET));
        }
        departure.image.putInt(getFields() + BLOCK_FIELD_OFFSET, Image.NULL);
    }

    private void visitDue(int block, int index, long time, IntConsumer consumer) {
        if (index >= departure.image.getInt(block)) {
            return;
        }
        long entry = departure.image.getLong(locateEntry(block, index));
        if (getTime(entry) <= time) {
            // This holds for the entries of every format version.
            long dueTime = dueTimeFunction.getDueTime(getSlot(entry), getTime(entry));
            if (dueTime != NOT_QUEUED && dueTime <= time) {
                consumer.accept(getSlot(entry));
            }
            visitDue(block, 2 * index + 1, time, consumer);
            visitDue(block, 2 * index + 2, time, consumer);
        }
    }

    private void removeAt(int block, int removedIndex) {
        Image image = departure.image;
        int count = image.getInt(block) - 1;
        if (count == image.getInt(block + STALE_COUNT_OFFSET)) {
            clear();
            return;
        }
        image.putInt(block, count);
        if (removedIndex == count) {
            return;
        }
        replaceAt(block, removedIndex, image.getLong(locateEntry(block, count)));
        int blockBytes = image.getInt(block + BLOCK_BYTES_OFFSET);
        if (8 * locateEntry(0, count) <= blockBytes) {
            resize(count, blockBytes / 4);
        }
    }

    private void replaceAt(int block, int replacedIndex, long entry) {
        Image image = departure.image;
        int count = image.getInt(block);
        // The entry mostly belongs near the leaves, so the gap moves there first.
        int index = replacedIndex;
        for (int child = 2 * index + 1; child < count; child = 2 * index + 1) {
            long left = image.getLong(locateEntry(block, child));
            long right = child + 1 < count ? image.getLong(locateEntry(block, child + 1)) : left;
            boolean isRightEarlier = right - left < 0;
            image.putLong(locateEntry(block, index), isRightEarlier ? right : left);
            index = isRightEarlier ? child + 1 : child;
        }
        siftUp(block, index, entry);
        image.putLong(getFields(), getTime(image.getLong(locateEntry(block, 0))));
    }

    private void siftUp(int block, int startIndex, long entry) {
        Image image = departure.image;
        int index = startIndex;
        for (; index > 0; index = (index - 1) / 2) {
            long parent = image.getLong(locateEntry(block, (index - 1) / 2));
            if (entry - parent >= 0) {
                break;
            }
            image.putLong(locateEntry(block, index), parent);
        }
        image.putLong(locateEntry(block, index), entry);
    }

    /** A slot that was reused can have several entries, of which one stays. */
    private void removeStaleEntries(int block, int count) {
        long firstTime = departure.image.getLong(getFields());
        long firstEntry = packEntry(0, firstTime);
        long[] distances = IntStream.range(0, count)
                .mapToLong(index -> departure.image.getLong(locateEntry(block, index)))
                .filter(entry -> getDueTime(entry) != NOT_QUEUED)
                .map(entry -> packEntry(getSlot(entry), getDueTime(entry)) - firstEntry)
                .toArray();
        Arrays.sort(distances);
        clear();
        for (int index = 0; index < distances.length; index++) {
            if (index == 0 || distances[index] != distances[index - 1]) {
                add(getSlot(distances[index]), firstTime + (distances[index] >>> TIME_SHIFT));
            }
        }
    }

    private int resize(int count, int blockBytes) {
        Image image = departure.image;
        int block = image.allocateUncleared(blockBytes);
        if (count > 0) {
            image.moveBytes(getBlock(), block, locateEntry(0, count));
            clear();
        }
        image.putInt(block + BLOCK_BYTES_OFFSET, blockBytes);
        image.putInt(getFields() + BLOCK_FIELD_OFFSET, block);
        return block;
    }

    /** Returns {@link #NOT_QUEUED} for a stale entry. */
    private long getDueTime(long entry) {
        long entryTime = getTime(entry);
        long dueTime = dueTimeFunction.getDueTime(getSlot(entry), entryTime);
        return dueTime == entryTime || (dueTime > entryTime && departure.rules.postponesExpiryInPlace())
                ? dueTime
                : NOT_QUEUED;
    }

    private long getTime(long entry) {
        long firstTime = departure.image.getLong(getFields());
        return firstTime + ((entry - packEntry(0, firstTime)) >>> TIME_SHIFT);
    }

    private int getBlock() {
        return getBlock(departure.image, getFields());
    }

    private int getFields() {
        return departure.root + fieldsOffset;
    }

    /** Requires a queue without a block. Returns NULL if it is empty. */
    private static int getInlineSlot(Image image, int fields) {
        return image.getInt(fields + BLOCK_FIELD_OFFSET) & ~INLINE_FLAG;
    }

    private static long packEntry(int slot, long time) {
        return time << TIME_SHIFT | slot >>> SlotPool.SLOT_SHIFT;
    }

    private static int getSlot(long entry) {
        return ((int) entry & ((1 << TIME_SHIFT) - 1)) << SlotPool.SLOT_SHIFT;
    }

    private static int locateEntry(int block, int index) {
        return block + ENTRIES_OFFSET + index * Long.BYTES;
    }
}
