package io.cinnabar.engine.image;

import io.cinnabar.engine.memory.HugePages;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * The native memory of an image. A small block grows by copying. A large one reserves far more addresses than it uses,
 * which cost nothing until they are touched, so it hardly ever moves. Not thread-safe.
 */
final class GrowingBlock {
    private static final int MIN_CAPACITY = 2 << 10;
    private static final int MAX_SMALL_CAPACITY = 512 << 10;
    private static final int PAGE_BYTES = 4096;

    /** A small block with less room than this is about to move to a slot. */
    private static final int MOVE_MARGIN_BYTES = MAX_SMALL_CAPACITY / 8;

    /** The slot that a small block will move to, or 0. */
    private long nextSlot;

    private long allocation;
    private long address;
    private int capacity;
    private int touchedLength;

    long getAddress() {
        return address;
    }

    int getCapacity() {
        return capacity;
    }

    /** Makes room for {@code newLength} bytes, and keeps the first {@code length}. */
    void grow(int length, int newLength) {
        int newCapacity = Math.max(capacity, MIN_CAPACITY);
        while (newCapacity < newLength) {
            long largerCapacity = newCapacity == MAX_SMALL_CAPACITY ? AddressSlots.SLOT_BYTES : 4L * newCapacity;
            newCapacity = (int) Math.min(largerCapacity, Image.MAX_LENGTH);
        }
        long alignment = newCapacity > MAX_SMALL_CAPACITY ? AddressSlots.HUGE_PAGE_BYTES : Image.LINE_BYTES;
        long newAllocation =
                newCapacity == AddressSlots.SLOT_BYTES ? takeSlot() : UnsafeApi.allocateMemory(newCapacity + alignment);
        long newAddress = BitUtil.align(newAllocation, alignment);
        if (newCapacity > AddressSlots.SLOT_BYTES) {
            HugePages.tryEnable(newAddress, newCapacity);
        }
        if (length > 0) {
            UnsafeApi.copyMemory(address, newAddress, length);
        }
        free();
        allocation = newAllocation;
        address = newAddress;
        capacity = newCapacity;
    }

    /** Touches the pages from {@code fromOffset} to {@code endOffset}. Another thread may be writing to them. */
    void touchPages(int fromOffset, int endOffset) {
        int offset = Math.max(touchedLength, fromOffset & -PAGE_BYTES);
        for (; offset < Math.min(endOffset, capacity); offset += PAGE_BYTES) {
            UnsafeApi.getAndAddInt(null, address + offset, 0);
        }
        touchedLength = offset;
    }

    /** Touches the slot that a nearly full small block will move to, since a huge page's fault takes milliseconds. */
    void prepareMove(int length) {
        if (nextSlot == 0 && capacity == MAX_SMALL_CAPACITY && capacity - length < MOVE_MARGIN_BYTES) {
            nextSlot = AddressSlots.SHARED.allocate();
            for (int offset = 0; offset <= capacity; offset += PAGE_BYTES) {
                UnsafeApi.putByte(nextSlot + offset, (byte) 0);
            }
        }
    }

    void free() {
        if (nextSlot != 0) {
            AddressSlots.SHARED.free(takeSlot());
        }
        if (capacity == AddressSlots.SLOT_BYTES) {
            AddressSlots.SHARED.free(allocation);
        } else {
            UnsafeApi.freeMemory(allocation);
        }
        allocation = 0;
        address = 0;
        capacity = 0;
        touchedLength = 0;
    }

    private long takeSlot() {
        long slot = nextSlot == 0 ? AddressSlots.SHARED.allocate() : nextSlot;
        nextSlot = 0;
        return slot;
    }
}
