package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.segment.MissingSuffix;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.message.Query;
import io.cinnabar.recovery.message.Query.DetailsChunk;
import io.cinnabar.recovery.message.Query.DetailsQuery;
import io.cinnabar.storage.checkpoint.ExtentBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the details that a heads-first transfer has left out, once all heads are installed: first those that reads
 * wait for, then those of busy segments, otherwise by ascending key. Confined to the core thread.
 */
final class DetailsFetcher implements Fetch.Supplier {
    /** Log entries and the details of reads queue behind these requests, at the sources and here. */
    private static final int MAX_BACKGROUND_FETCH_COUNT = 48;

    private static final int YIELDING_FETCH_COUNT = 8;
    private static final int MIN_FETCH_COUNT = 2;

    private static final int MAX_CHUNK_COUNT = 1024;

    private final SnapshotFetch.Session session;
    private final SegmentSink sink;
    private final int chunkBytes;
    private final long[] keys;
    private final int[] pendingChunkCounts;
    private final BitSet unrequested = new BitSet();
    private final BitSet incomplete = new BitSet();
    private final BitSet demandedByReads = new BitSet();
    private final BitSet demandedByCommands = new BitSet();
    private final ArrayDeque<Chunk> urgentChunks = new ArrayDeque<>();
    private final ArrayDeque<Chunk> backgroundChunks = new ArrayDeque<>();
    private int maxBackgroundFetchCount = YIELDING_FETCH_COUNT;
    private int backgroundFetchCount;
    private int pendingCount;

    private record Chunk(int keyIndex, MissingSuffix suffix, DetailsChunk range) {}

    DetailsFetcher(SnapshotFetch.Session session, SegmentSink sink, int chunkBytes, long[] keys) {
        this.session = session;
        this.sink = sink;
        this.chunkBytes = chunkBytes;
        this.keys = keys;
        pendingChunkCounts = new int[keys.length];
        pendingCount = keys.length;
        unrequested.set(0, keys.length);
        incomplete.set(0, keys.length);
    }

    void demand(long key, boolean isRead) {
        int keyIndex = Arrays.binarySearch(keys, key);
        if (unrequested.get(keyIndex)) {
            (isRead ? demandedByReads : demandedByCommands).set(keyIndex);
        }
    }

    /** While yielding, details leave most of the network and the processors to the log. */
    void setYielding(boolean isYielding) {
        maxBackgroundFetchCount = isYielding ? YIELDING_FETCH_COUNT : MAX_BACKGROUND_FETCH_COUNT;
    }

    /** Returns whether so few requests are in flight that the next goes before the log. */
    boolean isStarved() {
        return backgroundFetchCount < MIN_FETCH_COUNT;
    }

    /** Returns the number of segments that may still lack details. */
    int getPendingCount() {
        return pendingCount;
    }

    long getFirstNeededKey() {
        return pendingCount == 0 ? Long.MAX_VALUE : keys[incomplete.nextSetBit(0)];
    }

    @Override
    public @Nullable Fetch pollFetch(Source source) {
        if (!session.isHeldBy(source)) {
            return null;
        }
        Fetch urgent = createFetch(true);
        return urgent != null || backgroundFetchCount >= maxBackgroundFetchCount ? urgent : createFetch(false);
    }

    private @Nullable Fetch createFetch(boolean isUrgent) {
        ArrayDeque<Chunk> queue = isUrgent ? urgentChunks : backgroundChunks;
        List<Chunk> chunks = new ArrayList<>();
        int byteCount = 0;
        while (chunks.size() < MAX_CHUNK_COUNT) {
            if (queue.isEmpty()) {
                int keyIndex = isUrgent ? demandedByReads.nextSetBit(0) : findBackgroundKeyIndex();
                if (keyIndex < 0) {
                    break;
                }
                addChunks(keyIndex, queue);
            } else if (byteCount + queue.getFirst().range().length() <= chunkBytes) {
                byteCount += queue.getFirst().range().length();
                chunks.add(queue.remove());
            } else {
                break;
            }
        }
        if (chunks.isEmpty()) {
            return null;
        }
        backgroundFetchCount += isUrgent ? 0 : 1;
        return new ChunksFetch(chunks, byteCount, isUrgent);
    }

    private int findBackgroundKeyIndex() {
        return (demandedByCommands.isEmpty() ? unrequested : demandedByCommands).nextSetBit(0);
    }

    private void addChunks(int keyIndex, ArrayDeque<Chunk> queue) {
        unrequested.clear(keyIndex);
        demandedByReads.clear(keyIndex);
        demandedByCommands.clear(keyIndex);
        for (MissingSuffix suffix : sink.takeMissingSuffixes(keys[keyIndex])) {
            for (int doneBytes = 0; doneBytes < suffix.getLength(); ) {
                int length = Math.min(chunkBytes, suffix.getLength() - doneBytes);
                DetailsChunk range =
                        new DetailsChunk(suffix.getKey(), suffix.getPart(), suffix.getOffset() + doneBytes, length);
                queue.add(new Chunk(keyIndex, suffix, range));
                pendingChunkCounts[keyIndex]++;
                doneBytes += length;
            }
        }
        finishIfComplete(keyIndex);
    }

    private void finishIfComplete(int keyIndex) {
        if (pendingChunkCounts[keyIndex] == 0) {
            incomplete.clear(keyIndex);
            pendingCount--;
        }
    }

    private final class ChunksFetch extends SnapshotFetch {
        private final List<Chunk> chunks;
        private final int byteCount;
        private final boolean isUrgent;

        ChunksFetch(List<Chunk> chunks, int byteCount, boolean isUrgent) {
            super(session);
            this.chunks = chunks;
            this.byteCount = byteCount;
            this.isUrgent = isUrgent;
        }

        @Override
        public Query getQuery() {
            return new DetailsQuery(
                    session.getSnapshotIndex(),
                    chunks.stream().map(Chunk::range).toList());
        }

        @Override
        Runnable consume(ByteReader body) {
            // Chunks must not repeat, so a response that will be fetched again is rejected before the first write.
            int offset = body.skip(byteCount);
            body.requireEnd();
            try (ExtentBatch batch = sink.openBatch()) {
                for (Chunk chunk : chunks) {
                    DetailsChunk range = chunk.range();
                    // The last chunk can make the segment part of the saved progress, so the engine verifies first.
                    chunk.suffix().writeChunk(range.offset(), body.getArray(), offset, range.length());
                    batch.putDetails(
                            range.key(), range.part(), range.offset(), body.getArray(), offset, range.length());
                    offset += range.length();
                }
            }
            return this::recordArrival;
        }

        private void recordArrival() {
            backgroundFetchCount -= isUrgent ? 0 : 1;
            session.recordChangedBytes(byteCount);
            for (Chunk chunk : chunks) {
                pendingChunkCounts[chunk.keyIndex()]--;
                finishIfComplete(chunk.keyIndex());
            }
        }
    }
}
