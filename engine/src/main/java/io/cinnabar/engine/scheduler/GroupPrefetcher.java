package io.cinnabar.engine.scheduler;

import io.cinnabar.protocol.Envelope;
import org.agrona.collections.IntArrayList;

/** Prefetches the records, envelopes and segments of the accesses that a worker takes next. Confined to that worker. */
final class GroupPrefetcher {
    static final int GROUP_LENGTH = 32;

    private static final int CACHE_LINE_BYTES = 64;

    /** Tells what not to prefetch for an access. */
    @FunctionalInterface
    interface Exclusions {
        /** Returns a mask that has at least the parts that another thread may be writing. */
        long getExcludedMask(Batch batch, int access);
    }

    private final BatchWindow.Index batches;
    private final OperationRunner runner;
    private final Exclusions exclusions;
    private final IntArrayList awaitedSegmentIds = new IntArrayList();

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private int sum;

    GroupPrefetcher(BatchWindow.Index batches, OperationRunner runner, Exclusions exclusions) {
        this.batches = batches;
        this.runner = runner;
        this.exclusions = exclusions;
    }

    /** Takes at least one reference. Those of one segment are in order, and start with the next to be taken. */
    void prefetch(long[] references, int count) {
        sum += loadRecords(references, count) + loadEnvelopes(references, count) + loadEnvelopeEnds(references, count);
        awaitedSegmentIds.clear();
        long newestReference = Batch.NO_REFERENCE;
        for (int index = 0; index < count; index++) {
            Batch batch = batches.getBatch(references[index]);
            int access = Batch.getAccess(references[index]);
            newestReference = Math.max(newestReference, references[index]);
            if (batch.hasFlag(access, Batch.AWAITING)) {
                // The exclusions cover it only once the access is taken.
                awaitedSegmentIds.addInt(batch.getSegmentId(access));
            } else if (awaitedSegmentIds.isEmpty() || !awaitedSegmentIds.containsInt(batch.getSegmentId(access))) {
                runner.addPrefetch(batch, access, exclusions.getExcludedMask(batch, access));
            }
        }
        runner.prefetch(batches.getBatch(newestReference));
    }

    /** Takes at least one operation. All are ready, so the exclusions do not apply. */
    void prefetchOperations(long[] references, int count) {
        sum += loadRecords(references, count) + loadEnvelopes(references, count) + loadEnvelopeEnds(references, count);
        long newestReference = Batch.NO_REFERENCE;
        for (int index = 0; index < count; index++) {
            newestReference = Math.max(newestReference, references[index]);
            runner.addOperationPrefetch(batches.getBatch(references[index]), Batch.getAccess(references[index]));
        }
        runner.prefetch(batches.getBatch(newestReference));
    }

    private int loadRecords(long[] references, int count) {
        int loaded = 0;
        for (int index = 0; index < count; index++) {
            Batch batch = batches.getBatch(references[index]);
            int access = Batch.getAccess(references[index]);
            loaded += (int) batch.getMask(access) + batch.getKeyCount(access);
        }
        return loaded;
    }

    private int loadEnvelopes(long[] references, int count) {
        int loaded = 0;
        for (int index = 0; index < count; index++) {
            Batch batch = batches.getBatch(references[index]);
            int access = Batch.getAccess(references[index]);
            int offset = batch.getEnvelopeOffset(access);
            loaded += batch.array[offset]
                    + batch.array[Math.min(offset + CACHE_LINE_BYTES, batch.array.length - 1)]
                    + (int) OperationRunner.getSegment(batch, access).getKey();
        }
        return loaded;
    }

    /** Covers envelopes of up to five lines. The processor detects a longer sequential access by itself. */
    private int loadEnvelopeEnds(long[] references, int count) {
        int loaded = 0;
        for (int index = 0; index < count; index++) {
            Batch batch = batches.getBatch(references[index]);
            if (batch.kind == Batch.Kind.COMMANDS) {
                int offset = batch.getEnvelopeOffset(Batch.getAccess(references[index]));
                int last = Envelope.getLength(batch.array, offset) - 1;
                loaded += batch.array[offset + Math.min(last, 2 * CACHE_LINE_BYTES)]
                        + batch.array[offset + Math.min(last, 3 * CACHE_LINE_BYTES)]
                        + batch.array[offset + last];
            }
        }
        return loaded;
    }
}
