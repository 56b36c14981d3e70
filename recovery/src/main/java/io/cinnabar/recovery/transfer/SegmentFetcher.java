package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.checkpoint.CheckpointLoader;
import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.delta.BaseHead;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.message.Query;
import io.cinnabar.recovery.message.Query.SegmentKind;
import io.cinnabar.recovery.message.Query.SegmentsQuery;
import io.cinnabar.recovery.message.Query.StoredSegment;
import io.cinnabar.storage.checkpoint.ExtentBatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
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

    /** The most batches whose base heads are being read, or that wait for a source. */
    private static final int MAX_PREPARED_BATCH_COUNT = 8;

    /** A request aims below the size limit, because the segments that exceed it are read and described again. */
    private static final double TARGET_FILL = 0.75;

    /** Scattered heads take a disk read each, and consecutive ones a single read, so few batches follow demands. */
    private static final int BATCHES_PER_SCATTERED_READ = 32;

    private final SnapshotFetch.Session session;
    private final BaseHeadReader baseHeads;
    private final SegmentSink sink;
    private final CheckpointLoader loader;
    private final int chunkBytes;
    private final long maxLargeHeadBytes;

    private final boolean includesDetails;
    private final long[] keys;
    private final BitSet unrequested = new BitSet();
    private final BitSet installed = new BitSet();
    private final BitSet demanded = new BitSet();
    private final BitSet deltaFailed = new BitSet();

    /** Demands are served in rounds, each by ascending key, so that the new checkpoint consists of few sorted runs. */
    private final BitSet demandRound = new BitSet();

    private final ArrayDeque<Fetch> rangeFetches = new ArrayDeque<>();
    private final ArrayDeque<Fetch> preparedBatches = new ArrayDeque<>();
    private final ArrayDeque<LargeSegment> largeSegments = new ArrayDeque<>();

    /** The heads of the large segments in progress, each of which is assembled on the Java heap. */
    private long largeHeadBytes;

    private int preparingCount;
    private int readCount;
    private double segmentBytes;
    private int pendingCount;
    private long digest;

    SegmentFetcher(
            SnapshotFetch.Session session,
            SegmentSink sink,
            BaseHeadReader baseHeads,
            CheckpointLoader loader,
            RecoverySettings settings,
            long[] keys,
            Transfer.Plan plan) {

        this.includesDetails = !plan.isHeadsFirst();
        this.session = session;
        this.sink = sink;
        this.baseHeads = baseHeads;
        this.loader = loader;
        this.chunkBytes = settings.chunkBytes();
        this.maxLargeHeadBytes = settings.getPullBufferBytes() / 2;
        this.keys = keys;
        pendingCount = keys.length;
        unrequested.set(0, keys.length);
        segmentBytes = (double) plan.expectedBytes() / Math.max(1, keys.length);
    }

    void demand(long key) {
        demanded.set(Arrays.binarySearch(keys, key));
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

    @Override
    public @Nullable Fetch pollFetch(Source source) {
        if (!session.isHeldBy(source)) {
            return null;
        }
        if (rangeFetches.isEmpty() && !largeSegments.isEmpty() && largeHeadBytes < maxLargeHeadBytes) {
            LargeSegment large = largeSegments.remove();
            largeHeadBytes += large.getHeadLength();
            rangeFetches.addAll(large.createHeadFetches());
        }
        if (!rangeFetches.isEmpty()) {
            return rangeFetches.remove();
        }
        while (preparedBatches.size() + preparingCount < MAX_PREPARED_BATCH_COUNT && !unrequested.isEmpty()) {
            prepareBatch(!source.isLocallyBound());
        }
        return preparedBatches.poll();
    }

    /** A delta trades network bytes for a local read, which pays only while the network is the bottleneck. */
    private void prepareBatch(boolean usesDeltas) {
        int batchSize = Math.clamp((long) (TARGET_FILL * chunkBytes / Math.max(1, segmentBytes)), 1, MAX_BATCH_SIZE);
        List<StoredSegment> segments = new ArrayList<>();
        LongArrayList baseKeys = new LongArrayList();
        long baseBytes = 0;
        boolean followsDemands = readCount % BATCHES_PER_SCATTERED_READ == 0;
        BitSet candidates = findCandidates(followsDemands);
        for (int keyIndex = candidates.nextSetBit(0);
                keyIndex >= 0 && segments.size() < batchSize && baseBytes < chunkBytes;
                keyIndex = candidates.nextSetBit(keyIndex + 1)) {
            unrequested.clear(keyIndex);
            StoredSegment stored = sink.describeStored(keys[keyIndex]);
            segments.add(stored);
            boolean hasBase = usesDeltas && stored.hash() != SegmentHead.ABSENT_HASH && !deltaFailed.get(keyIndex);
            int baseLength = hasBase ? baseHeads.getHeadLength(stored.key()) : 0;
            if (baseLength > 0) {
                baseKeys.addLong(stored.key());
                baseBytes += baseLength;
            }
        }
        if (baseKeys.isEmpty()) {
            preparedBatches.add(new BatchFetch(segments, Map.of()));
            return;
        }
        preparingCount++;
        readCount++;
        baseHeads.readHeads(baseKeys.toLongArray(), heads -> {
            preparingCount--;
            preparedBatches.add(new BatchFetch(segments, heads));
        });
    }

    @Override
    public void onRangeReceived(int byteCount, List<Fetch> nextFetches) {
        session.recordChangedBytes(byteCount);
        rangeFetches.addAll(nextFetches);
    }

    @Override
    public void onLargeSegmentInstalled(long key, long hash, int headLength) {
        largeHeadBytes -= headLength;
        recordInstallation(key, hash);
    }

    private void recordInstallation(long key, long hash) {
        int keyIndex = Arrays.binarySearch(keys, key);
        if (installed.get(keyIndex)) {
            throw new IllegalStateException("key=%x was installed twice".formatted(key));
        }
        installed.set(keyIndex);
        pendingCount--;
        digest = SegmentHead.addToDigest(digest, key, hash);
    }

    /** Returns the demanded keys of the current round, or else any, that are not requested; ascending. */
    private BitSet findCandidates(boolean followsDemands) {
        if (followsDemands) {
            demandRound.and(unrequested);
            if (demandRound.isEmpty()) {
                demandRound.or(demanded);
                demandRound.and(unrequested);
            }
            if (!demandRound.isEmpty()) {
                return demandRound;
            }
        }
        return unrequested;
    }

    private final class BatchFetch extends SnapshotFetch {
        private final List<StoredSegment> segments;

        private final Map<Long, BaseHead> baseHeadsByKey;

        BatchFetch(List<StoredSegment> segments, Map<Long, BaseHead> baseHeadsByKey) {
            super(session);
            this.segments = segments;
            this.baseHeadsByKey = baseHeadsByKey;
            segments.replaceAll(stored -> {
                BaseHead base = baseHeadsByKey.get(stored.key());
                return base == null
                        ? stored
                        : new StoredSegment(
                                stored.key(), stored.hash(), stored.details(), ByteBuffer.wrap(base.getSignature()));
            });
        }

        @Override
        public Query getQuery() {
            return new SegmentsQuery(session.getSnapshotIndex(), chunkBytes, segments, includesDetails);
        }

        @Override
        Runnable consume(ByteReader body) {
            int bodyBytes = body.getRemaining();
            BatchResult result = new BatchResult(segments);
            ByteWriter scratch = new ByteWriter();
            try (ExtentBatch batch = sink.openBatch()) {
                do {
                    if (result.answeredCount == segments.size()) {
                        throw new MalformedMessageException(
                                "more than the %d requested segments".formatted(segments.size()));
                    }
                    consumeSegment(body, result, scratch, batch);
                } while (body.getRemaining() > 0);
            }
            return () -> acceptResult(result, bodyBytes);
        }

        private void consumeSegment(ByteReader body, BatchResult result, ByteWriter scratch, ExtentBatch batch) {
            int position = result.answeredCount++;
            StoredSegment stored = segments.get(position);
            BaseHead base = baseHeadsByKey.get(stored.key());
            int offset = body.getOffset();
            switch (body.readEnum(KINDS)) {
                case ABSENT -> {
                    sink.installAbsent(stored.key());
                    result.hashes[position] = SegmentHead.ABSENT_HASH;
                }
                case UNCHANGED -> {
                    if (stored.hash() == SegmentHead.ABSENT_HASH) {
                        throw new MalformedMessageException("key=%x is not stored locally".formatted(stored.key()));
                    }
                    sink.keepUnchanged(stored, base);
                    if (base == null) {
                        result.unchangedKeys.addLong(stored.key());
                    }
                    result.hashes[position] = stored.hash();
                }
                case DELTA -> {
                    if (base == null) {
                        throw new MalformedMessageException("key=%x has no base for a delta".formatted(stored.key()));
                    }
                    result.hashes[position] = sink.installDelta(stored, base, body, scratch, batch);
                    result.failedPositions.set(position, result.hashes[position] == SegmentHead.ABSENT_HASH);
                    result.inlineBytes += body.getOffset() - offset;
                }
                case INLINE -> {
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
                    result.largeSegments.add(large);
                }
            }
        }
    }

    private void acceptResult(BatchResult result, int bodyBytes) {
        segmentBytes = 0.8 * segmentBytes + 0.2 * bodyBytes / result.answeredCount;
        session.recordChangedBytes(result.inlineBytes);
        largeSegments.addAll(result.largeSegments);
        if (!result.unchangedKeys.isEmpty()) {
            loader.loadHeads(result.unchangedKeys.toLongArray());
        }
        for (int position = 0; position < result.segments.size(); position++) {
            long key = result.segments.get(position).key();
            if (position >= result.answeredCount || result.failedPositions.get(position)) {
                int keyIndex = Arrays.binarySearch(keys, key);
                if (position < result.answeredCount) {
                    deltaFailed.set(keyIndex);
                }
                unrequested.set(keyIndex);
                demandRound.set(keyIndex, demanded.get(keyIndex));
            } else if (!result.largePositions.get(position)) {
                recordInstallation(key, result.hashes[position]);
            }
        }
    }

    /** Filled by one background task, then read on the core thread. */
    private static final class BatchResult {
        private final List<StoredSegment> segments;
        private final long[] hashes;
        private final BitSet largePositions = new BitSet();
        private final BitSet failedPositions = new BitSet();
        private final List<LargeSegment> largeSegments = new ArrayList<>();
        private final LongArrayList unchangedKeys = new LongArrayList();
        private int answeredCount;
        private long inlineBytes;

        BatchResult(List<StoredSegment> segments) {
            this.segments = segments;
            hashes = new long[segments.size()];
        }
    }
}
