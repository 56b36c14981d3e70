package io.cinnabar.engine.segment;

import static io.cinnabar.engine.segment.DetailsRecords.RECORD_HEADER_BYTES;

import io.cinnabar.protocol.ByteWriter;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * One generation of a part's details: a prefix that may still be on disk, and a resident tail that grows.
 *
 * <p>The request that holds the part appends and reads without a lock. Snapshots hold a reference and read only below
 * the length at their point; the monitor keeps the tail from moving while they do.
 */
public final class Details {
    private final SegmentMemory memory;
    private final long key;
    private final int part;
    private final long generation;
    private final int prefixLength;
    private final long prefixHash;
    private final DetailsLoader loader;

    private volatile long prefixAddress;
    private long tailAddress;
    private int tailCapacity;
    private int length;
    private long hash;
    private int referenceCount = 1;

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

    long getGeneration() {
        return generation;
    }

    int getLength() {
        return length;
    }

    long getHash() {
        return hash;
    }

    boolean isResident() {
        return prefixLength == 0 || prefixAddress != 0;
    }

    int appendRecord(byte[] source, int sourceOffset, int contentLength) {
        int detailsOffset = length;
        long recordHash = DetailsRecords.hashRecord(detailsOffset, source, sourceOffset, contentLength);
        long address = extendTail(RECORD_HEADER_BYTES + contentLength);
        UnsafeApi.putInt(address, contentLength);
        SegmentMemory.copyIn(source, sourceOffset, address + RECORD_HEADER_BYTES, contentLength);
        hash += recordHash;
        return detailsOffset;
    }

    void readRecord(int detailsOffset, ByteWriter target) {
        long address = getRecordAddress(detailsOffset);
        int recordBytes = RECORD_HEADER_BYTES + UnsafeApi.getInt(address);
        int targetOffset = target.reserve(recordBytes);
        SegmentMemory.copyOut(address, target.getArray(), targetOffset, recordBytes);
    }

    /** Returns a new generation with the given records, and overwrites each offset with the new one. */
    Details compact(long newGeneration, int[] detailsOffsets, int count) {
        int newLength = 0;
        for (int index = 0; index < count; index++) {
            int contentLength = UnsafeApi.getInt(getRecordAddress(detailsOffsets[index]));
            newLength = Math.addExact(newLength, RECORD_HEADER_BYTES + contentLength);
        }
        Details compacted = createEmpty(memory, key, part, newGeneration);
        long targetAddress = compacted.extendTail(newLength);
        int newOffset = 0;
        for (int index = 0; index < count; index++) {
            long address = getRecordAddress(detailsOffsets[index]);
            int recordBytes = RECORD_HEADER_BYTES + UnsafeApi.getInt(address);
            UnsafeApi.copyMemory(address, targetAddress + newOffset, recordBytes);
            detailsOffsets[index] = newOffset;
            newOffset += recordBytes;
        }
        compacted.hash = DetailsRecords.hashMemory(0, targetAddress, newLength);
        return compacted;
    }

    /** Allocates the tail of details that are being installed, up to {@code newLength}. */
    void reserveSuffix(int newLength) {
        // With no spare capacity, the first append after a transfer would copy the whole suffix.
        resizeTail(SegmentMemory.getGrownCapacity(newLength - prefixLength));
        length = newLength;
    }

    void writeSuffix(int detailsOffset, byte[] source, int sourceOffset, int byteCount) {
        Objects.checkFromIndexSize(detailsOffset - prefixLength, byteCount, length - prefixLength);
        SegmentMemory.copyIn(source, sourceOffset, tailAddress + detailsOffset - prefixLength, byteCount);
    }

    void verifySuffix(long expectedHash) {
        int suffixLength = length - prefixLength;
        hash = prefixHash + DetailsRecords.hashMemory(prefixLength, tailAddress, suffixLength);
        DetailsRecords.checkHash(prefixLength, suffixLength, hash, expectedHash);
    }

    /** Makes the prefix resident, unless it is or these details are freed. Holds no lock while {@code source} runs. */
    void loadPrefix(DetailsLoader source) {
        if (isResident() || !tryRetain()) {
            return;
        }
        long address = memory.allocate(prefixLength);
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
                memory.free(address, prefixLength);
            }
            release();
        }
    }

    /** Appends a byte range. The caller holds a reference, and the range was written before it took it. */
    public void copyRange(int detailsOffset, int byteCount, ByteWriter target) {
        int targetOffset = target.reserve(byteCount);
        int prefixBytes = Math.clamp(prefixLength - detailsOffset, 0, byteCount);
        if (prefixBytes > 0) {
            loadPrefix(loader);
            SegmentMemory.copyOut(prefixAddress + detailsOffset, target.getArray(), targetOffset, prefixBytes);
        }
        synchronized (this) {
            long address = tailAddress + detailsOffset + prefixBytes - prefixLength;
            SegmentMemory.copyOut(address, target.getArray(), targetOffset + prefixBytes, byteCount - prefixBytes);
        }
    }

    /** Hashes the first {@code byteCount} bytes anew, except for a non-resident prefix. The caller holds a reference. */
    public long computeHash(int byteCount) {
        long address = prefixAddress;
        long actualPrefixHash = address == 0 ? prefixHash : DetailsRecords.hashMemory(0, address, prefixLength);
        synchronized (this) {
            return actualPrefixHash + DetailsRecords.hashMemory(prefixLength, tailAddress, byteCount - prefixLength);
        }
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
        resizeTail(0);
        if (prefixAddress == 0) {
            memory.addNonResidentBytes(-prefixLength);
        } else {
            memory.free(prefixAddress, prefixLength);
        }
    }

    private synchronized boolean publishPrefix(long address) {
        if (prefixAddress != 0) {
            return false;
        }
        prefixAddress = address;
        memory.addNonResidentBytes(-prefixLength);
        return true;
    }

    private long getRecordAddress(int detailsOffset) {
        long address;
        int limit;
        if (detailsOffset < prefixLength) {
            loadPrefix(loader);
            address = prefixAddress + detailsOffset;
            limit = prefixLength;
        } else {
            address = tailAddress + detailsOffset - prefixLength;
            limit = length;
        }
        Objects.checkFromIndexSize(detailsOffset, RECORD_HEADER_BYTES, limit);
        Objects.checkFromIndexSize(detailsOffset + RECORD_HEADER_BYTES, UnsafeApi.getInt(address), limit);
        return address;
    }

    /** Adds {@code byteCount} unspecified bytes and returns their address. */
    private long extendTail(int byteCount) {
        int tailLength = length - prefixLength;
        length = Math.addExact(length, byteCount);
        if (tailLength + byteCount > tailCapacity) {
            resizeTail(SegmentMemory.getGrownCapacity(tailLength + byteCount));
        }
        return tailAddress + tailLength;
    }

    private synchronized void resizeTail(int capacity) {
        tailAddress = memory.reallocate(tailAddress, tailCapacity, capacity);
        tailCapacity = capacity;
    }
}
