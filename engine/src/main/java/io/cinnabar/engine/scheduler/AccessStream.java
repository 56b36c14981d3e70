package io.cinnabar.engine.scheduler;

import io.cinnabar.protocol.Envelope;
import java.util.function.IntPredicate;

/**
 * A worker's end of its {@link ReferenceQueue}. It takes references in groups and touches their memory one level of
 * indirection at a time, so that the cache misses of a group overlap instead of following each other.
 */
final class AccessStream {
    private static final int GROUP_LENGTH = 16;
    private static final int CACHE_LINE_BYTES = 64;

    private final ReferenceQueue queue;
    private final BatchWindow.Index batches;
    private final IntPredicate isSegmentBusy;
    private final long[] group = new long[GROUP_LENGTH];
    private int groupLength;
    private int groupIndex;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private int prefetchSum;

    /** {@code isSegmentBusy} tells the ids whose parts another thread may be freeing, which must not be touched. */
    AccessStream(ReferenceQueue queue, BatchWindow.Index batches, IntPredicate isSegmentBusy) {
        this.queue = queue;
        this.batches = batches;
        this.isSegmentBusy = isSegmentBusy;
    }

    /** Returns the next reference without consuming it, or {@link Batch#NO_REFERENCE}. */
    long peek() {
        if (groupIndex == groupLength) {
            groupIndex = 0;
            groupLength = queue.drainTo(group);
            prefetchSum += prefetchEnvelopes() + prefetchSegments() + prefetchParts();
        }
        return groupIndex < groupLength ? group[groupIndex] : Batch.NO_REFERENCE;
    }

    void advance() {
        groupIndex++;
    }

    boolean isEmpty() {
        return groupIndex == groupLength && queue.isEmpty();
    }

    private int prefetchEnvelopes() {
        int sum = 0;
        for (int index = 0; index < groupLength; index++) {
            Batch batch = batches.getBatch(group[index]);
            int offset = batch.getEnvelopeOffset(Batch.getAccess(group[index]));
            sum += batch.array[offset] + batch.array[Math.min(offset + CACHE_LINE_BYTES, batch.array.length - 1)];
        }
        return sum;
    }

    private int prefetchSegments() {
        int sum = 0;
        for (int index = 0; index < groupLength; index++) {
            Batch batch = batches.getBatch(group[index]);
            sum += (int) OperationRunner.getSegment(batch, Batch.getAccess(group[index]))
                    .getKey();
        }
        return sum;
    }

    private int prefetchParts() {
        int sum = 0;
        for (int index = 0; index < groupLength; index++) {
            Batch batch = batches.getBatch(group[index]);
            int access = Batch.getAccess(group[index]);
            if (batch.hasFlag(access, Batch.EXCLUSIVE)) {
                // It may wait for an installation or a handoff, which isSegmentBusy does not know yet.
                break;
            }
            if (!isSegmentBusy.test(batch.getSegmentId(access))) {
                sum += OperationRunner.getSegment(batch, access)
                        .prefetchParts(batch.getMask(access) | 1L << Envelope.HEADER_PART);
            }
        }
        return sum;
    }
}
