package io.cinnabar.recovery.transfer;

import static io.cinnabar.recovery.RecoverySettings.MAX_WINDOW;

import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.details.OmittedDetails;
import io.cinnabar.engine.details.ReferencedIds;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.fetch.DetailsFetch;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.VerifiedRecords;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the details that the local disk lacks, by ascending id, so that sources read and this replica writes
 * sequentially. Details that a read waits for are also fetched at once, for that read alone. Those that have been
 * released since the snapshot may be omitted. Confined to the core thread.
 */
final class DetailsFetcher implements Fetch.Supplier {
    private static final int MAX_URGENT_COUNT = 7;

    /** Bounds the memory of the batches that lack a record which no source has supplied yet. */
    private static final int MAX_FETCHING_BATCH_COUNT = 16 * MAX_WINDOW;

    private static final int MAX_WRITING_BATCH_COUNT = 2 * MAX_WINDOW;

    private final RecoveryContext context;
    private final SnapshotFetch.Session session;
    private final FileDetailsStore store;
    private final ReferencedIds needed;
    private final TreeSet<Long> demandedIds = new TreeSet<>();

    /** Null until the needed ids are known, and empty after the last. */
    private long @Nullable [] nextBatch;

    private long nextBatchBytes;
    private long requestedBytes;
    private long imageBytes;
    private int fetchingBatchCount;
    private int writingBatchCount;
    private int storedBatchCount;

    DetailsFetcher(
            RecoveryContext context, SnapshotFetch.Session session, FileDetailsStore store, ReferencedIds needed) {
        this.context = context;
        this.session = session;
        this.store = store;
        this.needed = needed;
    }

    /** Reports that every image is installed, so that the needed ids are known. */
    void start() {
        if (nextBatch == null) {
            imageBytes = context.host().getMemoryUsage().getImageBytes();
            nextBatch = takeBatch();
        }
    }

    void demand(long id) {
        demandedIds.add(id);
    }

    boolean isComplete() {
        return nextBatch != null && nextBatch.length == 0 && fetchingBatchCount + writingBatchCount == 0;
    }

    int getStoredBatchCount() {
        return storedBatchCount;
    }

    long getRemainingBytes() {
        return needed.getRemainingBytes();
    }

    /** Returns about the size of the batches that have been taken and not stored. */
    long getRequestedBytes() {
        return requestedBytes + nextBatchBytes;
    }

    long getUnstoredBytes() {
        return getRemainingBytes() + getRequestedBytes();
    }

    @Nullable
    Fetch pollUrgentFetch(Source source) {
        if (demandedIds.isEmpty() || nextBatch == null || isComplete() || !session.isDetailsSource(source)) {
            return null;
        }
        long[] ids = Stream.generate(demandedIds::removeFirst)
                .limit(Math.min(demandedIds.size(), MAX_URGENT_COUNT))
                .mapToLong(Long::longValue)
                .toArray();
        return new RecordsFetch(ids, /* isStored= */ false, /* batchBytes= */ 0);
    }

    @Override
    public @Nullable Fetch pollFetch(Source source) {
        long[] ids = nextBatch;
        if (ids == null
                || ids.length == 0
                || fetchingBatchCount >= MAX_FETCHING_BATCH_COUNT
                || writingBatchCount >= MAX_WRITING_BATCH_COUNT
                || !session.isDetailsSource(source)) {
            return null;
        }
        fetchingBatchCount++;
        requestedBytes += nextBatchBytes;
        Fetch fetch = new RecordsFetch(ids, /* isStored= */ true, nextBatchBytes);
        nextBatch = takeBatch();
        return fetch;
    }

    private long[] takeBatch() {
        while (true) {
            long formerBytes = needed.getRemainingBytes();
            long[] ids = needed.takeIds(context.settings().chunkBytes());
            nextBatchBytes = formerBytes - needed.getRemainingBytes();
            long[] liveIds = omitReleasedIds(ids);
            if (liveIds.length > 0 || ids.length == 0) {
                return liveIds;
            }
        }
    }

    /** The first omission costs a further checkpoint, so it must save more than that can write. */
    private long[] omitReleasedIds(long[] ids) {
        OmittedDetails omitted = store.getOmittedDetails();
        if (omitted.getPoint().index() == 0 && omitted.getReleasedBytes() <= imageBytes) {
            return ids;
        }
        long[] releasedIds = Arrays.stream(ids).filter(omitted::isReleased).toArray();
        if (releasedIds.length > 0) {
            store.omitDetails(releasedIds, context.host().getHistory().getLastPoint());
        }
        return DetailsFetch.removeIds(ids, releasedIds);
    }

    private final class RecordsFetch extends DetailsFetch {
        private final boolean isStored;
        private final long batchBytes;

        RecordsFetch(long[] ids, boolean isStored, long batchBytes) {
            super(context, ids);
            this.isStored = isStored;
            this.batchBytes = batchBytes;
        }

        @Override
        public boolean canUse(Source source) {
            return super.canUse(source) && session.isDetailsSource(source);
        }

        /** Once all batches are stored, no read waits, and the omitted ids must not change any more. */
        @Override
        public boolean isCancelled() {
            return session.isEnded() || isComplete();
        }

        @Override
        protected void onProgress(int recordBytes, long[] releasedIds, LogPoint releasePoint) {
            session.recordChangedBytes(isStored ? recordBytes : 0);
            store.omitDetails(releasedIds, releasePoint);
        }

        @Override
        protected void onComplete(List<VerifiedRecords> recordParts) {
            session.recordCompletedFetch();
            fetchingBatchCount -= isStored ? 1 : 0;
            writingBatchCount++;
            SnapshotFetch.submitTask(context, session, () -> consumeRecords(VerifiedRecords.mergeParts(recordParts)));
        }

        private Runnable consumeRecords(VerifiedRecords records) {
            if (isStored) {
                store.addRecords(records);
            } else {
                store.answerReads(records);
            }
            return () -> {
                writingBatchCount--;
                requestedBytes -= batchBytes;
                storedBatchCount += isStored ? 1 : 0;
            };
        }
    }
}
