package io.cinnabar.engine.segment;

import io.cinnabar.protocol.ByteWriter;
import java.util.List;
import java.util.Objects;

/**
 * A past state of a non-empty segment: a native copy of its head, and references to its details. Snapshots share it.
 * Guarded by the segment's monitor.
 */
public final class SegmentVersion implements SegmentState {
    private final SegmentMemory memory;
    private final long key;
    private final long address;
    private final int length;
    private final List<Details> allDetails;
    private final int[] detailsLengths;
    private long cachedHash;
    private int referenceCount;

    /** Copies the current state of {@code segment}. The version has no reference yet. */
    public SegmentVersion(Segment segment, SegmentMemory memory) {
        this.memory = memory;
        this.key = segment.getKey();
        this.length = segment.getHeadLength();
        this.address = memory.allocateCopy(key, length);
        this.allDetails = segment.retainDetails();
        this.detailsLengths = new int[allDetails.size()];
        this.cachedHash = segment.getCachedHash();
        segment.writeHead(null, address);

        for (int index = 0; index < detailsLengths.length; index++) {
            detailsLengths[index] = allDetails.get(index).getLength();
        }
    }

    @Override
    public int getHeadLength() {
        return length;
    }

    @Override
    public boolean isEmpty() {
        return false;
    }

    @Override
    public long getHash(ByteWriter scratch) {
        if (cachedHash == SegmentHead.ABSENT_HASH) {
            cachedHash = SegmentHead.avoidAbsentHash(Hashes.hashMemory(address, length));
        }
        return cachedHash;
    }

    @Override
    public void copyHead(int headOffset, int byteCount, ByteWriter target) {
        Objects.checkFromIndexSize(headOffset, byteCount, length);
        int targetOffset = target.reserve(byteCount);
        SegmentMemory.copyOut(address + headOffset, target.getArray(), targetOffset, byteCount);
    }

    @Override
    public List<Details> retainDetails() {
        for (Details details : allDetails) {
            details.tryRetain();
        }
        return allDetails;
    }

    @Override
    public int getDetailsLength(int part) {
        for (int index = 0; index < detailsLengths.length; index++) {
            if (allDetails.get(index).getPart() == part) {
                return detailsLengths[index];
            }
        }
        return 0;
    }

    public void retain() {
        referenceCount++;
    }

    public void release() {
        if (--referenceCount == 0) {
            memory.freeCopy(key, address, length);

            allDetails.forEach(Details::release);
        }
    }
}
