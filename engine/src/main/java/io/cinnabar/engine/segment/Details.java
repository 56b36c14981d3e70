package io.cinnabar.engine.segment;

import static io.cinnabar.engine.segment.DetailsRecords.RECORD_HEADER_BYTES;

import io.cinnabar.engine.memory.NativeHeap;
import io.cinnabar.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * One generation of a part's details: a prefix that may still be on disk, and a resident tail. The tail is a
 * list of extents, so an append never copies earlier records. The content of a record may continue in the next extent.
 *
 * <p>The request that holds the part appends and reads without a lock. Snapshots hold a reference and read only below
 * the length at their point; they take the monitor to look up an extent.
 *
 * <p>An extent may be a {@link DetailsGap}, which has no memory until another thread fills it. The hash is incomplete
 * until then.
 */
public final class Details {
    // The words of an extent.
    private static final int ADDRESS = 0;
    private static final int RANGE = 1; // capacity << 32 | offset in the details
    private static final int EXTENT_WORDS = 2;

    private static final int MIN_EXTENT_BYTES = 512;
    private static final int MAX_PREFETCH_BYTES = 256 << 10;
    private static final int HASH_CHUNK_BYTES = 64 << 10;
    private static final long[] NO_EXTENTS = {};
    private static final DetailsGap[] NO_GAPS = {};

    private final SegmentMemory memory;
    private final long key;
    private final int part;
    private final long generation;
    private final int prefixLength;
    private final long prefixHash;
    private final DetailsLoader loader;

    private volatile long prefixAddress;
    private long[] extents = NO_EXTENTS;
    private int extentCount;
    private long appendAddress;
    private int spareBytes;
    private int length;
    private long hash;
    private int referenceCount = 1;

    // Written under the monitor. Removing a gap publishes the address of its extent.
    private volatile DetailsGap[] gaps = NO_GAPS;
    private volatile long filledGapsHash;

    /** Creates details that consist of a non-resident prefix, which may be empty. */
    Details(SegmentMemory memory, long key, DetailsDescriptor prefix, DetailsLoader loader) {
        this.memory = memory;
        this.key = key;
        this.part = prefix.part();
        this.generation = prefix.generation();
        this.prefixLength = prefix.length();
        this.prefixHash = prefix.hash();
        this.loader = loader;
        this.length = prefixLength;
        this.hash = prefixHash;
        memory.addNonResidentBytes(prefixLength);
    }

    static Details createEmpty(SegmentMemory memory, long key, int part, long generation) {
        return new Details(memory, key, new DetailsDescriptor(part, generation, 0, 0), DetailsLoader.NONE);
    }

    public int getPart() {
        return part;
    }

    long getKey() {
        return key;
    }

    long getGeneration() {
        return generation;
    }

    int getLength() {
        return length;
    }

    long getHash() {
        return hash + filledGapsHash;
    }

    boolean isResident() {
        return prefixLength == 0 || prefixAddress != 0;
    }

    boolean hasGaps() {
        return gaps.length > 0;
    }

    int appendRecord(byte[] source, int sourceOffset, int contentLength) {
        int detailsOffset = length;
        long recordHash = DetailsRecords.hashRecord(detailsOffset, source, sourceOffset, contentLength);
        int recordBytes = RECORD_HEADER_BYTES + contentLength;
        if (spareBytes < RECORD_HEADER_BYTES) {
            growTail(recordBytes);
        }
        int firstBytes = Math.min(contentLength, spareBytes - RECORD_HEADER_BYTES);
        long address = extendTail(RECORD_HEADER_BYTES + firstBytes);
        UnsafeApi.putInt(address, contentLength);
        SegmentMemory.copyIn(source, sourceOffset, address + RECORD_HEADER_BYTES, firstBytes);
        if (firstBytes < contentLength) {
            int remainingBytes = contentLength - firstBytes;
            growTail(remainingBytes);
            SegmentMemory.copyIn(source, sourceOffset + firstBytes, extendTail(remainingBytes), remainingBytes);
        }
        hash += recordHash;
        return detailsOffset;
    }

    /** Adds the memory that an append of {@code byteCount} bytes would write to. */
    void listAppendLines(int byteCount, CacheLines lines) {
        lines.addRange(appendAddress, Math.min(byteCount, spareBytes));
    }

    void readRecord(int detailsOffset, ByteWriter target) {
        int recordBytes = getRecordBytes(detailsOffset);
        int targetOffset = target.reserve(recordBytes);
        copyRecord(detailsOffset, recordBytes, target.getArray(), BufferUtil.ARRAY_BASE_OFFSET + targetOffset);
    }

