package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Prefetcher;
import io.cinnabar.engine.partition.IndexBuffer;
import io.cinnabar.engine.partition.Segment;

/**
 * A multimap from keyed hashes to positive values, in an index of a segment. It stores only 8 bits of a hash, so the
 * owner checks each candidate, and builds a larger index from the image when this one is full.
 *
 * <pre>
 * group  6 x u8 tag or 0, u16 the number of values that passed this group because it was full, 6 x i32 value
 * </pre>
 */
final class HashIndex {
    static final int END = 0;

    private static final int GROUP_BYTES = 32;
    private static final int VALUES_OFFSET = 8;
    private static final int MAX_MEAN_VALUES_PER_GROUP = 5;
    private static final long LOW_BITS = 0x0101_0101_0101L;
    private static final long HIGH_BITS = LOW_BITS << 7;
    private static final int OVERFLOW_SHIFT = 48;
    private static final long MAX_OVERFLOW_COUNT = 0xFFFF;

    private final IndexBuffer buffer = new IndexBuffer();
    private final int indexNumber;

    // The position of the current search.
    private long tagPattern;
    private long remainingMatches;
    private int group;
    private int homeGroup;

    HashIndex(int indexNumber) {
        this.indexNumber = indexNumber;
    }

    void wrap(Segment segment) {
        segment.wrapIndex(indexNumber, buffer);
    }

    boolean exists() {
        return buffer.getLength() != 0;
    }

    boolean canHold(int valueCount) {
        return valueCount <= buffer.getLength() / GROUP_BYTES * MAX_MEAN_VALUES_PER_GROUP;
    }

    /** Replaces the index by an empty one with room for twice {@code valueCount}. A count of 0 frees it. */
    void reset(Segment segment, int valueCount) {
        segment.resizeIndex(
                indexNumber, Math.ceilDiv(2 * valueCount, MAX_MEAN_VALUES_PER_GROUP) * GROUP_BYTES, 0, buffer);
    }

    void prefetch(long hash, Prefetcher prefetcher) {
        buffer.prefetch(getHomeGroup(hash), prefetcher);
    }

    /** Returns the first value that may have {@code hash}, or {@link #END}. */
    int findFirst(long hash) {
        tagPattern = getTag(hash) * LOW_BITS;
        homeGroup = getHomeGroup(hash);
        group = homeGroup;
        remainingMatches = findZeroTags(buffer.getLong(group) ^ tagPattern);
        return findNext();
    }

    int findNext() {
        while (remainingMatches == 0) {
            if (buffer.getLong(group) >>> OVERFLOW_SHIFT == 0 || getNextGroup(group) == homeGroup) {
                return END;
            }
            group = getNextGroup(group);
            remainingMatches = findZeroTags(buffer.getLong(group) ^ tagPattern);
        }
        int value = buffer.getInt(locateValue(group, remainingMatches));
        remainingMatches &= remainingMatches - 1;
        return value;
    }

    void add(long hash, int value) {
        for (int offset = getHomeGroup(hash); ; offset = getNextGroup(offset)) {
            long tags = buffer.getLong(offset);
            long emptyTags = findZeroTags(tags);
            if (emptyTags != 0) {
                buffer.putLong(offset, tags | getTag(hash) << (Long.numberOfTrailingZeros(emptyTags) & -Byte.SIZE));
                buffer.putInt(locateValue(offset, emptyTags), value);
                return;
            }
            addOverflow(offset, 1);
        }
    }

    /** Removes a value that was added with {@code hash}. */
    void remove(long hash, int value) {
        for (int offset = getHomeGroup(hash), left = buffer.getLength(); left > 0; left -= GROUP_BYTES) {
            long tags = buffer.getLong(offset);
            for (long matches = findZeroTags(tags ^ getTag(hash) * LOW_BITS); matches != 0; matches &= matches - 1) {
                if (buffer.getInt(locateValue(offset, matches)) == value) {
                    buffer.putLong(offset, tags & ~(0xFFL << (Long.numberOfTrailingZeros(matches) & -Byte.SIZE)));
                    return;
                }
            }
            addOverflow(offset, -1);
            offset = getNextGroup(offset);
        }
        throw new IllegalStateException("indexNumber=%d lacks value=%d".formatted(indexNumber, value));
    }

    /** A count that has saturated stays, which only lengthens searches. */
    private void addOverflow(int offset, long delta) {
        long tags = buffer.getLong(offset);
        if (tags >>> OVERFLOW_SHIFT != MAX_OVERFLOW_COUNT) {
            buffer.putLong(offset, tags + (delta << OVERFLOW_SHIFT));
        }
    }

    private int getHomeGroup(long hash) {
        return (int) (((hash >>> Integer.SIZE) * buffer.getLength()) >>> Integer.SIZE) & -GROUP_BYTES;
    }

    private int getNextGroup(int offset) {
        return offset + GROUP_BYTES == buffer.getLength() ? 0 : offset + GROUP_BYTES;
    }

    private static long getTag(long hash) {
        return Math.max(1, hash & 0xFF);
    }

    /** Returns the high bit of each of the six tags that is 0. */
    private static long findZeroTags(long tags) {
        long lowerBits = HIGH_BITS - LOW_BITS;
        return ~(((tags & lowerBits) + lowerBits) | tags) & HIGH_BITS;
    }

    private static int locateValue(int groupOffset, long matches) {
        return groupOffset + VALUES_OFFSET + Long.numberOfTrailingZeros(matches) / Byte.SIZE * Integer.BYTES;
    }
}
