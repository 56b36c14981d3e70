package io.cinnabar.engine.segment;

import io.cinnabar.engine.table.KeyedHash;

/**
 * Maps segment keys to ids by linear probing, with a keyed hash, since a command may name any key. Unlike a library's
 * map it can load the entries of many keys at once, which the dispatcher's serial work depends on.
 */
final class SegmentIdMap {
    private static final int MIN_SLOT_COUNT = 16;

    /** By slot: the key's {@link KeyedHash#permuteKey}, then its id or {@link SegmentTable#ABSENT_ID}. */
    private long[] words;

    private int size;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long prefetchSum;

    SegmentIdMap(int expectedSize) {
        words = new long[2 * Integer.highestOneBit(MIN_SLOT_COUNT + 3 * expectedSize)];
    }

    int getSize() {
        return size;
    }

    int getId(long key) {
        return (int) words[findSlot(KeyedHash.permuteKey(key)) + 1];
    }

    /** Replaces each of the first {@code count} keys by its id. */
    void replaceByIds(long[] keys, int count) {
        for (int index = 0; index < count; index++) {
            keys[index] = KeyedHash.permuteKey(keys[index]);
        }
        long loaded = 0;
        for (int index = 0; index < count; index++) {
            loaded += words[getHomeSlot(keys[index])];
        }
        prefetchSum += loaded;
        for (int index = 0; index < count; index++) {
            keys[index] = words[findSlot(keys[index]) + 1];
        }
    }

    /** Adds an absent key. */
    void add(long key, int id) {
        if (3 * size++ >= words.length) {
            long[] oldWords = words;
            words = new long[2 * oldWords.length];
            for (int slot = 0; slot < oldWords.length; slot += 2) {
                if (oldWords[slot + 1] != SegmentTable.ABSENT_ID) {
                    put(oldWords[slot], oldWords[slot + 1]);
                }
            }
        }
        put(KeyedHash.permuteKey(key), id);
    }

    /** Removes a present key, and moves back the entries that had passed its slot. */
    void remove(long key) {
        int mask = words.length - 2;
        int freeSlot = findSlot(KeyedHash.permuteKey(key));
        for (int slot = (freeSlot + 2) & mask; words[slot + 1] != SegmentTable.ABSENT_ID; slot = (slot + 2) & mask) {
            if (((slot - getHomeSlot(words[slot])) & mask) >= ((slot - freeSlot) & mask)) {
                words[freeSlot] = words[slot];
                words[freeSlot + 1] = words[slot + 1];
                freeSlot = slot;
            }
        }
        words[freeSlot + 1] = SegmentTable.ABSENT_ID;
        size--;
    }

    private void put(long hash, long id) {
        int slot = findSlot(hash);
        words[slot] = hash;
        words[slot + 1] = id;
    }

    /** Returns the first word of the slot with {@code hash}, or of the free slot that would take it. */
    private int findSlot(long hash) {
        int slot = getHomeSlot(hash);
        while (words[slot + 1] != SegmentTable.ABSENT_ID && words[slot] != hash) {
            slot = (slot + 2) & (words.length - 2);
        }
        return slot;
    }

    private int getHomeSlot(long hash) {
        return (int) hash & (words.length - 2);
    }
}