    /** Appends a record of {@code source}, which may be in a gap, and returns its offset. */
    int appendCopy(Details source, int sourceOffset, int contentLength) {
        int detailsOffset = length;
        DeferredCopy.Source missing = source.findMissing(new int[] {sourceOffset}, new int[] {contentLength}, 1);
        if (missing != null) {
            DeferredCopy.appendRecords(memory, this, missing);
            return detailsOffset;
        }
        ByteWriter record = new ByteWriter(RECORD_HEADER_BYTES + contentLength);
        source.readRecord(sourceOffset, record);
        DetailsRecords.checkStatedLength(contentLength, record.getLength() - RECORD_HEADER_BYTES);
        return appendRecord(record.getArray(), RECORD_HEADER_BYTES, contentLength);
    }

    /** Adds an extent without memory for {@code gap}. */
    synchronized void appendGap(DetailsGap gap) {
        recordExtent(0, gap.length);
        spareBytes = 0;
        length = Math.addExact(length, gap.length);
        DetailsGap[] newGaps = Arrays.copyOf(gaps, gaps.length + 1);
        newGaps[newGaps.length - 1] = gap;
        gaps = newGaps;
        memory.addNonResidentBytes(gap.length);
    }

    /** Takes over the block at {@code address}, which holds the records of {@code gap}. */
    synchronized void fillGap(DetailsGap gap, long address, long gapHash) {
        if (referenceCount == 0) {
            memory.free(key, address, gap.length);
            return;
        }
        extents[findExtent(gap.offset) * EXTENT_WORDS + ADDRESS] = address;
        filledGapsHash += gapHash;
        gaps = gaps.length == 1
                ? NO_GAPS
                : Arrays.stream(gaps).filter(other -> other != gap).toArray(DetailsGap[]::new);
        memory.addNonResidentBytes(-gap.length);
    }

    /** Returns a new generation with the given records, and overwrites each offset with the new one. */
    Details compact(long newGeneration, int[] detailsOffsets, int[] contentLengths, int count, CacheLines lines) {
        DeferredCopy.Source missing = findMissing(detailsOffsets, contentLengths, count);
        if (missing != null) {
            return deferCompaction(newGeneration, missing, detailsOffsets);
        }
        prefetchContents(lines);
        int newLength = 0;
        for (int index = 0; index < count; index++) {
            int recordBytes = getRecordBytes(detailsOffsets[index]);
            DetailsRecords.checkStatedLength(contentLengths[index], recordBytes - RECORD_HEADER_BYTES);
            newLength = Math.addExact(newLength, recordBytes);
        }
        Details compacted = createEmpty(memory, key, part, newGeneration);
        compacted.addExtent(newLength);
        long targetAddress = compacted.extendTail(newLength);
        int newOffset = 0;
        for (int index = 0; index < count; index++) {
            int recordBytes = getRecordBytes(detailsOffsets[index]);
            copyRecord(detailsOffsets[index], recordBytes, null, targetAddress + newOffset);
            detailsOffsets[index] = newOffset;
            newOffset += recordBytes;
        }
        compacted.hash = DetailsRecords.hashMemory(0, targetAddress, newLength);
        return compacted;
    }

    /** Allocates the tail of details that are being installed, up to {@code newLength}. */
    void reserveSuffix(int newLength) {
        // With no spare capacity, the first append after a transfer would copy the whole suffix.
        if (newLength > prefixLength) {
            addExtent(newLength - prefixLength);
            extendTail(newLength - prefixLength);
        }
    }

    void writeSuffix(int detailsOffset, byte[] source, int sourceOffset, int byteCount) {
        Objects.checkFromIndexSize(detailsOffset - prefixLength, byteCount, length - prefixLength);
        SegmentMemory.copyIn(source, sourceOffset, appendAddress - (length - detailsOffset), byteCount);
    }

    void verifySuffix(long expectedHash) {
        int suffixLength = length - prefixLength;
        hash = prefixHash + DetailsRecords.hashMemory(prefixLength, appendAddress - suffixLength, suffixLength);
        DetailsRecords.checkHash(prefixLength, suffixLength, hash, expectedHash);
    }

    /** Makes the prefix resident, unless it is or these details are freed. Holds no lock while {@code source} runs. */
    void loadPrefix(DetailsLoader source) {
        if (isResident() || !tryRetain()) {
            return;
        }
        long address = memory.allocate(key, prefixLength);
        boolean isPublished = false;
        try {
            DetailsDescriptor prefix = new DetailsDescriptor(part, generation, prefixLength, prefixHash);
            source.loadPrefix(key, prefix, (detailsOffset, array, offset, byteCount) -> {
                Objects.checkFromIndexSize(detailsOffset, byteCount, prefixLength);
                SegmentMemory.copyIn(array, offset, address + detailsOffset, byteCount);
            });
            if (isResident()) {
                // Another thread was faster, so the source may have given up its files and written nothing.
                return;
            }
            DetailsRecords.checkHash(0, prefixLength, DetailsRecords.hashMemory(0, address, prefixLength), prefixHash);
            isPublished = publishPrefix(address);
        } finally {
            if (!isPublished) {
                memory.free(key, address, prefixLength);
            }
            release();
        }
    }

