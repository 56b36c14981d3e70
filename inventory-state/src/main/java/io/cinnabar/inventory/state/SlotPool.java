package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.KeyedHash;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Slots of 32 bytes in a {@link PageList}, identified by their offset. A record is a head slot, which only a {@link PoolCompaction} moves, and
 * optionally a chain of extension slots. The owner has three i32 fields for the pool: the first free slot, the number
 * of slots in use, and the page list. The pages are freed with the last slot.
 *
 * <pre>
 * head       0 i64 id high, 8 i64 id low, 16 i64 the owner's, 24 u64 state, whose top 2 bits are a kind other than 0
 * extension  0 7 x i32 words, 28 i32 the next extension / 32
 * free       28 i32 the next free slot / 32
 * </pre>
 */
final class SlotPool {
    static final int SLOT_BYTES = 32;
    static final int SLOT_SHIFT = Integer.numberOfTrailingZeros(SLOT_BYTES);
    static final int FIELDS_BYTES = 3 * Integer.BYTES;
    static final int BODY_OFFSET = 16;
    static final int STATE_OFFSET = 24;
    static final int KIND_SHIFT = Long.SIZE - 2;

    private static final int LINK_OFFSET = 28;
    private static final int WORDS_PER_EXTENSION = LINK_OFFSET / Integer.BYTES;
    static final int SLOTS_PER_PAGE = PageList.PAGE_BYTES / SLOT_BYTES;
    private static final int LISTED_SLOT_COUNT = 16 * SLOTS_PER_PAGE;
    private static final int COUNT_OFFSET = 4;
    private static final int PAGES_OFFSET = 8;

    private SlotPool() {}

    private static int getFirstFreeSlot(Image image, int pool) {
        return image.getInt(pool);
    }

    /** Returns the offset that {@link #predictSlot} reads beyond the pool's fields, or {@link Image#NULL}. */
    static int locatePrediction(Image image, int pool) {
        int slot = getFirstFreeSlot(image, pool);
        return slot != Image.NULL
                ? slot
                : PageList.locatePage(image, pool + PAGES_OFFSET, getUsedCount(image, pool) / SLOTS_PER_PAGE);
    }

    /** Returns the second free slot if that is needed, or else the first that was never used, or {@link Image#NULL}. */
    static int predictSlot(Image image, int pool, boolean needsSecond) {
        int slot = getFirstFreeSlot(image, pool);
        if (slot != Image.NULL) {
            return needsSecond ? getLink(image, slot) : Image.NULL;
        }
        int usedCount = getUsedCount(image, pool);
        return usedCount % SLOTS_PER_PAGE == 0 ? Image.NULL : getSlot(image, pool, usedCount);
    }

    static int getUsedCount(Image image, int pool) {
        return image.getInt(pool + COUNT_OFFSET);
    }

    /** Returns the number of slots, used or not. */
    static int getCapacity(Image image, int pool) {
        return PageList.getCount(image, pool + PAGES_OFFSET) * SLOTS_PER_PAGE;
    }

    static int getSlot(Image image, int pool, int slotIndex) {
        return PageList.getPage(image, pool + PAGES_OFFSET, slotIndex / SLOTS_PER_PAGE)
                + slotIndex % SLOTS_PER_PAGE * SLOT_BYTES;
    }

    /** Returns the kind of a head, or 0 for any other slot. */
    static int getKind(Image image, int slot) {
        return (int) (image.getLong(slot + STATE_OFFSET) >>> KIND_SHIFT);
    }

    static long getIdHigh(Image image, int head) {
        return image.getLong(head);
    }

    static long getIdLow(Image image, int head) {
        return image.getLong(head + Long.BYTES);
    }

    static boolean hasId(Image image, int head, long idHigh, long idLow) {
        return getIdHigh(image, head) == idHigh && getIdLow(image, head) == idLow;
    }

    static long hashId(Image image, int head) {
        return KeyedHash.hashId(getIdHigh(image, head), getIdLow(image, head));
    }

    /** Returns the first head that satisfies {@code predicate}, or {@link Image#NULL}. It may free that head only. */
    static int findHead(Image image, int pool, IntPredicate predicate) {
        int[] heads = new int[LISTED_SLOT_COUNT];
        for (int first = 0; first < getCapacity(image, pool); first += LISTED_SLOT_COUNT) {
            for (int number = 0, count = listHeads(image, pool, first, heads); number < count; number++) {
                if (predicate.test(heads[number])) {
                    return heads[number];
                }
            }
        }
        return Image.NULL;
    }

    /** Passes the heads from slot index {@code firstIndex} on. Returns the index of the first that is refused, or -1. */
    static int visitHeads(Image image, int pool, int firstIndex, IntPredicate visitor) {
        for (int slotIndex = firstIndex; slotIndex < getCapacity(image, pool); slotIndex++) {
            int slot = getSlot(image, pool, slotIndex);
            if (getKind(image, slot) != 0 && !visitor.test(slot)) {
                return slotIndex;
            }
        }
        return -1;
    }

