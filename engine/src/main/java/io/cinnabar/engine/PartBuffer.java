package io.cinnabar.engine;

import java.util.Objects;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;

/**
 * A bounds-checked, little-endian view of a part. Unlike a general buffer it never points into the Java heap, so the
 * compiler knows that its stores change no field, and wrapping needs no garbage collector barrier.
 */
public final class PartBuffer {
    /** Up to this length a loop is faster than a call of the copy routine. */
    private static final int MAX_LOOP_BYTES = 64;

    /** The processor detects a longer sequential access by itself. */
    private static final int MAX_PREFETCH_BYTES = 16 << 10;

    private static final int CACHE_LINE_BYTES = 64;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private int prefetchSum;

    private long address;
    private int length;

    /** Points the view at native memory. Only the engine has such addresses. */
    public void wrap(long newAddress, int newLength) {
        address = newAddress;
        length = newLength;
    }

    public int getLength() {
        return length;
    }

    public byte getByte(int offset) {
        return UnsafeApi.getByte(getAddress(offset, Byte.BYTES));
    }

    public char getChar(int offset) {
        return UnsafeApi.getChar(getAddress(offset, Character.BYTES));
    }

    public int getInt(int offset) {
        return UnsafeApi.getInt(getAddress(offset, Integer.BYTES));
    }

    public long getLong(int offset) {
        return UnsafeApi.getLong(getAddress(offset, Long.BYTES));
    }

    public void putByte(int offset, byte value) {
        UnsafeApi.putByte(getAddress(offset, Byte.BYTES), value);
    }

    public void putChar(int offset, char value) {
        UnsafeApi.putChar(getAddress(offset, Character.BYTES), value);
    }

    public void putInt(int offset, int value) {
        UnsafeApi.putInt(getAddress(offset, Integer.BYTES), value);
    }

    public void putLong(int offset, long value) {
        UnsafeApi.putLong(getAddress(offset, Long.BYTES), value);
    }

    public void addInt(int offset, int delta) {
        long position = getAddress(offset, Integer.BYTES);
        UnsafeApi.putInt(position, UnsafeApi.getInt(position) + delta);
    }

    public void getBytes(int offset, byte[] target, int targetOffset, int byteCount) {
        Objects.checkFromIndexSize(offset, byteCount, length);
        Objects.checkFromIndexSize(targetOffset, byteCount, target.length);
        UnsafeApi.copyMemory(null, address + offset, target, BufferUtil.ARRAY_BASE_OFFSET + targetOffset, byteCount);
    }

    public void putBytes(int offset, byte[] source, int sourceOffset, int byteCount) {
        Objects.checkFromIndexSize(offset, byteCount, length);
        Objects.checkFromIndexSize(sourceOffset, byteCount, source.length);
        UnsafeApi.copyMemory(source, BufferUtil.ARRAY_BASE_OFFSET + sourceOffset, null, address + offset, byteCount);
    }

    /** Copies a range within the part. The ranges may overlap. */
    public void moveBytes(int sourceOffset, int targetOffset, int byteCount) {
        Objects.checkFromIndexSize(sourceOffset, byteCount, length);
        Objects.checkFromIndexSize(targetOffset, byteCount, length);
        if (sourceOffset != targetOffset && byteCount > 0) {
            UnsafeApi.copyMemory(address + sourceOffset, address + targetOffset, byteCount);
        }
    }

    /** Loads the start of the part into the processor's cache, with overlapping misses, before a scan. */
    public void prefetch() {
        prefetch(0, length);
    }

    /** Is {@link #prefetch()} for a range. */
    public void prefetch(int startOffset, int endOffset) {
        int loaded = 0;
        int end = Math.min(Math.min(endOffset, length), startOffset + MAX_PREFETCH_BYTES);
        for (int offset = Math.max(0, startOffset) & -CACHE_LINE_BYTES; offset < end; offset += CACHE_LINE_BYTES) {
            loaded += UnsafeApi.getByte(address + offset);
        }
        prefetchSum += loaded;
    }

    /** Sets a range to zero. */
    public void clearBytes(int offset, int byteCount) {
        Objects.checkFromIndexSize(offset, byteCount, length);
        long start = address + offset;
        if (byteCount < Long.BYTES || byteCount > MAX_LOOP_BYTES) {
            UnsafeApi.setMemory(start, byteCount, (byte) 0);
            return;
        }
        long last = start + byteCount - Long.BYTES;
        for (long position = start; position < last; position += Long.BYTES) {
            UnsafeApi.putLong(position, 0);
        }
        UnsafeApi.putLong(last, 0);
    }

    private long getAddress(int offset, int byteCount) {
        if (offset < 0 || offset > length - byteCount) {
            throw createBoundsException(offset, byteCount);
        }
        return address + offset;
    }

    private IndexOutOfBoundsException createBoundsException(int offset, int byteCount) {
        return new IndexOutOfBoundsException(
                "offset=%d with byteCount=%d is outside length=%d".formatted(offset, byteCount, length));
    }
}
