package io.cinnabar.engine.segment;

import org.agrona.UnsafeApi;

/**
 * The native directory of a segment, through which a request reaches a part without touching a Java object.
 *
 * <pre>
 *  0  i64  the cached hash of the head, then 8 unused bytes
 * 16  per part, an entry: i64 address, i32 length, i32 capacity
 * </pre>
 */
final class PartDirectory {
    private static final int ENTRY_BYTES = 16;
    private static final int LENGTH_OFFSET = 8;
    private static final int CAPACITY_OFFSET = 12;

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

    private static long clear(long directory, int partCount) {
        UnsafeApi.setMemory(directory, getByteCount(partCount), (byte) 0);
        return directory;
    }

    private static long getByteCount(int partCount) {
        return (partCount + 1L) * ENTRY_BYTES;
    }
}