    /** Appends a byte range. The caller holds a reference, and the range was written before it took it. */
    public void copyRange(int detailsOffset, int byteCount, ByteWriter target) {
        requireNoGap(detailsOffset, byteCount);
        int targetOffset = target.reserve(byteCount);
        int prefixBytes = Math.clamp(prefixLength - detailsOffset, 0, byteCount);
        if (prefixBytes > 0) {
            loadPrefix(loader);
            SegmentMemory.copyOut(prefixAddress + detailsOffset, target.getArray(), targetOffset, prefixBytes);
        }
        int endOffset = detailsOffset + byteCount;
        for (int offset = detailsOffset + prefixBytes; offset < endOffset; ) {
            long address;
            int rangeBytes;
            synchronized (this) {
                int extent = findExtent(offset);
                address = getAddress(extent, offset);
                rangeBytes = getEndOffset(extent, endOffset) - offset;
            }
            SegmentMemory.copyOut(address, target.getArray(), targetOffset + offset - detailsOffset, rangeBytes);
            offset += rangeBytes;
        }
    }

    /** Hashes the first {@code byteCount} bytes anew, except for a non-resident prefix. The caller holds a reference. */
    public long computeHash(int byteCount) {
        long address = prefixAddress;
        long actualPrefixHash = address == 0 ? prefixHash : DetailsRecords.hashMemory(0, address, prefixLength);
        return actualPrefixHash + hashTail(byteCount);
    }

    /** Adds a reference, unless these details are freed. */
    synchronized boolean tryRetain() {
        if (referenceCount == 0) {
            return false;
        }
        referenceCount++;
        return true;
    }

    public synchronized void release() {
        if (referenceCount == 0) {
            throw new IllegalStateException("details of key=%x part=%d are already freed".formatted(key, part));
        }
        if (--referenceCount > 0) {
            return;
        }
        for (int extent = 0; extent < extentCount; extent++) {
            freeBlock(
                    extents[extent * EXTENT_WORDS + ADDRESS], extents[extent * EXTENT_WORDS + RANGE] >>> Integer.SIZE);
        }
        freeBlock(prefixAddress, prefixLength);
    }

    private void freeBlock(long address, long capacity) {
        if (address == 0) {
            memory.addNonResidentBytes(-capacity);
        } else {
            memory.free(key, address, capacity);
        }
    }

    /** Returns the first {@code count} records as the source of a deferred copy, or null if none is in a gap. */
    private DeferredCopy.@Nullable Source findMissing(int[] detailsOffsets, int[] contentLengths, int count) {
        if (!hasGaps()) {
            return null;
        }
        List<DetailsGap> causes = new ArrayList<>();
        for (DetailsGap gap : gaps) {
            for (int index = 0; index < count; index++) {
                if (gap.overlaps(detailsOffsets[index], RECORD_HEADER_BYTES)) {
                    causes.add(gap);
                    break;
                }
            }
        }
        return causes.isEmpty()
                ? null
                : new DeferredCopy.Source(
                        this, Arrays.copyOf(detailsOffsets, count), Arrays.copyOf(contentLengths, count), causes);
    }

    private Details deferCompaction(long newGeneration, DeferredCopy.Source records, int[] newOffsets) {
        Details compacted = createEmpty(memory, key, part, newGeneration);
        DeferredCopy.appendRecords(memory, compacted, records);
        for (int index = 0, newOffset = 0; index < records.contentLengths().length; index++) {
            newOffsets[index] = newOffset;
            newOffset += RECORD_HEADER_BYTES + records.contentLengths()[index];
        }
        return compacted;
    }

    private void requireNoGap(int detailsOffset, int byteCount) {
        for (DetailsGap gap : gaps) {
            if (gap.overlaps(detailsOffset, byteCount)) {
                throw new MissingDetailsException(gap);
            }
        }
    }

    private void prefetchContents(CacheLines lines) {
        if (length > MAX_PREFETCH_BYTES || hasGaps()) {
            return;
        }
        long address = prefixAddress;
        lines.addRange(address, address == 0 ? 0 : prefixLength);
        for (int extent = 0; extent < extentCount; extent++) {
            lines.addRange(
                    extents[extent * EXTENT_WORDS + ADDRESS], getEndOffset(extent, length) - getStartOffset(extent));
        }
        lines.load();
    }

    private synchronized boolean publishPrefix(long address) {
        if (prefixAddress != 0) {
            return false;
        }
        prefixAddress = address;
        memory.addNonResidentBytes(-prefixLength);
        return true;
    }

