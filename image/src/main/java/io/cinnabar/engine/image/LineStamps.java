package io.cinnabar.engine.image;

import io.cinnabar.engine.memory.NativeHeap;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * Records when each line of an image changed: a dirty bit for a change since the last capture, and a stamp with the log
 * index of the last capture that found it dirty. Not thread-safe.
 *
 * <p>A stamp has only the low 32 bits of its index. A very old one can therefore look recent, which merely makes a
 * transfer include its line.
 */
final class LineStamps {
    private final long heapKey;
    private long address;
    private int lineCapacity;

    LineStamps(long heapKey) {
        this.heapKey = heapKey;
    }

    /** Returns the address of the dirty bits, in 64-bit words. */
    long getDirtyBitsAddress() {
        return address + (long) lineCapacity * Integer.BYTES;
    }

    int getLineCapacity() {
        return lineCapacity;
    }

    long getByteCount() {
        return getByteCount(lineCapacity);
    }

    /** Returns whether the line's stamp is among the {@code indexCount} indexes after {@code baseIndex}. */
    boolean isStampedAfter(int line, long baseIndex, long indexCount) {
        int stamp = UnsafeApi.getInt(address + (long) line * Integer.BYTES);
        return Integer.toUnsignedLong(stamp - (int) baseIndex - 1) < indexCount;
    }

    boolean isDirty(int line) {
        return (UnsafeApi.getByte(getDirtyBitsAddress() + line / Byte.SIZE) & 1 << line % Byte.SIZE) != 0;
    }

    void setStamp(int line, long index) {
        UnsafeApi.putInt(address + (long) line * Integer.BYTES, (int) index);
    }

    /** Returns and clears the dirty bits of the first {@code lineCount} lines. */
    long[] takeDirtyBits(int lineCount) {
        long[] words = new long[Math.ceilDiv(lineCount, Long.SIZE)];
        long byteCount = (long) words.length * Long.BYTES;
        UnsafeApi.copyMemory(null, getDirtyBitsAddress(), words, UnsafeApi.arrayBaseOffset(long[].class), byteCount);
        UnsafeApi.setMemory(getDirtyBitsAddress(), byteCount, (byte) 0);
        return words;
    }

    void grow(int lineCount) {
        int newCapacity = BitUtil.align(lineCount + lineCount / 4, Long.SIZE);
        long newAddress = NativeHeap.SHARED.allocate(heapKey, NativeHeap.Lifetime.LONG, getByteCount(newCapacity));
        UnsafeApi.setMemory(newAddress, getByteCount(newCapacity), (byte) 0);
        if (lineCapacity > 0) {
            UnsafeApi.copyMemory(address, newAddress, (long) lineCapacity * Integer.BYTES);
            UnsafeApi.copyMemory(
                    getDirtyBitsAddress(), newAddress + (long) newCapacity * Integer.BYTES, lineCapacity / Byte.SIZE);
        }
        free();
        address = newAddress;
        lineCapacity = newCapacity;
    }

    void free() {
        if (lineCapacity > 0) {
            NativeHeap.SHARED.free(heapKey, NativeHeap.Lifetime.LONG, address, getByteCount());
        }
        address = 0;
        lineCapacity = 0;
    }

    private static long getByteCount(int lineCount) {
        return (long) lineCount * Integer.BYTES + lineCount / Byte.SIZE;
    }
}
