package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.checkpoint.CheckpointLoader;
import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.message.Query;
import io.cinnabar.recovery.message.Query.SegmentKind;
import io.cinnabar.recovery.message.Query.SegmentsQuery;
import io.cinnabar.recovery.message.Query.StoredSegment;
import io.cinnabar.storage.checkpoint.ExtentBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Fetches every segment of a snapshot: first those that a command is waiting for, otherwise by ascending key. A request
 * states what the local checkpoint has, so the response holds only the difference. Confined to the core thread.
 */
final class SegmentFetcher implements Fetch.Supplier, LargeSegment.Listener {
    private static final SegmentKind[] KINDS = SegmentKind.values();

    /** Bounds the request, and the local reads for a response in which nothing changed. */
    private static final int MAX_BATCH_SIZE = 512;

    private final SnapshotFetch.Session session;
    private final SegmentSink sink;
    private final CheckpointLoader loader;
    private final int chunkBytes;
    private final long[] keys;
    private final BitSet requested = new BitSet();
    private final BitSet installed = new BitSet();
    private final BitSet demanded = new BitSet();
    private final IntArrayQueue demandQueue = new IntArrayQueue();
    private final ArrayDeque<Fetch> rangeFetches = new ArrayDeque<>();
    private double segmentBytes;
    private int pendingCount;
    private long digest;
    private long changedBytes;

    /** @param expectedBytes an estimate of the bytes to fetch, which sizes the first requests */
    SegmentFetcher(
            SnapshotFetch.Session session,
            SegmentSink sink,
            CheckpointLoader loader,
            int chunkBytes,
            long[] keys,
            long expectedBytes) {
        this.session = session;
        this.sink = sink;
        this.loader = loader;
        this.chunkBytes = chunkBytes;
        this.keys = keys;
        pendingCount = keys.length;
        segmentBytes = (double) expectedBytes / Math.max(1, keys.length);
    }

    void demand(long key) {
        int keyIndex = Arrays.binarySearch(keys, key);
        if (!demanded.get(keyIndex)) {
            demanded.set(keyIndex);
            demandQueue.addInt(keyIndex);
        }
    }

    /** Returns the number of segments that have not arrived. */
    int getPendingCount() {
        return pendingCount;
    }

    int getTotalCount() {
        return keys.length;
    }

    long getFirstNeededKey() {
        return pendingCount == 0 ? Long.MAX_VALUE : keys[installed.nextClearBit(0)];
    }

    /** Returns the digest of the installed segments. */
    long getDigest() {
        return digest;
    }

    long getChangedBytes() {
        return changedBytes;
    }

    @Override
    public @Nullable Fetch pollFetch(Source source) {
        if (!session.isHeldBy(source)) {
            return null;
        }
        if (!rangeFetches.isEmpty()) {
            return rangeFetches.remove();
        }
        int batchSize = Math.clamp((long) (chunkBytes / Math.max(1, segmentBytes)), 1, MAX_BATCH_SIZE);
        List<StoredSegment> segments = new ArrayList<>();
        for (int keyIndex; segments.size() < batchSize && (keyIndex = pollKeyIndex()) < keys.length; ) {
            requested.set(keyIndex);
            segments.add(sink.describeStored(keys[keyIndex]));
        }
        return segments.isEmpty() ? null : new BatchFetch(segments);
    }

    @Override
    public void onRangeReceived(int byteCount, List<Fetch> nextFetches) {
        changedBytes += byteCount;
        rangeFetches.addAll(nextFetches);
    }

    @Override
    public void onSegmentInstalled(long key, long hash) {
        int keyIndex = Arrays.binarySearch(keys, key);
        if (installed.get(keyIndex)) {
            throw new IllegalStateException("key=%x was installed twice".formatted(key));
        }
        installed.set(keyIndex);
        pendingCount--;
        digest = SegmentHead.addToDigest(digest, key, hash);
    }

