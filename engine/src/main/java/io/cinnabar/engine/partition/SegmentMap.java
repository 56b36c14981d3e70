package io.cinnabar.engine.partition;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.memory.NativeHeap;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * Finds a partition's segments by key, and owns their indexes. It is derived from the image, and lives in native
 * memory, so that the Java heap does not grow with the state.
 *
 * <p>It is a hash table with linear probing. An entry has the key, the root, the row in the image's table of segments,
 * and a word for each index. The shared segment's entry precedes the table.
 */
final class SegmentMap {
    static final int INDEX_COUNT = 2;

    private static final int ROOT_OFFSET = 8;
    private static final int ROW_OFFSET = 12;
    private static final int INDEXES_OFFSET = 16;
    private static final int ENTRY_BYTES = INDEXES_OFFSET + INDEX_COUNT * Long.BYTES;
    private static final int MIN_CAPACITY = 4;

    /** An index's word has its length in these low bits, and its address in lines above them. */
    private static final int LENGTH_BITS = 22;

    /** Without this bit a length counts lines, and with it units that are large enough for any int. */
    private static final int LARGE_FLAG = 1 << (LENGTH_BITS - 1);

    private static final int LARGE_UNIT_SHIFT = Integer.SIZE - LENGTH_BITS;

    private final long heapKey;
    private long address;
    private int capacity;
    private int count;
    private int version;
    private long allocatedBytes;

    SegmentMap(long heapKey) {
        this.heapKey = heapKey;
    }

    static int getRoot(long entry) {
        return UnsafeApi.getInt(entry + ROOT_OFFSET);
    }

    static void setRoot(long entry, int root) {
        UnsafeApi.putInt(entry + ROOT_OFFSET, root);
    }

    static int getRow(long entry) {
        return UnsafeApi.getInt(entry + ROW_OFFSET);
    }

    static void setRow(long entry, int row) {
        UnsafeApi.putInt(entry + ROW_OFFSET, row);
    }

