package io.cinnabar.inventory;

import java.util.Arrays;

/**
 * Selects the bookings with the lowest unsigned ids from a scan. It is a bounded max-heap in one array, so most of a
 * long scan costs one comparison per booking and no alshare.
 */
final class LowestBookings {
    // The words of an entry.
    private static final int ID_HIGH = 0;
    private static final int ID_LOW = 1;
    private static final int SHARE = 2;
    private static final int ENTRY_WORDS = 3;

    private long[] words = {};
    private int maxCount;
    private int count;

    static boolean isLess(long idHigh, long idLow, long otherHigh, long otherLow) {
        return idHigh != otherHigh
                ? Long.compareUnsigned(idHigh, otherHigh) < 0
                : Long.compareUnsigned(idLow, otherLow) < 0;
    }

    void reset(int newMaxCount) {
        maxCount = newMaxCount;
        count = 0;
        if (words.length < maxCount * ENTRY_WORDS) {
            words = Arrays.copyOf(words, maxCount * ENTRY_WORDS);
        }
    }

    void offer(long idHigh, long idLow, int share) {
        if (count < maxCount) {
            siftUp(count++, idHigh, idLow, share);
        } else if (isBelow(idHigh, idLow, 0)) {
            siftDown(count, idHigh, idLow, share);
        }
    }

    /** Ends the scan and puts the entries in ascending order. Returns their count. */
    int sort() {
        for (int last = count - 1; last > 0; last--) {
            long idHigh = getWord(last, ID_HIGH);
            long idLow = getWord(last, ID_LOW);
            long share = getWord(last, SHARE);
            move(0, last);
            siftDown(last, idHigh, idLow, share);
        }
        return count;
    }

    int getShare(int index) {
        return (int) getWord(index, SHARE);
    }

    private void siftUp(int startIndex, long idHigh, long idLow, long share) {
        int index = startIndex;
        for (; index > 0 && !isBelow(idHigh, idLow, (index - 1) / 2); index = (index - 1) / 2) {
            move((index - 1) / 2, index);
        }
        set(index, idHigh, idLow, share);
    }

    /** Replaces the root of the heap of the first {@code heapCount} entries. */
    private void siftDown(int heapCount, long idHigh, long idLow, long share) {
        int index = 0;
        for (int child = 1; child < heapCount; child = 2 * index + 1) {
            if (child + 1 < heapCount && isBelow(getWord(child, ID_HIGH), getWord(child, ID_LOW), child + 1)) {
                child++;
            }
            if (!isBelow(idHigh, idLow, child)) {
                break;
            }
            move(child, index);
            index = child;
        }
        set(index, idHigh, idLow, share);
    }

    private boolean isBelow(long idHigh, long idLow, int index) {
        return isLess(idHigh, idLow, getWord(index, ID_HIGH), getWord(index, ID_LOW));
    }

    private void move(int sourceIndex, int targetIndex) {
        set(targetIndex, getWord(sourceIndex, ID_HIGH), getWord(sourceIndex, ID_LOW), getWord(sourceIndex, SHARE));
    }

    private void set(int index, long idHigh, long idLow, long share) {
        words[index * ENTRY_WORDS + ID_HIGH] = idHigh;
        words[index * ENTRY_WORDS + ID_LOW] = idLow;
        words[index * ENTRY_WORDS + SHARE] = share;
    }

    private long getWord(int index, int word) {
        return words[index * ENTRY_WORDS + word];
    }
}