    /** Returns the length of the record at {@code detailsOffset}, with its header. */
    private int getRecordBytes(int detailsOffset) {
        requireNoGap(detailsOffset, RECORD_HEADER_BYTES);
        boolean isInPrefix = detailsOffset < prefixLength;
        long address;
        if (isInPrefix) {
            loadPrefix(loader);
            address = prefixAddress + Objects.checkFromIndexSize(detailsOffset, RECORD_HEADER_BYTES, prefixLength);
        } else {
            int extent = findExtent(Objects.checkIndex(detailsOffset, length));
            address = getAddress(
                    extent,
                    Objects.checkFromIndexSize(detailsOffset, RECORD_HEADER_BYTES, getEndOffset(extent, length)));
        }
        int contentLength = UnsafeApi.getInt(address);
        Objects.checkFromIndexSize(
                detailsOffset + RECORD_HEADER_BYTES, contentLength, isInPrefix ? prefixLength : length);
        return RECORD_HEADER_BYTES + contentLength;
    }

    /** Copies a record that {@link #getRecordBytes} has checked to an array, or to native memory if {@code base} is null. */
    private void copyRecord(int detailsOffset, int recordBytes, byte @Nullable [] base, long targetOffset) {
        if (detailsOffset < prefixLength) {
            UnsafeApi.copyMemory(null, prefixAddress + detailsOffset, base, targetOffset, recordBytes);
            return;
        }
        int endOffset = detailsOffset + recordBytes;
        for (int extent = findExtent(detailsOffset), offset = detailsOffset; offset < endOffset; extent++) {
            int byteCount = getEndOffset(extent, endOffset) - offset;
            UnsafeApi.copyMemory(
                    null, getAddress(extent, offset), base, targetOffset + offset - detailsOffset, byteCount);
            offset += byteCount;
        }
    }

    private void growTail(int minBytes) {
        addExtent(Math.max(Math.max(MIN_EXTENT_BYTES, minBytes), (length - prefixLength) >> 3));
    }

    /** Adds {@code byteCount} unspecified bytes to the last extent, and returns their address. */
    private long extendTail(int byteCount) {
        length = Math.addExact(length, byteCount);
        spareBytes -= byteCount;
        appendAddress += byteCount;
        return appendAddress - byteCount;
    }

    private synchronized void addExtent(int minCapacity) {
        int capacity = Math.toIntExact(NativeHeap.getBlockBytes(minCapacity));
        appendAddress = memory.allocate(key, capacity);
        spareBytes = capacity;
        recordExtent(appendAddress, capacity);
    }

    private void recordExtent(long address, int capacity) {
        int base = extentCount * EXTENT_WORDS;
        if (base == extents.length) {
            extents = Arrays.copyOf(extents, 2 * base + 2 * EXTENT_WORDS);
        }
        extents[base + ADDRESS] = address;
        extents[base + RANGE] = (long) capacity << Integer.SIZE | length;
        extentCount++;
    }

    /** Returns the last extent that starts at or before {@code detailsOffset}, which is in the tail. */
    private int findExtent(int detailsOffset) {
        int low = 0;
        for (int high = extentCount - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (getStartOffset(middle) <= detailsOffset) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private int getStartOffset(int extent) {
        return (int) extents[extent * EXTENT_WORDS + RANGE];
    }

    /** Returns the end of the extent's records, or {@code limit} if that is lower. It must not exceed the length. */
    private int getEndOffset(int extent, int limit) {
        return extent + 1 == extentCount ? limit : Math.min(limit, getStartOffset(extent + 1));
    }

    private long getAddress(int extent, int detailsOffset) {
        return extents[extent * EXTENT_WORDS + ADDRESS] + detailsOffset - getStartOffset(extent);
    }

    /** Hashes a copy in chunks, since a record's hash needs its bytes in one piece. */
    private long hashTail(int endOffset) {
        ByteWriter chunk = new ByteWriter(Math.min(HASH_CHUNK_BYTES, endOffset - prefixLength));
        long sum = 0;
        for (int offset = prefixLength, chunkBytes = HASH_CHUNK_BYTES; offset < endOffset; ) {
            chunk.truncate(0);
            copyRange(offset, Math.min(chunkBytes, endOffset - offset), chunk);
            int byteCount = chunk.getLength() == endOffset - offset
                    ? chunk.getLength()
                    : DetailsRecords.countWholeRecordBytes(chunk.getArray(), chunk.getLength());
            sum += DetailsRecords.hashRange(offset, chunk.getArray(), 0, byteCount);
            offset += byteCount;
            // A record longer than the chunk needs a larger one.
            chunkBytes = byteCount > 0 ? chunkBytes : (int) Math.min(Integer.MAX_VALUE, 2L * chunkBytes);
        }
        return sum;
    }
}