    private int pollKeyIndex() {
        while (!demandQueue.isEmpty()) {
            int keyIndex = demandQueue.pollInt();
            if (!requested.get(keyIndex)) {
                return keyIndex;
            }
        }
        return requested.nextClearBit(0);
    }

    private final class BatchFetch extends SnapshotFetch {
        private final List<StoredSegment> segments;

        BatchFetch(List<StoredSegment> segments) {
            super(session);
            this.segments = segments;
        }

        @Override
        public Query getQuery() {
            return new SegmentsQuery(session.getSnapshotIndex(), chunkBytes, segments);
        }

        @Override
        Runnable consume(ByteReader body) {
            int bodyBytes = body.getRemaining();
            BatchResult result = new BatchResult(segments);
            try (ExtentBatch batch = sink.openBatch()) {
                do {
                    if (result.answeredCount == segments.size()) {
                        throw new MalformedMessageException(
                                "more than the %d requested segments".formatted(segments.size()));
                    }
                    consumeSegment(body, result, batch);
                } while (body.getRemaining() > 0);
            }
            return () -> acceptResult(result, bodyBytes);
        }

        private void consumeSegment(ByteReader body, BatchResult result, ExtentBatch batch) {
            int position = result.answeredCount++;
            StoredSegment stored = segments.get(position);
            switch (body.readEnum(KINDS)) {
                case ABSENT -> {
                    sink.installAbsent(stored.key());
                    result.hashes[position] = SegmentHead.ABSENT_HASH;
                }
                case UNCHANGED -> {
                    if (stored.hash() == SegmentHead.ABSENT_HASH) {
                        throw new MalformedMessageException("key=%x is not stored locally".formatted(stored.key()));
                    }
                    sink.keepUnchanged(stored.key());
                    result.unchangedKeys.addLong(stored.key());
                    result.hashes[position] = stored.hash();
                }
                case INLINE -> {
                    int offset = body.getOffset();
                    result.hashes[position] = sink.installInline(stored, body, batch);
                    result.inlineBytes += body.getOffset() - offset;
                }
                case LARGE -> {
                    int headLength = body.readInt();
                    if (headLength <= 0) {
                        throw new MalformedMessageException("headLength=%d is not positive".formatted(headLength));
                    }
                    LargeSegment large = new LargeSegment(
                            session, sink, chunkBytes, stored, headLength, body.readLong(), SegmentFetcher.this);
                    result.largePositions.set(position);
                    result.headFetches.addAll(large.createHeadFetches());
                }
            }
        }
    }

    private void acceptResult(BatchResult result, int bodyBytes) {
        segmentBytes = 0.8 * segmentBytes + 0.2 * bodyBytes / result.answeredCount;
        changedBytes += result.inlineBytes;
        rangeFetches.addAll(result.headFetches);
        if (!result.unchangedKeys.isEmpty()) {
            loader.loadHeads(result.unchangedKeys.toLongArray());
        }
        for (int position = 0; position < result.segments.size(); position++) {
            long key = result.segments.get(position).key();
            if (position >= result.answeredCount) {
                int keyIndex = Arrays.binarySearch(keys, key);
                requested.clear(keyIndex);
                if (demanded.get(keyIndex)) {
                    demandQueue.addInt(keyIndex);
                }
            } else if (!result.largePositions.get(position)) {
                onSegmentInstalled(key, result.hashes[position]);
            }
        }
    }

    /** Filled by one background task, then read on the core thread. */
    private static final class BatchResult {
        private final List<StoredSegment> segments;
        private final long[] hashes;
        private final BitSet largePositions = new BitSet();
        private final List<Fetch> headFetches = new ArrayList<>();
        private final LongArrayList unchangedKeys = new LongArrayList();
        private int answeredCount;
        private long inlineBytes;

        BatchResult(List<StoredSegment> segments) {
            this.segments = segments;
            hashes = new long[segments.size()];
        }
    }
}
