package io.cinnabar.engine.segment;

import static io.cinnabar.engine.segment.DetailsRecords.RECORD_HEADER_BYTES;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Records that a command has copied while some of them were in gaps. The command needs only their lengths, so it does
 * not wait: the thread that fills the last of those gaps moves the bytes and hashes them.
 */
final class DeferredCopy extends DetailsGap {
    /** Records of {@code details}, and the gaps that hold some of them. */
    record Source(Details details, int[] detailsOffsets, int[] contentLengths, List<DetailsGap> causes) {
        int getByteCount() {
            int byteCount = 0;
            for (int contentLength : contentLengths) {
                byteCount = Math.addExact(byteCount, RECORD_HEADER_BYTES + contentLength);
            }
            return byteCount;
        }
    }

    /** The unfilled causes, and one more until all are registered. */
    private final AtomicInteger waitCount;

    private volatile @Nullable Source source;

    private DeferredCopy(SegmentMemory memory, Details target, Source source) {
        super(memory, target, source.getByteCount());
        this.source = source;
        waitCount = new AtomicInteger(source.causes().size() + 1);
    }

    /** Appends the records to {@code target} as a gap. The caller holds the parts of both details. */
    static void appendRecords(SegmentMemory memory, Details target, Source source) {
        DeferredCopy copy = new DeferredCopy(memory, target, source);
        source.details().tryRetain();
        memory.registerGap(copy);
        target.appendGap(copy);
        for (DetailsGap cause : source.causes()) {
            if (!cause.tryAddDependent(copy)) {
                copy.resolveCause();
            } else if (cause instanceof DeferredCopy) {
                // A busy part would otherwise keep every generation in memory until its turn comes.
                cause.demand(false);
            }
        }
        if (copy.resolveCause()) {
            copy.copyRecords();
            copy.finishFilling();
        }
    }

    /** Returns whether the copy waits for nothing else. */
    boolean resolveCause() {
        return waitCount.decrementAndGet() == 0;
    }

    /** May block on the local disk. */
    void copyRecords() {
        Source records = source;
        if (records == null) {
            throw new IllegalStateException("the copy to key=%x is already done".formatted(target.getKey()));
        }
        long address = memory.allocate(target.getKey(), length);
        try {
            ByteWriter record = new ByteWriter();
            long position = address;
            for (int index = 0; index < records.detailsOffsets().length; index++) {
                int contentLength = records.contentLengths()[index];
                record.truncate(0);
                records.details()
                        .copyRange(records.detailsOffsets()[index], RECORD_HEADER_BYTES + contentLength, record);
                DetailsRecords.checkStatedLength(contentLength, Bytes.getInt(record.getArray(), 0));
                SegmentMemory.copyIn(record.getArray(), 0, position, record.getLength());
                position += record.getLength();
            }
        } catch (RuntimeException e) {
            memory.free(target.getKey(), address, length);
            throw e;
        }
        target.fillGap(this, address, DetailsRecords.hashMemory(offset, address, length));
        memory.unregisterGap(this);
        discard();
    }

    @Override
    void forwardDemand(boolean isRead, Queue<DetailsGap> demandedGaps) {
        Source records = source;
        if (records != null) {
            demandedGaps.addAll(records.causes());
        }
    }

    @Override
    void discard() {
        Source records = source;
        source = null;
        if (records != null) {
            records.details().release();
        }
    }
}
