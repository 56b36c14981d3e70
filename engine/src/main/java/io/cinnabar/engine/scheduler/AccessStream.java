package io.cinnabar.engine.scheduler;

import io.cinnabar.protocol.Envelope;
import java.util.function.IntToLongFunction;
import org.agrona.collections.IntArrayList;

/** A worker's end of its {@link ReferenceQueue}. It takes references in groups, and prefetches each group's memory. */
final class AccessStream {
    private static final int GROUP_LENGTH = 32;
    private static final int CACHE_LINE_BYTES = 64;

    private final ReferenceQueue queue;
    private final BatchWindow.Index batches;
    private final OperationRunner runner;
    private final IntToLongFunction busyMasks;
    private final long[] group = new long[GROUP_LENGTH];
    private final IntArrayList awaitedSegmentIds = new IntArrayList();
    private int groupLength;
    private int groupIndex;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private int prefetchSum;

    /** {@code busyMasks} tells by segment id the parts that another thread may be freeing, which must not be touched. */
    AccessStream(ReferenceQueue queue, BatchWindow.Index batches, OperationRunner runner, IntToLongFunction busyMasks) {
        this.queue = queue;
        this.batches = batches;
        this.runner = runner;
        this.busyMasks = busyMasks;
    }

    /** Returns the next reference without consuming it, or {@link Batch#NO_REFERENCE}. */
    long peek() {
        if (groupIndex == groupLength) {
            groupIndex = 0;
            groupLength = queue.drainTo(group);
            if (groupLength == 0) {
                return Batch.NO_REFERENCE;
            }
            prefetchSum += prefetchAccesses() + prefetchEnvelopes() + prefetchEnvelopeEnds();
            prefetchSegments();
        }
        return group[groupIndex];
    }

    void advance() {
        groupIndex++;
    }

    boolean isEmpty() {
        return groupIndex == groupLength && queue.isEmpty();
    }

    private int prefetchAccesses() {
        int sum = 0;
        for (int index = 0; index < groupLength; index++) {
            Batch batch = batches.getBatch(group[index]);
            int access = Batch.getAccess(group[index]);
            sum += (int) batch.getMask(access) + batch.getKeyCount(access);
        }
        return sum;
    }

    private int prefetchEnvelopes() {
        int sum = 0;
        for (int index = 0; index < groupLength; index++) {
            Batch batch = batches.getBatch(group[index]);
            int access = Batch.getAccess(group[index]);
            int offset = batch.getEnvelopeOffset(access);
            sum += batch.array[offset] + batch.array[Math.min(offset + CACHE_LINE_BYTES, batch.array.length - 1)];
            sum += (int) OperationRunner.getSegment(batch, access).getKey();
        }
        return sum;
    }

    /** Covers envelopes of up to four lines. The processor detects a longer sequential access by itself. */
    private int prefetchEnvelopeEnds() {
        int sum = 0;
        for (int index = 0; index < groupLength; index++) {
            Batch batch = batches.getBatch(group[index]);
            if (batch.kind == Batch.Kind.COMMANDS) {
                int offset = batch.getEnvelopeOffset(Batch.getAccess(group[index]));
                int last = Envelope.getLength(batch.array, offset) - 1;
                sum += batch.array[offset + Math.min(last, 2 * CACHE_LINE_BYTES)]
                        + batch.array[offset + Math.min(last, 3 * CACHE_LINE_BYTES)]
                        + batch.array[offset + last];
            }
        }
        return sum;
    }

    private void prefetchSegments() {
        awaitedSegmentIds.clear();
        for (int index = 0; index < groupLength; index++) {
            Batch batch = batches.getBatch(group[index]);
            int access = Batch.getAccess(group[index]);
            int segmentId = batch.getSegmentId(access);
            if (batch.hasFlag(access, Batch.AWAITING)) {
                // busyMasks learns of it only when the access is taken.
                awaitedSegmentIds.addInt(segmentId);
            } else if (!awaitedSegmentIds.containsInt(segmentId)) {
                runner.addPrefetch(batch, access, busyMasks.applyAsLong(segmentId));
            }
        }
        // The newest batch has the segments of all earlier ones that are incomplete.
        runner.prefetch(batches.getBatch(group[groupLength - 1]));
    }
}
