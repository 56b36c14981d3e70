package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import java.util.function.IntPredicate;

/**
 * A list of pages, which never move. A field of the owner has the offset of the list's block: an i32 count, then
 * the i32 offset of each page.
 */
final class PageList {
    static final int PAGE_BYTES = 512;

    private PageList() {}

    static int getCount(Image image, int field) {
        int list = image.getInt(field);
        return list == Image.NULL ? 0 : image.getInt(list);
    }

    static int getPage(Image image, int field, int pageIndex) {
        return image.getInt(locatePage(image, field, pageIndex));
    }

    /** Returns where the list has the offset of a page. */
    static int locatePage(Image image, int field, int pageIndex) {
        return image.getInt(field) + (1 + pageIndex) * Integer.BYTES;
    }

    /** Appends a zeroed page, and returns its offset. */
    static int addPage(Image image, int field) {
        int count = getCount(image, field);
        int list = image.getInt(field);
        if (count == 0 || getListBytes(count + 1) > getListBytes(count)) {
            int oldList = list;
            list = image.allocate(getListBytes(count + 1));
            image.putInt(field, list);
            if (count > 0) {
                image.moveBytes(oldList, list, getListBytes(count));
                image.free(oldList, getListBytes(count));
            }
        }
        int page = image.allocate(PAGE_BYTES);
        image.putInt(list + (1 + count) * Integer.BYTES, page);
        image.putInt(list, count + 1);
        return page;
    }

    /** Frees the pages whose offsets satisfy {@code isRemoved}, and puts the last ones in their positions. One must stay. */
    static void removePages(Image image, int field, IntPredicate isRemoved) {
        int oldCount = getCount(image, field);
        int count = oldCount;
        for (int pageIndex = oldCount - 1; pageIndex >= 0; pageIndex--) {
            int page = getPage(image, field, pageIndex);
            if (isRemoved.test(page)) {
                image.free(page, PAGE_BYTES);
                image.putInt(locatePage(image, field, pageIndex), getPage(image, field, --count));
            }
        }
        int list = image.getInt(field);
        image.putInt(list, count);
        if (getListBytes(count) < getListBytes(oldCount)) {
            int newList = image.allocate(getListBytes(count));
            image.moveBytes(list, newList, getListBytes(count));
            image.free(list, getListBytes(oldCount));
            image.putInt(field, newList);
        }
    }

    static void clear(Image image, int field) {
        int count = getCount(image, field);
        if (count > 0) {
            for (int pageIndex = count - 1; pageIndex >= 0; pageIndex--) {
                image.free(getPage(image, field, pageIndex), PAGE_BYTES);
            }
            image.free(image.getInt(field), getListBytes(count));
            image.putInt(field, Image.NULL);
        }
    }

    private static int getListBytes(int count) {
        return Math.max(Image.LINE_BYTES, 2 * Integer.highestOneBit(count) * Integer.BYTES);
    }
}
