package io.cinnabar.engine.deduplication;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.CallerNames;
import java.util.HashMap;
import java.util.Map;

/**
 * The bytes of each retailer's results in one partition. A result counts until its retention end, which is rounded up by at
 * most half of its lifetime, so a retailer has a few entries for each doubling of the lifetime.
 *
 * <pre>
 * block  i32 entry count, i32 capacity, entries in no order
 * entry  i64 {@link CallerNames#hashTokenName hash of the name}, i64 end of the count in log time, i64 bytes
 * </pre>
 */
final class RetailerLedger {
    private static final int CAPACITY_OFFSET = 4;
    private static final int ENTRIES_OFFSET = 8;
    private static final int END_OFFSET = 8;
    private static final int BYTES_OFFSET = 16;
    private static final int ENTRY_BYTES = 24;
    private static final int MIN_CAPACITY = 5;
    private static final long MIN_STEP_MILLIS = 1024;

    private RetailerLedger() {}

    /** Follows the storing of a result, or the extension of its retention. */
    static void addBytes(Segment shared, long nameHash, int byteCount, long retentionEnd, long logTime) {
        Image image = shared.getImage();
        long stepMillis = Math.max(MIN_STEP_MILLIS, Long.highestOneBit(retentionEnd - logTime) / 2);
        long end = Math.ceilDiv(retentionEnd, stepMillis) * stepMillis;
        for (int index = 0; index < getCount(shared); index++) {
            int entry = locateEntry(shared, index);
            if (image.getLong(entry) == nameHash && image.getLong(entry + END_OFFSET) == end) {
                image.putLong(entry + BYTES_OFFSET, image.getLong(entry + BYTES_OFFSET) + byteCount);
                return;
            }
        }
        removeExpiredEntries(shared, logTime);
        int entry = appendEntry(shared);
        image.putLong(entry, nameHash);
        image.putLong(entry + END_OFFSET, end);
        image.putLong(entry + BYTES_OFFSET, byteCount);
    }

    /** Returns the bytes for each hash of a name. */
    static Map<Long, Long> sumBytes(Segment shared, long logTime) {
        Image image = shared.getImage();
        Map<Long, Long> bytesByNameHash = new HashMap<>();
        for (int index = 0; index < getCount(shared); index++) {
            int entry = locateEntry(shared, index);
            if (image.getLong(entry + END_OFFSET) >= logTime) {
                bytesByNameHash.merge(image.getLong(entry), image.getLong(entry + BYTES_OFFSET), Long::sum);
            }
        }
        return bytesByNameHash;
    }

    static void sweep(Segment shared, long logTime) {
        removeExpiredEntries(shared, logTime);
        if (getCount(shared) == 0) {
            clear(shared);
        }
    }

    static void clear(Segment shared) {
        int block = getBlock(shared);
        if (block != Image.NULL) {
            shared.getImage().free(block, getBlockBytes(shared.getImage().getInt(block + CAPACITY_OFFSET)));
            setBlock(shared, Image.NULL);
        }
    }

    private static void removeExpiredEntries(Segment shared, long logTime) {
        Image image = shared.getImage();
        for (int index = getCount(shared) - 1; index >= 0; index--) {
            int entry = locateEntry(shared, index);
            if (image.getLong(entry + END_OFFSET) < logTime) {
                int lastIndex = getCount(shared) - 1;
                if (index < lastIndex) {
                    image.moveBytes(locateEntry(shared, lastIndex), entry, ENTRY_BYTES);
                }
                image.putInt(getBlock(shared), lastIndex);
            }
        }
    }

    private static int appendEntry(Segment shared) {
        Image image = shared.getImage();
        int count = getCount(shared);
        int block = getBlock(shared);
        if (block == Image.NULL || count == image.getInt(block + CAPACITY_OFFSET)) {
            int capacity = Math.max(MIN_CAPACITY, 2 * count);
            int largerBlock = image.allocate(getBlockBytes(capacity));
            if (block != Image.NULL) {
                image.moveBytes(block, largerBlock, getBlockBytes(count));
                clear(shared);
            }
            image.putInt(largerBlock + CAPACITY_OFFSET, capacity);
            setBlock(shared, largerBlock);
        }
        image.putInt(getBlock(shared), count + 1);
        return locateEntry(shared, count);
    }

    private static int getCount(Segment shared) {
        int block = getBlock(shared);
        return block == Image.NULL ? 0 : shared.getImage().getInt(block);
    }

    private static int getBlock(Segment shared) {
        int root = shared.getRoot();
        return root == Image.NULL ? Image.NULL : shared.getImage().getInt(root + ResultStore.LEDGER_OFFSET);
    }

    private static void setBlock(Segment shared, int block) {
        shared.getImage().putInt(shared.getRoot() + ResultStore.LEDGER_OFFSET, block);
    }

    private static int locateEntry(Segment shared, int index) {
        return getBlock(shared) + getBlockBytes(index);
    }

    private static int getBlockBytes(int capacity) {
        return ENTRIES_OFFSET + capacity * ENTRY_BYTES;
    }
}
