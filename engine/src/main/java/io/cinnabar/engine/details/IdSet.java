package io.cinnabar.engine.details;

import org.agrona.collections.Long2LongHashMap;

/** A set of ids of details, with one word for each 64 consecutive ids of which it has any. Not thread-safe. */
final class IdSet {
    private final Long2LongHashMap wordsByNumber = new Long2LongHashMap(0);

    void add(long id) {
        wordsByNumber.put(id / Long.SIZE, wordsByNumber.get(id / Long.SIZE) | 1L << id);
    }

    boolean contains(long id) {
        return (wordsByNumber.get(id / Long.SIZE) & 1L << id) != 0;
    }
}
