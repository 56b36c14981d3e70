package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.details.ReferencedIds;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.message.Query;
import io.cinnabar.recovery.message.Query.DetailsQuery;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the details that the local disk lacks, by ascending id, so that sources read and this replica writes
 * sequentially. Details that a read waits for are also fetched at once, for that read alone. Confined to the core thread.
 */
final class DetailsFetcher implements Fetch.Supplier {
    /** This many of the largest details fit in a response. */
    private static final int MAX_URGENT_COUNT = 7;

    private final RecoveryContext context;
    private final SnapshotFetch.Session session;
    private final FileDetailsStore store;
    private final ReferencedIds needed;
    private final TreeSet<Long> demandedIds = new TreeSet<>();
    /** Null until the needed ids are known, and empty after the last. */
    private long @Nullable [] nextBatch;

    private int unstoredBatchCount;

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
            nextBatch = needed.takeIds(context.settings().chunkBytes());
        }
    }

    void demand(long id) {
        demandedIds.add(id);
    }

    boolean isComplete() {
        return nextBatch != null && nextBatch.length == 0 && unstoredBatchCount == 0;
    }

    @Nullable
    Fetch pollUrgentFetch(Source source) {
        if (demandedIds.isEmpty() || !session.isHeldBy(source)) {
            return null;
        }
        long[] ids = Stream.generate(demandedIds::removeFirst)
                .limit(Math.min(demandedIds.size(), MAX_URGENT_COUNT))
                .mapToLong(Long::longValue)
                .toArray();
        return new RecordsFetch(ids, /* isStored= */ false);
    }

    @Override
    public @Nullable Fetch pollFetch(Source source) {
        long[] ids = nextBatch;
        if (ids == null || ids.length == 0 || !session.isHeldBy(source)) {
            return null;
        }
        unstoredBatchCount++;
        nextBatch = needed.takeIds(context.settings().chunkBytes());
        return new RecordsFetch(ids, /* isStored= */ true);
    }

    private final class RecordsFetch extends SnapshotFetch {
        private final long[] ids;
        private final boolean isStored;

        RecordsFetch(long[] ids, boolean isStored) {
            super(session);
            this.ids = ids;
            this.isStored = isStored;
        }

        @Override
        public Query getQuery() {
            return new DetailsQuery(session.getSnapshotIndex(), LongBuffer.wrap(ids));
        }

        @Override
        public List<Fetch> splitFetch() {
            if (ids.length == 1) {
                return List.of();
            }
            unstoredBatchCount += isStored ? 1 : 0;
            session.recordSplitFetch();
            int middleIndex = ids.length / 2;
            return List.of(
                    new RecordsFetch(Arrays.copyOfRange(ids, 0, middleIndex), isStored),
                    new RecordsFetch(Arrays.copyOfRange(ids, middleIndex, ids.length), isStored));
        }

        @Override
        Runnable consume(ByteReader body) {
            int offset = body.getOffset();
            int byteCount = body.getRemaining();
            requireEveryId(body);
            if (!isStored) {
                store.answerReads(body.getArray(), offset, byteCount);
                return () -> {};
            }
            store.addRecords(body.getArray(), offset, byteCount);
            return () -> {
                session.recordChangedBytes(byteCount);
                unstoredBatchCount--;
            };
        }

        private void requireEveryId(ByteReader body) {
            for (long id : ids) {
                int offset = body.skip(DetailsRecords.HEADER_BYTES);
                if (DetailsRecords.getId(body.getArray(), offset) != id) {
                    throw new MalformedMessageException("a response lacks the details with id=" + id);
                }
                body.skip(DetailsRecords.getLength(body.getArray(), offset));
            }
            body.requireEnd();
        }
    }
}
