package io.cinnabar.engine.details;

import io.cinnabar.engine.memory.NativeHeap;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.DetailsLocators;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.log.PayloadLocation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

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

    /** The payload that has the same bytes, or null, and their offset in it. */
    private @Nullable PayloadLocation[] payloads = new PayloadLocation[ids.length];

    private int[] payloadOffsets = new int[ids.length];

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
            payloads = Arrays.copyOf(payloads, 2 * count);
            payloadOffsets = Arrays.copyOf(payloadOffsets, 2 * count);
        }
        UnsafeApi.copyMemory(array, BufferUtil.ARRAY_BASE_OFFSET + offset, null, address + getOffset(count), length);
        ids[count] = id;
        endOffsets[count] = getOffset(count) + length;
        checksums[count] = checksum;
        garbageBytes[count] = 0;
        payloads[count] = null;
        releasePositions[count++] = Long.MAX_VALUE;
    }

    /** Records that {@code payload} has the details that were added last, at {@code offset}. */
    void setLastSource(PayloadLocation payload, int offset) {
        payloads[count - 1] = payload;
        payloadOffsets[count - 1] = offset;
    }

    /** Returns a synced payload whose log file has a quarter of this buffer's capacity in details, or null. */
    @Nullable
    PayloadLocation selectLogFile() {
        PayloadLocation selected = null;
        for (int slot = count / 2; slot < count && selected == null; slot++) {
            selected = payloads[slot];
        }
        int byteCount = 0;
        for (int slot = 0; slot < count; slot++) {
            byteCount += findPayloadOffset(slot, selected) == DetailsLocators.INLINE ? 0 : getLength(slot);
        }
        return byteCount >= capacity / 4 ? selected : null;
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
        selectWrittenSlots(position).forEach(slot -> writeRecord(slot, target));
    }

    /** Is {@link #writeRecords} for {@link DetailsLocators} into the log file of {@code selected}. */
    void writeLocators(long position, PayloadLocation selected, ByteWriter target) {
        target.truncate(0);
        selectWrittenSlots(position).forEach(slot -> {
            int payloadOffset = findPayloadOffset(slot, selected);
            int recordOffset = DetailsLocators.beginRecord(target, payloadOffset, getLength(slot), checksums[slot]);
            if (payloadOffset == DetailsLocators.INLINE) {
                int offset = target.reserve(getLength(slot));
                copyDetails(slot, target.getArray(), offset);
            }
            DetailsLocators.finishRecord(target, recordOffset, ids[slot]);
        });
    }

    private int findPayloadOffset(int slot, @Nullable PayloadLocation selected) {
        PayloadLocation payload = payloads[slot];
        return payload != null && selected != null && payload.sharesFile(selected)
                ? payload.getOffset() + payloadOffsets[slot]
                : DetailsLocators.INLINE;
    }

    private IntStream selectWrittenSlots(long position) {
        writtenSlots.clear();
        long minPosition = Math.min(position, keptPosition);
        for (int slot = 0; slot < count; slot++) {
            if (releasePositions[slot] > minPosition) {
                writtenSlots.set(slot);
            }
        }
        return writtenSlots.stream();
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
