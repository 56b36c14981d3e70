package io.cinnabar.engine.partition;

import io.cinnabar.engine.image.Prefetcher;
import org.agrona.UnsafeApi;

/** A bounds-checked, little-endian view of an index of a {@link Segment}. The index starts a cache line. */
public final class IndexBuffer {
    private long address;
    private int length;

    /** Returns the length in bytes, or 0 if the index does not exist. */
    public int getLength() {
        return length;
    }

    public byte getByte(int offset) {
        return UnsafeApi.getByte(locate(offset, Byte.BYTES));
    }

    public char getChar(int offset) {
        return UnsafeApi.getChar(locate(offset, Character.BYTES));
    }

    public int getInt(int offset) {
        return UnsafeApi.getInt(locate(offset, Integer.BYTES));
    }

    public long getLong(int offset) {
        return UnsafeApi.getLong(locate(offset, Long.BYTES));
    }

    public void putByte(int offset, byte value) {
        UnsafeApi.putByte(locate(offset, Byte.BYTES), value);
    }

    public void putChar(int offset, char value) {
        UnsafeApi.putChar(locate(offset, Character.BYTES), value);
    }

    public void putInt(int offset, int value) {
        UnsafeApi.putInt(locate(offset, Integer.BYTES), value);
    }

    public void putLong(int offset, long value) {
        UnsafeApi.putLong(locate(offset, Long.BYTES), value);
    }

    /** Has {@code prefetcher} load the line of {@code offset}, which may be out of bounds. */
    public void prefetch(int offset, Prefetcher prefetcher) {
        if (Integer.compareUnsigned(offset, length) < 0) {
            prefetcher.addAddress(address + offset);
        }
    }

    void wrap(long newAddress, int newLength) {
        address = newAddress;
        length = newLength;
    }

    private long locate(int offset, int byteCount) {
        if (Integer.toUnsignedLong(offset) + byteCount > length) {
            throw new IndexOutOfBoundsException("offset=%d with byteCount=%d is outside an index of length=%d"
                    .formatted(offset, byteCount, length));
        }
        return address + offset;
    }
}