    /** Adds each head to an index of ids, with {@code flags} in its value. */
    static void indexHeads(Image image, int pool, int flags, HashIndex.Builder index) {
        int[] heads = new int[LISTED_SLOT_COUNT];
        for (int first = 0; first < getCapacity(image, pool); first += LISTED_SLOT_COUNT) {
            for (int number = 0, count = listHeads(image, pool, first, heads); number < count; number++) {
                index.add(hashId(image, heads[number]), heads[number] | flags);
            }
        }
    }

    /** Lists the heads among {@link #LISTED_SLOT_COUNT} slots from index {@code first}, and returns their number. */
    private static int listHeads(Image image, int pool, int first, int[] heads) {
        int end = Math.min(first + LISTED_SLOT_COUNT, getCapacity(image, pool));
        for (int slotIndex = first; slotIndex < end; slotIndex += SLOTS_PER_PAGE) {
            image.loadBlock(getSlot(image, pool, slotIndex), PageList.PAGE_BYTES);
        }
        int count = 0;
        for (int slotIndex = first; slotIndex < end; slotIndex += SLOTS_PER_PAGE) {
            int page = getSlot(image, pool, slotIndex);
            for (int offset = 0; offset < PageList.PAGE_BYTES; offset += SLOT_BYTES) {
                heads[count] = page + offset;
                count += -getKind(image, page + offset) >>> (Integer.SIZE - 1);
            }
        }
        return count;
    }

    static void forEachHead(Image image, int pool, IntConsumer consumer) {
        findHead(image, pool, head -> {
            consumer.accept(head);
            return false;
        });
    }

    /** Returns a slot with the id. The caller writes its body and state. */
    static int allocateHead(Image image, int pool, long idHigh, long idLow) {
        int head = allocate(image, pool);
        image.putLong(head, idHigh);
        image.putLong(head + Long.BYTES, idLow);
        return head;
    }

    static void free(Image image, int pool, int slot) {
        int usedCount = getUsedCount(image, pool) - 1;
        setLink(image, slot, getFirstFreeSlot(image, pool));
        setFields(image, pool, slot, usedCount);
        if (usedCount == 0) {
            clear(image, pool);
        }
    }

    static void clear(Image image, int pool) {
        PageList.clear(image, pool + PAGES_OFFSET);
        setFields(image, pool, Image.NULL, 0);
    }

    /** Frees pages that have no slot in use. {@code firstFreeSlot} starts a list of all unused slots of the others. */
    static void removePages(Image image, int pool, IntPredicate isRemoved, int firstFreeSlot) {
        PageList.removePages(image, pool + PAGES_OFFSET, isRemoved);
        setFields(image, pool, firstFreeSlot, getUsedCount(image, pool));
    }

    /** Stores the first {@code wordCount} words in a chain of extensions, and returns its first slot. */
    static int writeExtensions(Image image, int pool, int[] words, int wordCount) {
        int next = Image.NULL;
        for (int end = wordCount; end > 0; ) {
            int start = (end - 1) / WORDS_PER_EXTENSION * WORDS_PER_EXTENSION;
            int slot = allocate(image, pool);
            for (int index = start; index < end; index++) {
                image.putInt(slot + (index - start) * Integer.BYTES, words[index]);
            }
            setLink(image, slot, next);
            next = slot;
            end = start;
        }
        return next;
    }

    /** Copies a chain to {@code words}, which needs room for the unused words of the last slot too. */
    static void readExtensions(Image image, int first, int[] words) {
        int index = 0;
        for (int slot = first; slot != Image.NULL; slot = getLink(image, slot)) {
            for (int offset = 0; offset < LINK_OFFSET; offset += Integer.BYTES) {
                words[index++] = image.getInt(slot + offset);
            }
        }
    }

    static int getExtensionWord(Image image, int first, int wordIndex) {
        int slot = first;
        int index = wordIndex;
        for (; index >= WORDS_PER_EXTENSION; index -= WORDS_PER_EXTENSION) {
            slot = getLink(image, slot);
        }
        return image.getInt(slot + index * Integer.BYTES);
    }

    static void freeExtensions(Image image, int pool, int first) {
        for (int slot = first; slot != Image.NULL; ) {
            int next = getLink(image, slot);
            free(image, pool, slot);
            slot = next;
        }
    }

    private static int allocate(Image image, int pool) {
        int usedCount = getUsedCount(image, pool);
        int slot = getFirstFreeSlot(image, pool);
        setFields(image, pool, slot == Image.NULL ? Image.NULL : getLink(image, slot), usedCount + 1);
        if (slot != Image.NULL) {
            return slot;
        }
        // With an empty free list, the slots in use are exactly the first ones.
        return usedCount % SLOTS_PER_PAGE == 0
                ? PageList.addPage(image, pool + PAGES_OFFSET)
                : getSlot(image, pool, usedCount);
    }

    private static void setFields(Image image, int pool, int firstFreeSlot, int usedCount) {
        image.putLong(pool, (long) usedCount << Integer.SIZE | firstFreeSlot);
    }

    static int getLink(Image image, int slot) {
        return image.getInt(slot + LINK_OFFSET) << SLOT_SHIFT;
    }

    static void setLink(Image image, int slot, int next) {
        image.putInt(slot + LINK_OFFSET, next >>> SLOT_SHIFT);
    }
}
