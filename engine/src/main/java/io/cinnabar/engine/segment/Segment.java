package io.cinnabar.engine.segment;

import io.cinnabar.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The storage of one segment. Each non-empty part is one native block of {@code [i32 length][i32 capacity][bytes]}, so
 * requests on different parts write to no common memory.
 *
 * <p>The scheduler gives each part to one request at a time. Methods that cover the whole segment need every part, or
 * the segment's monitor while a snapshot keeps writers out.
 */
public final class Segment implements SegmentState {
    private static final int CAPACITY_OFFSET = 4;
    private static final int BLOCK_HEADER_BYTES = 8;
    private static final int MAX_IDLE_CAPACITY = 128;
    private static final long[] NO_PARTS = new long[Long.SIZE];
    private static final @Nullable Details[] NO_DETAILS = new Details[Long.SIZE];

    private final long key;
    private final SegmentMemory memory;
    private long[] blockAddresses = NO_PARTS;
    private @Nullable Details[] detailsByRank = NO_DETAILS;
    private long cachedHash = SegmentHead.ABSENT_HASH;
    private long snapshotEpoch;

    /** Creates a segment that may only be read until it gets contents by {@link #adopt}. */
    Segment(long key, SegmentMemory memory) {
        this.key = key;
        this.memory = memory;
    }

    static Segment createEmpty(long key, SegmentMemory memory) {
        Segment segment = new Segment(key, memory);
        segment.blockAddresses = new long[memory.getPartCount()];
        segment.detailsByRank = new Details[Long.bitCount(memory.getDetailsPartMask())];
        return segment;
    }

    public long getKey() {
        return key;
    }

    /** Returns the epoch of the newest snapshot that this segment has moved past. Guarded by the monitor. */
    public long getSnapshotEpoch() {
        return snapshotEpoch;
    }

    public void setSnapshotEpoch(long epoch) {
        snapshotEpoch = epoch;
    }

    @Override
    public boolean isEmpty() {
        return (getPartMask() | getDetailsMask()) == 0;
    }

    @Override
    public long getHash(ByteWriter scratch) {
        if (cachedHash == SegmentHead.ABSENT_HASH) {
            scratch.truncate(0);
            copyHead(scratch);
            cachedHash = SegmentHead.computeHash(scratch.getArray(), 0, scratch.getLength());
        }
        return cachedHash;
    }

    @Override
    public void copyHead(ByteWriter target) {
        int offset = target.reserve(getHeadLength());
        writeHead(target.getArray(), BufferUtil.ARRAY_BASE_OFFSET + offset);
    }

    @Override
    public List<Details> retainDetails() {
        List<Details> retained = getAllDetails();
        for (Details details : retained) {
            details.tryRetain();
        }
        return retained;
    }

    @Override
    public int getDetailsLength(int part) {
        Details details = getDetails(part);
        return details == null ? 0 : details.getLength();
    }

    /**
     * Loads the first bytes of the header and of the parts in {@code partMask} into the processor's cache. Returns a
     * meaningless value that the caller must use, or the compiler removes the loads. No request may be running.
     */
    public int prefetchParts(long partMask) {
        long[] addresses = blockAddresses;
        int sum = 0;
        for (long mask = partMask & memory.getPartMask(); mask != 0; mask &= mask - 1) {
            long address = addresses[Long.numberOfTrailingZeros(mask)];
            sum += address == 0 ? 0 : UnsafeApi.getInt(address);
        }
        return sum;
    }

    int getPartLength(int part) {
        long address = blockAddresses[part];
        return address == 0 ? 0 : UnsafeApi.getInt(address);
    }

    long getPartAddress(int part) {
        return blockAddresses[part] + BLOCK_HEADER_BYTES;
    }

    /** Sets the part's length. Added bytes are unspecified. */
    void setPartLength(int part, int length) {
        int capacity = getPartCapacity(part);
        if (length == 0) {
            setPartCapacity(part, 0);
            return;
        }
        if (length > capacity || capacity - length > (length >> 1) + MAX_IDLE_CAPACITY) {
            setPartCapacity(part, SegmentMemory.getGrownCapacity(length));
        }
        UnsafeApi.putInt(blockAddresses[part], length);
    }

    @Nullable
    Details getDetails(int part) {
        return (memory.getDetailsPartMask() >>> part & 1) == 0 ? null : detailsByRank[getDetailsRank(part)];
    }

