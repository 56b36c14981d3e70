package io.cinnabar.engine.segment;

import io.cinnabar.engine.memory.NativeHeap;
import io.cinnabar.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The storage of one segment: a {@link PartDirectory}, one native block per part, and the parts' details.
 *
 * <p>The scheduler gives each part to one request at a time. Methods that cover the whole segment need every part, or
 * the segment's monitor while a snapshot keeps writers out.
 */
public final class Segment implements SegmentState {
    private static final int INITIAL_SPARE_BYTES = 32;
    private static final int SPARE_BYTES = 64;
    private static final int MAX_IDLE_BYTES = 1024;
    private static final @Nullable Details[] NO_DETAILS = new Details[Long.SIZE];

    private final long key;
    private final SegmentMemory memory;
    private long directory = PartDirectory.EMPTY;
    private long usedPartMask;
    private @Nullable Details[] detailsByRank = NO_DETAILS;
    private long snapshotEpoch;

    /** Creates a segment that may only be read until it gets contents by {@link #adopt}. */
    Segment(long key, SegmentMemory memory) {
        this.key = key;
        this.memory = memory;
    }

    static Segment createEmpty(long key, SegmentMemory memory) {
        Segment segment = new Segment(key, memory);
        segment.directory = PartDirectory.allocate(memory, key);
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
        for (int part = 0; part < memory.getPartCount(); part++) {
            if (getPartLength(part) != 0) {
                return false;
            }
        }
        return getDetailsMask() == 0;
    }

    @Override
    public long getHash(ByteWriter scratch) {
        if (getCachedHash() == SegmentHead.ABSENT_HASH) {
            PartDirectory.setHash(directory, SegmentHead.computeHash(this, SegmentHead.STORED_DETAILS_HASHES, scratch));
        }
        return getCachedHash();
    }

    @Override
    public int getHeadLength() {
        return Math.toIntExact(SegmentHead.getPartsOffset(getPartMask(), getDetailsMask()) + getMutableBytes());
    }

    @Override
    public void copyHead(int headOffset, int byteCount, ByteWriter target) {
        int headLength = getHeadLength();
        Objects.checkFromIndexSize(headOffset, byteCount, headLength);
        if (byteCount == headLength) {
            int targetOffset = target.reserve(byteCount);
            writeHead(target.getArray(), BufferUtil.ARRAY_BASE_OFFSET + targetOffset);
            return;
        }
        int endOffset = headOffset + byteCount;
        byte[] header = new byte[SegmentHead.getPartsOffset(getPartMask(), getDetailsMask())];
        writeHeader(header, BufferUtil.ARRAY_BASE_OFFSET);
        if (headOffset < header.length) {
            target.writeBytes(header, headOffset, Math.min(endOffset, header.length) - headOffset);
        }
        for (int part = 0, partOffset = header.length; partOffset < endOffset; partOffset += getPartLength(part++)) {
            int startOffset = Math.max(headOffset, partOffset);
            int length = Math.min(endOffset, partOffset + getPartLength(part)) - startOffset;
            if (length > 0) {
                int targetOffset = target.reserve(length);
                SegmentMemory.copyOut(
                        getPartAddress(part) + startOffset - partOffset, target.getArray(), targetOffset, length);
            }
        }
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

    long getDirectory() {
        return directory;
    }

    /** Returns the parts that have had a block. Concurrent requests may lose a bit, so this is only a hint. */
    long getUsedPartMask() {
        return usedPartMask;
    }

    int getPartLength(int part) {
        return PartDirectory.getLength(PartDirectory.getEntry(directory, part));
    }

    long getPartAddress(int part) {
        return PartDirectory.getAddress(PartDirectory.getEntry(directory, part));
    }

    /** Returns whether a block suits a part of {@code length} bytes. A small one outlives its contents. */
    static boolean isCapacitySuitable(int capacity, int length) {
        return length <= capacity && capacity - length <= (length >> 1) + MAX_IDLE_BYTES;
    }

    /**
     * Sets the part's length, with a new capacity. Added bytes are unspecified. A reallocation costs several cache
     * misses, so a part that has grown once gets room for a few more records.
     */
    void reallocatePart(int part, int length) {
        long entry = PartDirectory.getEntry(directory, part);
        int oldCapacity = PartDirectory.getCapacity(entry);
        long oldAddress = PartDirectory.getAddress(entry);
        int capacity = 0;
        long address = 0;
        if (length > 0) {
            long spareBytes = oldCapacity == 0 ? INITIAL_SPARE_BYTES : SPARE_BYTES + length / 10;
            capacity = (int) Math.min(Integer.MAX_VALUE, NativeHeap.getBlockBytes(length + spareBytes));
            address = memory.allocate(key, capacity);
        }
        if (oldCapacity > 0) {
            UnsafeApi.copyMemory(oldAddress, address, Math.min(length, PartDirectory.getLength(entry)));
            memory.free(key, oldAddress, oldCapacity);
        }
        PartDirectory.setBlock(entry, address, capacity);
        PartDirectory.setLength(entry, length);
        usedPartMask |= 1L << part;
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

    long getCachedHash() {
        return PartDirectory.getHash(directory);
    }

    /** Takes over the contents of {@code source}, which must not be used again. */
    void adopt(Segment source, long hash) {
        directory = source.directory;
        usedPartMask = source.usedPartMask;
        detailsByRank = source.detailsByRank;
        PartDirectory.setHash(directory, hash);
    }

    long getMutableBytes() {
        long byteCount = 0;
        for (int part = 0; part < memory.getPartCount(); part++) {
            byteCount += getPartLength(part);
        }
        return byteCount;
    }

    /** Writes {@link #getHeadLength} bytes to an array, or to native memory if {@code base} is null. */
    void writeHead(byte @Nullable [] base, long offset) {
        long position = writeHeader(base, offset);
        for (int part = 0; part < memory.getPartCount(); part++) {
            int length = getPartLength(part);
            if (length > 0) {
                UnsafeApi.copyMemory(null, getPartAddress(part), base, position, length);
                position += length;
            }
        }
    }

    /** Writes the head up to the bytes of its parts, and returns where that ends. */
    private long writeHeader(byte @Nullable [] base, long offset) {
        long partMask = getPartMask();
        long detailsMask = getDetailsMask();
        UnsafeApi.putByte(base, offset, (byte) PartDirectory.getFormatVersion(directory));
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
        for (long mask = partMask; mask != 0; mask &= mask - 1, position += Integer.BYTES) {
            UnsafeApi.putInt(base, position, getPartLength(Long.numberOfTrailingZeros(mask)));
        }
        return position;
    }

    /** Leaves an empty segment that may only be read. */
    void free() {
        if (directory == PartDirectory.EMPTY) {
            return;
        }
        for (int part = 0; part < memory.getPartCount(); part++) {
            if (getPartAddress(part) != 0) {
                reallocatePart(part, 0);
            }
            if ((PartDirectory.INDEXED_PART_MASK >>> part & 1) != 0) {
                PartDirectory.resizeIndex(memory, key, PartDirectory.getEntry(directory, part), 0);
            }
        }
        PartDirectory.free(memory, key, directory);
        directory = PartDirectory.EMPTY;
        for (Details details : getAllDetails()) {
            setDetails(details.getPart(), null);
        }
    }

    private int getDetailsRank(int part) {
        return Long.bitCount(memory.getDetailsPartMask() & ((1L << part) - 1));
    }

    private long getPartMask() {
        long mask = 0;
        for (int part = 0; part < memory.getPartCount(); part++) {
            mask |= getPartLength(part) == 0 ? 0 : 1L << part;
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
