package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Frees the emptiest pages of a departure's {@link SlotPool} of shares, by moving their slots to free ones in other pages.
 * Its constants decide the stored bytes. See journal/timed-ids.md.
 */
final class PoolCompaction {
    @FunctionalInterface
    interface HeadListener {
        void onMove(int oldHead, int newHead);
    }

    private static final int MIN_SPARE_SLOT_COUNT = 4;
    private static final int SPARE_SLOT_DIVISOR = 64;

    private final Image image;
    private final int pool;

    /** Sorted. The sets below are indexed by positions in this array, and by slots in that order. */
    private final int[] pages;

    private final BitSet pinnedPages = new BitSet();
    private final BitSet freedPages = new BitSet();
    private final BitSet usedSlots = new BitSet();
    private int freeSlotIndex;

    PoolCompaction(Image image, int pool) {
        this.image = image;
        this.pool = pool;
        pages = IntStream.range(0, SlotPool.getCapacity(image, pool) / SlotPool.SLOTS_PER_PAGE)
                .map(pageIndex -> SlotPool.getSlot(image, pool, pageIndex * SlotPool.SLOTS_PER_PAGE))
                .sorted()
                .toArray();
    }

    static int countSurplusPages(Image image, int pool) {
        int usedCount = SlotPool.getUsedCount(image, pool);
        int keptCount = usedCount + MIN_SPARE_SLOT_COUNT + usedCount / SPARE_SLOT_DIVISOR;
        return Math.max(0, SlotPool.getCapacity(image, pool) - keptCount) / SlotPool.SLOTS_PER_PAGE;
    }

    /** Keeps the page of {@code slot}, whether or not that is in use. */
    void pinSlot(int slot) {
        pinnedPages.set(findPageIndex(slot));
    }

    /** {@code listener} is called once a head is at both offsets. */
    void freeSurplusPages(HeadListener listener) {
        IntStream.Builder headBuilder = IntStream.builder();
        SlotPool.forEachHead(image, pool, headBuilder);
        int[] heads = headBuilder.build().toArray();
        for (int head : heads) {
            markUsed(head);
            for (int slot = BookingRecordCodec.getExtension(image, head);
                    slot != Image.NULL;
                    slot = SlotPool.getLink(image, slot)) {
                markUsed(slot);
            }
        }
        selectFreedPages();
        if (freedPages.isEmpty()) {
            return;
        }
        for (int head : heads) {
            moveExtensions(head);
            if (isInFreedPage(head)) {
                listener.onMove(head, moveSlot(head));
            }
        }
        int firstFreeSlot = Image.NULL;
        for (int slot = takeFreeSlot(); slot != Image.NULL; slot = takeFreeSlot()) {
            SlotPool.setLink(image, slot, firstFreeSlot);
            firstFreeSlot = slot;
        }
        SlotPool.removePages(image, pool, this::isInFreedPage, firstFreeSlot);
    }

    private void selectFreedPages() {
        int[] usedCounts = new int[pages.length];
        usedSlots.stream().forEach(slotIndex -> usedCounts[slotIndex / SlotPool.SLOTS_PER_PAGE]++);
        IntStream.range(0, pages.length)
                .filter(pageIndex -> !pinnedPages.get(pageIndex))
                .boxed()
                .sorted(Comparator.comparingInt(pageIndex -> usedCounts[pageIndex]))
                .limit(countSurplusPages(image, pool))
                .forEach(freedPages::set);
    }

    private void moveExtensions(int head) {
        int slot = BookingRecordCodec.getExtension(image, head);
        if (slot != Image.NULL && isInFreedPage(slot)) {
            slot = moveSlot(slot);
            BookingRecordCodec.setExtension(image, head, slot);
        }
        for (; slot != Image.NULL; slot = SlotPool.getLink(image, slot)) {
            int next = SlotPool.getLink(image, slot);
            if (next != Image.NULL && isInFreedPage(next)) {
                SlotPool.setLink(image, slot, moveSlot(next));
            }
        }
    }

    private int moveSlot(int slot) {
        int target = takeFreeSlot();
        image.moveBytes(slot, target, SlotPool.SLOT_BYTES);
        return target;
    }

    /** Returns the next free slot of a page that stays, or {@link Image#NULL}. */
    private int takeFreeSlot() {
        while (true) {
            int slotIndex = usedSlots.nextClearBit(freeSlotIndex);
            int pageIndex = slotIndex / SlotPool.SLOTS_PER_PAGE;
            if (pageIndex >= pages.length) {
                return Image.NULL;
            }
            freeSlotIndex = slotIndex + 1;
            if (!freedPages.get(pageIndex)) {
                return pages[pageIndex] + slotIndex % SlotPool.SLOTS_PER_PAGE * SlotPool.SLOT_BYTES;
            }
        }
    }

    private void markUsed(int slot) {
        int pageIndex = findPageIndex(slot);
        usedSlots.set(pageIndex * SlotPool.SLOTS_PER_PAGE + (slot - pages[pageIndex]) / SlotPool.SLOT_BYTES);
    }

    private boolean isInFreedPage(int slot) {
        return freedPages.get(findPageIndex(slot));
    }

    private int findPageIndex(int slot) {
        int index = Arrays.binarySearch(pages, slot);
        return index >= 0 ? index : -index - 2;
    }
}
