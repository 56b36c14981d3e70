package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.Prefetcher;
import io.cinnabar.engine.partition.IndexBuffer;
import io.cinnabar.engine.partition.Segment;

/**
 * A multimap from keyed hashes to positive values, in an index of a segment. It stores only 8 bits of a hash, so the
 * owner checks each candidate, and builds a larger index from the image when this one is full.
 *
 * <pre>
 * group  12 x u8 tag or 0, i32 the number of values that passed this group because it was full, 12 x i32 value
 * </pre>
 */
final class HashIndex {
    static final int END = 0;

    private static final int GROUP_BYTES = Image.LINE_BYTES;
    private static final int LANE_COUNT = 12;
    private static final int OVERFLOW_OFFSET = LANE_COUNT;
    private static final int VALUES_OFFSET = 16;

    // The mean number of values in a group: at most, and in an index that replaces a full one.
    private static final int MAX_LOAD = 10;

    private static final int GROWN_LOAD = 6;

    /** A segment rounds the length of a large index up to this many groups. */
    private static final int GROUPS_PER_PAGE = 4096 / GROUP_BYTES;

    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

    /** Fills an empty index. It counts the values of each group, which is faster than searching for a free lane. */
    final class Builder {
        private final byte[] valueCounts;

        private Builder(int groupCount) {
            valueCounts = new byte[groupCount];
        }

        void add(long hash, int value) {
            int offset = getHomeGroup(buffer, hash);
            while (valueCounts[offset >>> Image.LINE_SHIFT] == LANE_COUNT) {
                addOverflow(offset, 1);
                offset = getNextGroup(buffer, offset);
            }
            setLane(offset, valueCounts[offset >>> Image.LINE_SHIFT]++, hash, value);
        }
    }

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

    /** Loads the group at which a search for {@code hash} starts. */
    static void prefetch(IndexBuffer index, long hash, Prefetcher prefetcher) {
        index.prefetch(getHomeGroup(index, hash), prefetcher);
    }

    /** Returns the first value of the prefetched group that may have {@code hash}, or {@link #END}. */
    static int predictValue(IndexBuffer index, long hash, Prefetcher prefetcher) {
        if (index.getLength() == 0) {
            return END;
        }
        int home = getHomeGroup(index, hash);
        long matches = matchTags(index, home, getTag(hash) * LOW_BITS);
        if (matches != 0) {
            return index.getInt(locateValue(home, matches));
        }
        if (index.getInt(home + OVERFLOW_OFFSET) != 0) {
            index.prefetch(getNextGroup(index, home), prefetcher);
        }
        return END;
    }

    void wrap(Segment segment) {
        segment.wrapIndex(indexNumber, buffer);
    }

    boolean exists() {
        return buffer.getLength() != 0;
    }

    boolean canHold(int valueCount) {
        return valueCount <= (buffer.getLength() >>> Image.LINE_SHIFT) * MAX_LOAD;
    }

    void drop(Segment segment) {
        segment.resizeIndex(indexNumber, 0, 0, buffer);
    }

    /** Replaces the index by an empty one with room for {@code valueCount}, which the result must fill. */
    Builder rebuild(Segment segment, int valueCount) {
        segment.resizeIndex(indexNumber, computeGroupCount(valueCount) * GROUP_BYTES, 0, buffer);
        return new Builder(buffer.getLength() / GROUP_BYTES);
    }

    /** Returns the first value that may have {@code hash}, or {@link #END}. */
    int findFirst(long hash) {
        tagPattern = getTag(hash) * LOW_BITS;
        homeGroup = getHomeGroup(buffer, hash);
        group = homeGroup;
        remainingMatches = matchTags(buffer, group, tagPattern);
        return findNext();
    }

