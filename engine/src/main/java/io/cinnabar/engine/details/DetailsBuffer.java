package io.cinnabar.engine.details;

import io.cinnabar.engine.memory.NativeHeap;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;

/** Recent details in one block of native memory, which become one run. Not thread-safe. */
final class DetailsBuffer {
    private final int capacity;
    private final long address;
    private final BitSet writtenSlots = new BitSet();
    private long[] ids = new long[64];
    private int[] endOffsets = new int[ids.length];
    private int[] checksums = new int[ids.length];
    private int[] garbageBytes = new int[ids.length];

    /** The first position without a reference, or {@link Long#MAX_VALUE}. */
    private long[] releasePositions = new long[ids.length];

    private int count;
    private int purgeEpoch;
    private volatile long keptPosition;

    DetailsBuffer(int capacity) {
        this.capacity = capacity;
        this.address = NativeHeap.SHARED.allocate(0, NativeHeap.Lifetime.SHORT, capacity);
    }

    /** Empties this buffer for details that are live in {@code newPurgeEpoch}. */
    void reset(int newPurgeEpoch) {
        count = 0;
        purgeEpoch = newPurgeEpoch;
        keptPosition = Long.MAX_VALUE;
    }

    /** Makes {@link #writeRecords} keep the details that the state at {@code position} refers to. */
    void keepDetailsAt(long position) {
        if (position < keptPosition) {
            keptPosition = position;
        }
    }

    int getPurgeEpoch() {
        return purgeEpoch;
    }

    long getFirstId() {
        return ids[0];
    }

    /** Counts the headers that the run will have, which also bounds the arrays. */
    boolean hasCapacity(int length) {
        return getOffset(count) + (count + 1L) * DetailsRecords.HEADER_BYTES + length <= capacity;
    }

    void add(long id, byte[] array, int offset, int length, int checksum) {
        Objects.checkFromIndexSize(offset, length, array.length);
        if (count == ids.length) {
            ids = Arrays.copyOf(ids, 2 * count);
            endOffsets = Arrays.copyOf(endOffsets, 2 * count);
            checksums = Arrays.copyOf(checksums, 2 * count);
            garbageBytes = Arrays.copyOf(garbageBytes, 2 * count);
            releasePositions = Arrays.copyOf(releasePositions, 2 * count);
        }
        UnsafeApi.copyMemory(array, BufferUtil.ARRAY_BASE_OFFSET + offset, null, address + getOffset(count), length);
        ids[count] = id;
        endOffsets[count] = getOffset(count) + length;
        checksums[count] = checksum;
        garbageBytes[count] = 0;
        releasePositions[count++] = Long.MAX_VALUE;
    }

    /** Returns the slot of {@code id}, or a negative number. */
    int findSlot(long id) {
        return Arrays.binarySearch(ids, 0, count, id);
    }

    int getLength(int slot) {
        return endOffsets[slot] - getOffset(slot);
    }

    void release(int slot, int byteCount, boolean isLastReference, long position) {
        garbageBytes[slot] += byteCount;
        if (isLastReference) {
            releasePositions[slot] = position;
        }
    }

    /**
     * Replaces the content of {@code target} by the records, without those that nothing at or after {@code position}
     * refers to. It may run beside {@link #release}, since missing a release only keeps a record.
     */
    void writeRecords(long position, ByteWriter target) {
        target.truncate(0);
        writtenSlots.clear();
        long minPosition = Math.min(position, keptPosition);
        for (int slot = 0; slot < count; slot++) {
            if (releasePositions[slot] > minPosition) {
                writtenSlots.set(slot);
                writeRecord(slot, target);
            }
        }
    }

    /** Returns the garbage among the details that {@link #writeRecords} wrote. */
    long sumWrittenGarbage() {
        return writtenSlots.stream().mapToLong(slot -> garbageBytes[slot]).sum();
    }

    void copyDetails(int slot, byte[] target, int targetOffset) {
        int length = getLength(slot);
        Objects.checkFromIndexSize(targetOffset, length, target.length);
        UnsafeApi.copyMemory(
                null, address + getOffset(slot), target, BufferUtil.ARRAY_BASE_OFFSET + targetOffset, length);
    }

    void writeRecord(int slot, ByteWriter target) {
        DetailsRecords.writeHeader(target, ids[slot], getLength(slot), checksums[slot]);
        int offset = target.reserve(getLength(slot));
        copyDetails(slot, target.getArray(), offset);
    }

    void free() {
        NativeHeap.SHARED.free(0, NativeHeap.Lifetime.SHORT, address, capacity);
    }

    private int getOffset(int slot) {
        return slot == 0 ? 0 : endOffsets[slot - 1];
    }
}
