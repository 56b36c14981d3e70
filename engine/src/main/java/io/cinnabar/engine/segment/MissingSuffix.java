package io.cinnabar.engine.segment;

import io.cinnabar.engine.SegmentSource;
import java.util.Objects;
import java.util.Queue;

/** The end of an installed part's details, as of the engine's start point, that is yet to be supplied. Thread-safe. */
public final class MissingSuffix extends DetailsGap {
    private final long expectedHash;
    private final SegmentSource source;

    // Guarded by this. The block is allocated by the first write, so installing a head touches no memory for it.
    private long address;
    private int writtenBytes;

    MissingSuffix(SegmentMemory memory, Details target, int length, long expectedHash, SegmentSource source) {
        super(memory, target, length);
        this.expectedHash = expectedHash;
        this.source = source;
    }

    public long getKey() {
        return target.getKey();
    }

    public int getPart() {
        return target.getPart();
    }

    /** Returns where the suffix starts in the part's details. */
    public int getOffset() {
        return offset;
    }

    public int getLength() {
        return length;
    }

    /**
     * Copies a chunk. Chunks may have any size and order, but must not repeat. The call that completes the suffix
     * verifies it and performs the copies that waited for it, which may block on the local disk.
     *
     * @throws DamagedSegmentException if the suffix does not match the head; it then stays missing
     */
    public void writeChunk(int detailsOffset, byte[] chunk, int chunkOffset, int byteCount) {
        Objects.checkFromIndexSize(detailsOffset - offset, byteCount, length);
        if (!memory.enter()) {
            return;
        }
        try {
            long block = getOrAllocateBlock();
            SegmentMemory.copyIn(chunk, chunkOffset, block + detailsOffset - offset, byteCount);
            if (addWrittenBytes(byteCount) == length) {
                DetailsRecords.checkHash(
                        offset, length, DetailsRecords.hashMemory(offset, block, length), expectedHash);
                memory.unregisterGap(this);
                target.fillGap(this, block, expectedHash);
                finishFilling();
            }
        } finally {
            memory.exit();
        }
    }

    @Override
    void forwardDemand(boolean isRead, Queue<DetailsGap> demandedGaps) {
        source.demand(getKey(), isRead);
    }

    @Override
    synchronized void discard() {
        memory.free(getKey(), address, length);
    }

    private synchronized long getOrAllocateBlock() {
        if (address == 0) {
            address = memory.allocate(getKey(), length);
            memory.registerGap(this);
        }
        return address;
    }

    private synchronized int addWrittenBytes(int byteCount) {
        writtenBytes += byteCount;
        return writtenBytes;
    }
}
