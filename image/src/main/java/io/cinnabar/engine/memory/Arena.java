package io.cinnabar.engine.memory;

import java.util.BitSet;
import org.agrona.UnsafeApi;

/**
 * Allocates small blocks from chunks by best fit, in constant time, and merges adjacent free blocks so that the space
 * that growing indexes leave behind serves any size. Thread-safe.
 *
 * <p>An allocated block has no header. A free one starts with its size and its list links, and ends with its size. A
 * chunk starts with one bit per granule, which is set for the first and last granule of each free block.
 */
final class Arena {
    static final int GRANULE_BYTES = 64;
    static final int MAX_BLOCK_BYTES = 32 << 10;

    static final int CHUNK_BYTES = 256 << 10;
    private static final int BITMAP_BYTES = CHUNK_BYTES / GRANULE_BYTES / Byte.SIZE;
    private static final int USABLE_BYTES = CHUNK_BYTES - BITMAP_BYTES;
    private static final int LAST_LIST = MAX_BLOCK_BYTES / GRANULE_BYTES;
    private static final int NEXT_OFFSET = 8;
    private static final int PREVIOUS_OFFSET = 16;

    private final PageAllocator pages;

    /** The free blocks by granule count; the last list also has the larger ones. */
    private final long[] listHeads = new long[LAST_LIST + 1];

    private final BitSet nonEmptyLists = new BitSet(LAST_LIST + 1);

    Arena(PageAllocator pages) {
        this.pages = pages;
    }

    /** {@code byteCount} is a positive multiple of the granule size, here and in {@link #free}. */
    synchronized long allocate(int byteCount) {
        int list = nonEmptyLists.nextSetBit(byteCount / GRANULE_BYTES);
        long address = list < 0 ? addChunk() : listHeads[list];
        int freeBytes = list < 0 ? USABLE_BYTES : removeFreeBlock(address);
        if (freeBytes > byteCount) {
            addFreeBlock(address + byteCount, freeBytes - byteCount);
        }
        return address;
    }

    synchronized void free(long address, int byteCount) {
        long start = address;
        long end = address + byteCount;
        if (isBoundary(start) || isBoundary(end - GRANULE_BYTES)) {
            throw new IllegalStateException(
                    "address=%x with byteCount=%d is already free".formatted(address, byteCount));
        }
        if (end % CHUNK_BYTES != 0 && isBoundary(end)) {
            end += removeFreeBlock(end);
        }
        if (isBoundary(start - GRANULE_BYTES)) {
            start -= UnsafeApi.getInt(start - Integer.BYTES);
            removeFreeBlock(start);
        }
        if (end - start == USABLE_BYTES) {
            pages.free(start - BITMAP_BYTES, CHUNK_BYTES);
        } else {
            addFreeBlock(start, (int) (end - start));
        }
    }

    /** Returns the start of a new chunk's usable bytes. */
    private long addChunk() {
        long chunk = pages.allocate(CHUNK_BYTES, CHUNK_BYTES);
        UnsafeApi.setMemory(chunk, BITMAP_BYTES, (byte) 0);
        return chunk + BITMAP_BYTES;
    }

    private void addFreeBlock(long address, int byteCount) {
        int list = getList(byteCount);
        long next = listHeads[list];
        UnsafeApi.putInt(address, byteCount);
        UnsafeApi.putLong(address + NEXT_OFFSET, next);
        UnsafeApi.putInt(address + byteCount - Integer.BYTES, byteCount);
        if (next == 0) {
            nonEmptyLists.set(list);
        } else {
            UnsafeApi.putLong(next + PREVIOUS_OFFSET, address);
        }
        listHeads[list] = address;
        setBoundaries(address, byteCount, true);
    }

    /** Returns the block's size. The previous link of a list's head is not maintained, which saves a cache miss. */
    private int removeFreeBlock(long address) {
        int byteCount = UnsafeApi.getInt(address);
        int list = getList(byteCount);
        long next = UnsafeApi.getLong(address + NEXT_OFFSET);
        if (listHeads[list] == address) {
            listHeads[list] = next;
            nonEmptyLists.set(list, next != 0);
        } else {
            long previous = UnsafeApi.getLong(address + PREVIOUS_OFFSET);
            UnsafeApi.putLong(previous + NEXT_OFFSET, next);
            if (next != 0) {
                UnsafeApi.putLong(next + PREVIOUS_OFFSET, previous);
            }
        }
        setBoundaries(address, byteCount, false);
        return byteCount;
    }

    private static void setBoundaries(long address, int byteCount, boolean isSet) {
        setBoundary(address, isSet);
        setBoundary(address + byteCount - GRANULE_BYTES, isSet);
    }

    private static void setBoundary(long address, boolean isSet) {
        long word = UnsafeApi.getLong(getWordAddress(address));
        UnsafeApi.putLong(getWordAddress(address), isSet ? word | getBit(address) : word & ~getBit(address));
    }

    private static boolean isBoundary(long address) {
        return (UnsafeApi.getLong(getWordAddress(address)) & getBit(address)) != 0;
    }

    private static long getWordAddress(long address) {
        return (address & -CHUNK_BYTES) + (address & (CHUNK_BYTES - 1)) / (GRANULE_BYTES * Long.SIZE) * Long.BYTES;
    }

    private static long getBit(long address) {
        return 1L << (address / GRANULE_BYTES % Long.SIZE);
    }

    private static int getList(int byteCount) {
        return Math.min(LAST_LIST, byteCount / GRANULE_BYTES);
    }
}
