package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.HotSegment;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * Keeps the keys of a random sample of the recent requests. A key that declares only a header or a stored result is
 * omitted, because the application's data in that segment is not accessed. Confined to core.
 */
final class KeySampler {
    private static final int MAX_SAMPLE_COUNT = 4096;

    /** Once the sample is full, it takes one request in about half this many. */
    private static final int MAX_GAP = 64;

    private final LongArrayList keys = new LongArrayList();
    private long sampleCount;

    /** The index of the next sampled request, counted from the start of the next batch. */
    private int nextIndex;

    void sampleBatch(Batch batch) {
        for (int operation = 0; nextIndex < batch.count; operation = batch.getEnd(operation)) {
            if (batch.getIndex(operation) < nextIndex) {
                continue;
            }
            int offset = batch.getEnvelopeOffset(operation);
            if (offset != Batch.NO_ENVELOPE) {
                for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(batch.array, offset); keyIndex++) {
                    if (Envelope.getPartMask(batch.array, offset, keyIndex) >>> Envelope.FIRST_APPLICATION_PART != 0) {
                        addKey(Envelope.getSegmentKey(batch.array, offset, keyIndex));
                    }
                }
            }
            nextIndex += sampleCount < MAX_SAMPLE_COUNT ? 1 : 1 + (int) (Hashes.mixBits(sampleCount) & (MAX_GAP - 1));
        }
        nextIndex -= batch.count;
    }

    /** Returns the most frequent keys, the most frequent first. */
    List<HotSegment> getHotSegments(int maxCount) {
        long[] sortedKeys = keys.toLongArray();
        Arrays.sort(sortedKeys);
        List<HotSegment> segments = new ArrayList<>();
        for (int first = 0, end = 1; first < sortedKeys.length; end++) {
            if (end == sortedKeys.length || sortedKeys[end] != sortedKeys[first]) {
                segments.add(new HotSegment(sortedKeys[first], (double) (end - first) / sortedKeys.length));
                first = end;
            }
        }
        segments.sort(Comparator.comparingDouble(HotSegment::share).reversed());
        return List.copyOf(segments.subList(0, Math.min(maxCount, segments.size())));
    }

    private void addKey(long key) {
        if (sampleCount < MAX_SAMPLE_COUNT) {
            keys.addLong(key);
        } else {
            keys.setLong((int) (sampleCount % MAX_SAMPLE_COUNT), key);
        }
        sampleCount++;
    }
}