    /** Replaces the part's details, and releases the previous ones. */
    void setDetails(int part, @Nullable Details details) {
        Details previous = getDetails(part);
        detailsByRank[getDetailsRank(part)] = details;
        if (previous != null) {
            previous.release();
        }
    }

    List<Details> getAllDetails() {
        List<Details> all = new ArrayList<>(Long.bitCount(memory.getDetailsPartMask()));
        for (Details details : detailsByRank) {
            if (details != null) {
                all.add(details);
            }
        }
        return all;
    }

    void invalidateHash() {
        // The test keeps the cache line shared between workers that write different parts.
        if (cachedHash != SegmentHead.ABSENT_HASH) {
            cachedHash = SegmentHead.ABSENT_HASH;
        }
    }

    long getCachedHash() {
        return cachedHash;
    }

    /** Takes over the contents of {@code source}, which must not be used again. */
    void adopt(Segment source, long hash) {
        blockAddresses = source.blockAddresses;
        detailsByRank = source.detailsByRank;
        cachedHash = hash;
    }

    int getHeadLength() {
        return Math.toIntExact(SegmentHead.getPartsOffset(getPartMask(), getDetailsMask()) + getMutableBytes());
    }

    long getMutableBytes() {
        long byteCount = 0;
        for (int part = 0; part < blockAddresses.length; part++) {
            byteCount += getPartLength(part);
        }
        return byteCount;
    }

    /** Writes {@link #getHeadLength} bytes to an array, or to native memory if {@code base} is null. */
    void writeHead(byte @Nullable [] base, long offset) {
        long partMask = getPartMask();
        long detailsMask = getDetailsMask();
        UnsafeApi.putByte(base, offset, SegmentHead.FORMAT_VERSION);
        UnsafeApi.putLong(base, offset + SegmentHead.PART_MASK_OFFSET, partMask);
        UnsafeApi.putLong(base, offset + SegmentHead.DETAILS_MASK_OFFSET, detailsMask);
        long position = offset + SegmentHead.DESCRIPTORS_OFFSET;
        for (Details details : detailsByRank) {
            if (details != null) {
                UnsafeApi.putLong(base, position, details.getGeneration());
                UnsafeApi.putInt(base, position + SegmentHead.DESCRIPTOR_LENGTH_OFFSET, details.getLength());
                UnsafeApi.putLong(base, position + SegmentHead.DESCRIPTOR_HASH_OFFSET, details.getHash());
                position += SegmentHead.DESCRIPTOR_BYTES;
            }
        }
        long partPosition = offset + SegmentHead.getPartsOffset(partMask, detailsMask);
        for (long mask = partMask; mask != 0; mask &= mask - 1, position += Integer.BYTES) {
            int part = Long.numberOfTrailingZeros(mask);
            int length = getPartLength(part);
            UnsafeApi.putInt(base, position, length);
            UnsafeApi.copyMemory(null, getPartAddress(part), base, partPosition, length);
            partPosition += length;
        }
    }

    void free() {
        for (long mask = getPartMask(); mask != 0; mask &= mask - 1) {
            setPartCapacity(Long.numberOfTrailingZeros(mask), 0);
        }
        for (Details details : getAllDetails()) {
            setDetails(details.getPart(), null);
        }
    }

    private int getPartCapacity(int part) {
        long address = blockAddresses[part];
        return address == 0 ? 0 : UnsafeApi.getInt(address + CAPACITY_OFFSET);
    }

    private void setPartCapacity(int part, int capacity) {
        long address =
                memory.reallocate(blockAddresses[part], getBlockBytes(getPartCapacity(part)), getBlockBytes(capacity));
        blockAddresses[part] = address;
        if (capacity > 0) {
            UnsafeApi.putInt(address + CAPACITY_OFFSET, capacity);
        }
    }

    private static long getBlockBytes(int capacity) {
        return capacity == 0 ? 0 : (long) BLOCK_HEADER_BYTES + capacity;
    }

    private int getDetailsRank(int part) {
        return Long.bitCount(memory.getDetailsPartMask() & ((1L << part) - 1));
    }

    private long getPartMask() {
        long mask = 0;
        for (int part = 0; part < blockAddresses.length; part++) {
            mask |= blockAddresses[part] == 0 ? 0 : 1L << part;
        }
        return mask;
    }

    private long getDetailsMask() {
        long mask = 0;
        for (Details details : detailsByRank) {
            mask |= details == null ? 0 : 1L << details.getPart();
        }
        return mask;
    }
}