    int findNext() {
        while (remainingMatches == 0) {
            if (buffer.getInt(group + OVERFLOW_OFFSET) == 0 || getNextGroup(buffer, group) == homeGroup) {
                return END;
            }
            group = getNextGroup(buffer, group);
            remainingMatches = matchTags(buffer, group, tagPattern);
        }
        int value = buffer.getInt(locateValue(group, remainingMatches));
        remainingMatches &= remainingMatches - 1;
        return value;
    }

    void add(long hash, int value) {
        for (int offset = getHomeGroup(buffer, hash); ; offset = getNextGroup(buffer, offset)) {
            long emptyTags = matchTags(buffer, offset, 0);
            if (emptyTags != 0) {
                setLane(offset, getLane(emptyTags), hash, value);
                return;
            }
            addOverflow(offset, 1);
        }
    }

    /** Removes a value that was added with {@code hash}. */
    void remove(long hash, int value) {
        for (int offset = getHomeGroup(buffer, hash), left = buffer.getLength(); left > 0; left -= GROUP_BYTES) {
            for (long matches = matchTags(buffer, offset, getTag(hash) * LOW_BITS);
                    matches != 0;
                    matches &= matches - 1) {
                if (buffer.getInt(locateValue(offset, matches)) == value) {
                    buffer.putByte(offset + getLane(matches), (byte) 0);
                    return;
                }
            }
            addOverflow(offset, -1);
            offset = getNextGroup(buffer, offset);
        }
        throw new IllegalStateException("indexNumber=%d lacks value=%d".formatted(indexNumber, value));
    }

    /** Follows the sizes through which an index grows, so that one that is built after a restart is never larger. */
    private static int computeGroupCount(int valueCount) {
        int groupCount = 0;
        while (groupCount * MAX_LOAD < valueCount) {
            groupCount = groupCount * MAX_LOAD / GROWN_LOAD + 1;
            groupCount = groupCount < 16 * GROUPS_PER_PAGE
                    ? groupCount
                    : Math.ceilDiv(groupCount, GROUPS_PER_PAGE) * GROUPS_PER_PAGE;
        }
        return groupCount;
    }

    private void setLane(int offset, int lane, long hash, int value) {
        buffer.putByte(offset + lane, (byte) getTag(hash));
        buffer.putInt(offset + VALUES_OFFSET + lane * Integer.BYTES, value);
    }

    private void addOverflow(int offset, int delta) {
        buffer.putInt(offset + OVERFLOW_OFFSET, buffer.getInt(offset + OVERFLOW_OFFSET) + delta);
    }

    private static int getHomeGroup(IndexBuffer index, long hash) {
        return (int) (((hash >>> Integer.SIZE) * index.getLength()) >>> Integer.SIZE) & -GROUP_BYTES;
    }

    private static int getNextGroup(IndexBuffer index, int offset) {
        return offset + GROUP_BYTES == index.getLength() ? 0 : offset + GROUP_BYTES;
    }

    private static long getTag(long hash) {
        return Math.max(1, (int) hash & 0xFF);
    }

    /** Returns a bit for each tag that equals those of {@code pattern}: bit 7 of its byte, or bit 3 from lane 8 on. */
    private static long matchTags(IndexBuffer index, int offset, long pattern) {
        long upperMatches = findZeroBytes(index.getLong(offset + Long.BYTES) ^ pattern) & 0xFFFF_FFFFL;
        return findZeroBytes(index.getLong(offset) ^ pattern) | upperMatches >>> 4;
    }

    private static long findZeroBytes(long word) {
        return ~(((word & ~HIGH_BITS) + ~HIGH_BITS) | word) & HIGH_BITS;
    }

    /** Returns the lane of the lowest bit of {@link #matchTags}. */
    private static int getLane(long matches) {
        int bit = Long.numberOfTrailingZeros(matches);
        return bit >>> 3 | (~bit & 4) << 1;
    }

    private static int locateValue(int groupOffset, long matches) {
        return groupOffset + VALUES_OFFSET + getLane(matches) * Integer.BYTES;
    }
}
