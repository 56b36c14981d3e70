package io.cinnabar.engine.segment;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SegmentAccess;
import org.agrona.UnsafeApi;

/**
 * The native directory of a segment, through which a request reaches a part without touching a Java object.
 *
 * <pre>
 *  0  i64  the cached hash of the head
 *  8  i32  the highest format version of the entries that wrote, minus 1, then 4 unused bytes
 * 16  per part, an entry: i64 address, i32 length, i32 capacity
 *     and if the part may have an index: i64 its address, i32 its length, 4 unused bytes
 * </pre>
 */
final class PartDirectory {
    static final long INDEXED_PART_MASK = SegmentAccess.INDEXED_PART_MASK;

    private static final int ENTRY_BYTES = 16;
    private static final int LENGTH_OFFSET = 8;
    private static final int CAPACITY_OFFSET = 12;
    private static final int INDEX_ADDRESS_OFFSET = 16;
    private static final int INDEX_LENGTH_OFFSET = 24;
    private static final int FORMAT_VERSION_OFFSET = 8;

    /** The directory of every segment without contents. It is never written or freed. */
    static final long EMPTY = clear(UnsafeApi.allocateMemory(getByteCount(Long.SIZE)), Long.SIZE);

    private PartDirectory() {}

    static long allocate(SegmentMemory memory, long key) {
        return clear(memory.allocate(key, getByteCount(memory.getPartCount())), memory.getPartCount());
    }

    static void free(SegmentMemory memory, long key, long directory) {
        memory.free(key, directory, getByteCount(memory.getPartCount()));
    }

    static long getHash(long directory) {
        return UnsafeApi.getLong(directory);
    }

    static void setHash(long directory, long hash) {
        UnsafeApi.putLong(directory, hash);
    }

    static int getFormatVersion(long directory) {
        return FormatVersion.FIRST + UnsafeApi.getInt(directory + FORMAT_VERSION_OFFSET);
    }

    static void setFormatVersion(long directory, int formatVersion) {
        UnsafeApi.putInt(directory + FORMAT_VERSION_OFFSET, formatVersion - FormatVersion.FIRST);
    }

    static long getEntry(long directory, int part) {
        return directory + getByteCount(part);
    }

    static long getAddress(long entry) {
        return UnsafeApi.getLong(entry);
    }

    static int getLength(long entry) {
        return UnsafeApi.getInt(entry + LENGTH_OFFSET);
    }

    static int getCapacity(long entry) {
        return UnsafeApi.getInt(entry + CAPACITY_OFFSET);
    }

    static void setLength(long entry, int length) {
        UnsafeApi.putInt(entry + LENGTH_OFFSET, length);
    }

    static void setBlock(long entry, long address, int capacity) {
        UnsafeApi.putLong(entry, address);
        UnsafeApi.putInt(entry + CAPACITY_OFFSET, capacity);
    }

    static long getIndexAddress(long entry) {
        return UnsafeApi.getLong(entry + INDEX_ADDRESS_OFFSET);
    }

    static int getIndexLength(long entry) {
        return UnsafeApi.getInt(entry + INDEX_LENGTH_OFFSET);
    }

    /** Reallocates the index of a part in {@link #INDEXED_PART_MASK}, and zeroes added bytes. */
    static void resizeIndex(SegmentMemory memory, long key, long entry, int length) {
        int oldLength = getIndexLength(entry);
        long address = length == 0 ? 0 : memory.allocate(key, length);
        if (oldLength > 0) {
            UnsafeApi.copyMemory(getIndexAddress(entry), address, Math.min(oldLength, length));
            memory.free(key, getIndexAddress(entry), oldLength);
        }
        if (length > oldLength) {
            UnsafeApi.setMemory(address + oldLength, length - oldLength, (byte) 0);
        }
        UnsafeApi.putLong(entry + INDEX_ADDRESS_OFFSET, address);
        UnsafeApi.putInt(entry + INDEX_LENGTH_OFFSET, length);
    }

    private static long clear(long directory, int partCount) {
        UnsafeApi.setMemory(directory, getByteCount(partCount), (byte) 0);
        return directory;
    }

    private static long getByteCount(int partCount) {
        return (1L + partCount + Long.bitCount(INDEXED_PART_MASK & ((1L << Math.min(partCount, Long.SIZE - 1)) - 1)))
                * ENTRY_BYTES;
    }
}
