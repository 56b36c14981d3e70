package io.cinnabar.recovery.transfer;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.message.Query;
import io.cinnabar.recovery.message.Query.KeysQuery;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the keys of a snapshot, which the engine needs before it can execute. They come without hashes, so that the
 * usual state takes one response. Confined to the core thread.
 */
final class KeyLister implements Fetch.Supplier {
    private static final int PAGE_CHUNKS = 4;

    private final SnapshotFetch.Session session;
    private final int pageSize;
    private final Consumer<long[]> listener;
    private long[] keys = new long[0];
    private boolean isPageNeeded = true;

    /** @param listener receives all keys, in ascending order */
    KeyLister(SnapshotFetch.Session session, int chunkBytes, Consumer<long[]> listener) {
        this.session = session;
        this.listener = listener;
        pageSize = Math.max(1, Math.min(PAGE_CHUNKS * chunkBytes, Query.MAX_RESPONSE_BYTES) / Long.BYTES);
    }

    @Override
    public @Nullable Fetch pollFetch(Source source) {
        if (!isPageNeeded || !session.isHeldBy(source)) {
            return null;
        }
        isPageNeeded = false;
        long firstKey = keys.length == 0 ? Long.MIN_VALUE : keys[keys.length - 1] + 1;
        return new PageFetch(new KeysQuery(session.getSnapshotIndex(), firstKey, pageSize));
    }

    private void acceptPage(long[] page, boolean isLast) {
        int previousCount = keys.length;
        keys = Arrays.copyOf(keys, previousCount + page.length);
        System.arraycopy(page, 0, keys, previousCount, page.length);
        isPageNeeded = !isLast;
        if (isLast) {
            listener.accept(keys);
        }
    }

    private final class PageFetch extends SnapshotFetch {
        private final KeysQuery query;

        PageFetch(KeysQuery query) {
            super(session);
            this.query = query;
        }

        @Override
        public Query getQuery() {
            return query;
        }

        @Override
        Runnable consume(ByteReader body) {
            boolean isLast = body.readBoolean();
            long[] page = new long[body.readCount(Long.BYTES)];
            for (int index = 0; index < page.length; index++) {
                page[index] = body.readLong();
                if (index == 0 ? page[0] < query.firstKey() : page[index] <= page[index - 1]) {
                    throw new MalformedMessageException("key=%x is out of order".formatted(page[index]));
                }
            }
            body.requireEnd();
            return () -> acceptPage(page, isLast);
        }
    }
}
