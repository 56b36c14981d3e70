package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.segment.SegmentInstallation;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.message.Query;
import io.cinnabar.recovery.message.Query.RangeQuery;
import io.cinnabar.recovery.message.Query.StoredSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A segment that does not fit in one response: its head arrives in ranges, and then its details, from any sources. The
 * background task that receives the last range of a phase starts the next.
 */
final class LargeSegment {
    private final SnapshotFetch.Session session;
    private final SegmentSink sink;
    private final int chunkBytes;
    private final StoredSegment stored;
    private final long hash;
    private final int headLength;
    private final Listener listener;
    private final AtomicLong missingBytes = new AtomicLong();
    private volatile @Nullable SegmentInstallation installation;
    private byte @Nullable [] headBuffer;

    /** Called on the core thread. */
    interface Listener {
        void onRangeReceived(int byteCount, List<Fetch> nextFetches);

        void onLargeSegmentInstalled(long key, long hash, int headLength);
    }

    LargeSegment(
            SnapshotFetch.Session session,
            SegmentSink sink,
            int chunkBytes,
            StoredSegment stored,
            int headLength,
            long hash,
            Listener listener) {
        this.session = session;
        this.sink = sink;
        this.chunkBytes = chunkBytes;
        this.stored = stored;
        this.hash = hash;
        this.headLength = headLength;
        this.listener = listener;
    }

    int getHeadLength() {
        return headLength;
    }

    List<Fetch> createHeadFetches() {
        return createFetches(List.of(new Range(RangeQuery.HEAD, 0, headLength)));
    }

    private List<Fetch> createFetches(List<Range> ranges) {
        List<Fetch> fetches = new ArrayList<>();
        for (Range range : ranges) {
            missingBytes.addAndGet(range.length());
            for (int doneBytes = 0; doneBytes < range.length(); ) {
                int length = Math.min(chunkBytes, range.length() - doneBytes);
                fetches.add(new RangeFetch(new Range(range.part(), range.offset() + doneBytes, length)));
                doneBytes += length;
            }
        }
        return fetches;
    }

    private synchronized byte[] getHeadBuffer() {
        if (headBuffer == null) {
            headBuffer = new byte[headLength];
        }
        return headBuffer;
    }

    private synchronized void releaseHeadBuffer() {
        headBuffer = null;
    }

    private Runnable receiveRange(Range range, byte[] source, int sourceOffset) {
        byte[] head = getHeadBuffer();
        SegmentInstallation current = installation;
        if (current == null) {
            System.arraycopy(source, sourceOffset, head, range.offset(), range.length());
        } else {
            sink.writeRange(stored.key(), current, range, source, sourceOffset);
        }
        if (missingBytes.addAndGet(-range.length()) > 0) {
            return () -> listener.onRangeReceived(range.length(), List.of());
        }
        if (current == null) {
            current = sink.beginInstall(stored.key(), hash, head, 0, head.length);
            installation = current;
            List<Fetch> detailsFetches = createFetches(sink.expectSuffixes(current, stored));
            if (!detailsFetches.isEmpty()) {
                return () -> listener.onRangeReceived(range.length(), detailsFetches);
            }
        }
        sink.finishLarge(stored.key(), current, head);
        releaseHeadBuffer(); // A request that timed out refers to this object for a while.
        return () -> {
            listener.onRangeReceived(range.length(), List.of());
            listener.onLargeSegmentInstalled(stored.key(), hash, headLength);
        };
    }

    private final class RangeFetch extends SnapshotFetch {
        private final Range range;

        RangeFetch(Range range) {
            super(session);
            this.range = range;
        }

        @Override
        public Query getQuery() {
            return new RangeQuery(
                    session.getSnapshotIndex(), stored.key(), range.part(), range.offset(), range.length());
        }

        @Override
        Runnable consume(ByteReader body) {
            int offset = body.skip(range.length());
            body.requireEnd();
            return receiveRange(range, body.getArray(), offset);
        }
    }
}