    static void wrapIndex(long entry, int indexNumber, IndexBuffer view) {
        long word = UnsafeApi.getLong(locateIndexWord(entry, indexNumber));
        view.wrap(getIndexAddress(word), getIndexLength(word));
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Returns a number that changes whenever entries may have moved. */
    int getVersion() {
        return version;
    }

    long getSharedEntry() {
        if (capacity == 0) {
            resize(MIN_CAPACITY);
        }
        return address;
    }

    /** Returns the first entry that a search for {@code key} reads. */
    long getHomeEntry(long key) {
        return getSharedEntry() + (1 + (KeyedHash.permuteKey(key) & (capacity - 1))) * ENTRY_BYTES;
    }

    /** Returns the key's entry, or else an empty one, whose root is {@link Image#NULL} and which has no indexes. */
    long findEntry(long key) {
        long entry = getHomeEntry(key);
        while (UnsafeApi.getLong(entry) != key && getRoot(entry) != Image.NULL) {
            entry = getNextEntry(entry);
        }
        return entry;
    }

    void insert(long key, int root, int row) {
        version++;
        if (2 * ++count > capacity) {
            resize(Math.max(MIN_CAPACITY, 2 * capacity));
        }
        long entry = findEntry(key);
        UnsafeApi.putLong(entry, key);
        setRoot(entry, root);
        setRow(entry, row);
    }

    /** Removes an entry with its indexes, and inserts the entries that follow it again. */
    void remove(long entry) {
        version++;
        count--;
        freeIndexes(entry);
        UnsafeApi.setMemory(entry, ENTRY_BYTES, (byte) 0);
        for (long next = getNextEntry(entry); getRoot(next) != Image.NULL; next = getNextEntry(next)) {
            long target = findEntry(UnsafeApi.getLong(next));
            if (target != next) {
                UnsafeApi.copyMemory(next, target, ENTRY_BYTES);
                UnsafeApi.setMemory(next, ENTRY_BYTES, (byte) 0);
            }
        }
    }

    /** Gives an index at least {@code byteCount} bytes, of which up to {@code keptBytes} keep their content. */
    void resizeIndex(long entry, int indexNumber, int byteCount, int keptBytes) {
        int lengthField = encodeLength(byteCount);
        int length = getIndexLength(lengthField);
        long oldWord = UnsafeApi.getLong(locateIndexWord(entry, indexNumber));
        long newAddress = length == 0 ? 0 : allocateZeroed(length);
        int copiedBytes = Math.min(keptBytes, Math.min(length, getIndexLength(oldWord)));
        if (copiedBytes > 0) {
            UnsafeApi.copyMemory(getIndexAddress(oldWord), newAddress, copiedBytes);
        }
        free(getIndexAddress(oldWord), getIndexLength(oldWord));
        UnsafeApi.putLong(
                locateIndexWord(entry, indexNumber), newAddress >>> Image.LINE_SHIFT << LENGTH_BITS | lengthField);
    }

    void freeIndexes(long entry) {
        for (int indexNumber = 0; indexNumber < INDEX_COUNT; indexNumber++) {
            resizeIndex(entry, indexNumber, 0, 0);
        }
    }

    /** Removes every entry, and frees all memory. */
    void clear() {
        for (long offset = 0; offset < getTableBytes(capacity); offset += ENTRY_BYTES) {
            freeIndexes(address + offset);
        }
        free(address, getTableBytes(capacity));
        address = 0;
        capacity = 0;
        count = 0;
        version++;
    }

    private void resize(int newCapacity) {
        long oldAddress = address;
        long oldBytes = getTableBytes(capacity);
        address = allocateZeroed(getTableBytes(newCapacity));
        capacity = newCapacity;
        for (long entry = oldAddress; entry < oldAddress + oldBytes; entry += ENTRY_BYTES) {
            if (getRoot(entry) != Image.NULL) {
                long target = entry == oldAddress ? address : findEntry(UnsafeApi.getLong(entry));
                UnsafeApi.copyMemory(entry, target, ENTRY_BYTES);
            }
        }
        free(oldAddress, oldBytes);
    }

    private long getNextEntry(long entry) {
        return (entry == address + (long) capacity * ENTRY_BYTES ? address : entry) + ENTRY_BYTES;
    }

    private long allocateZeroed(long byteCount) {
        long blockAddress = NativeHeap.SHARED.allocate(heapKey, NativeHeap.Lifetime.LONG, byteCount);
        UnsafeApi.setMemory(blockAddress, byteCount, (byte) 0);
        allocatedBytes += byteCount;
        return blockAddress;
    }

    private void free(long blockAddress, long byteCount) {
        if (byteCount > 0) {
            NativeHeap.SHARED.free(heapKey, NativeHeap.Lifetime.LONG, blockAddress, byteCount);
            allocatedBytes -= byteCount;
        }
    }

    private static long getTableBytes(int entryCount) {
        return entryCount == 0 ? 0 : (entryCount + 1L) * ENTRY_BYTES;
    }

    private static long locateIndexWord(long entry, int indexNumber) {
        return entry + INDEXES_OFFSET + (long) Objects.checkIndex(indexNumber, INDEX_COUNT) * Long.BYTES;
    }

    private static long getIndexAddress(long word) {
        return word >>> LENGTH_BITS << Image.LINE_SHIFT;
    }

    private static int getIndexLength(long word) {
        return ((int) word & (LARGE_FLAG - 1)) << ((word & LARGE_FLAG) == 0 ? Image.LINE_SHIFT : LARGE_UNIT_SHIFT);
    }

    /** Rounds {@code byteCount} up. */
    private static int encodeLength(int byteCount) {
        if (byteCount < 0 || byteCount > Image.MAX_LENGTH) {
            throw new IllegalArgumentException("an index cannot have byteCount=%d".formatted(byteCount));
        }
        int lineCount = Math.ceilDiv(byteCount, Image.LINE_BYTES);
        return lineCount < LARGE_FLAG ? lineCount : LARGE_FLAG | Math.ceilDiv(byteCount, 1 << LARGE_UNIT_SHIFT);
    }
}
