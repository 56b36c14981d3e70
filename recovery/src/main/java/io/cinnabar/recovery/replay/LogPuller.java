package io.cinnabar.recovery.replay;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.RecoveryHost;
import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.Timeline;
import io.cinnabar.recovery.feed.EntryFeed;
import io.cinnabar.recovery.feed.EntryQueue;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.Query;
import io.cinnabar.recovery.message.Query.LogQuery;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Pulls committed entries in stripes from all peers, and passes them in order to the feed and to Raft. It follows the
 * peers' commit index until it is closed. Confined to the core thread.
 */
public final class LogPuller implements Fetch.Supplier {
    /** A stripe is sized from an estimate; a source cuts it short only above this many chunks. */
    private static final int MAX_STRIPE_CHUNKS = 2;

    /** While clients wait for the entries, this many requests are sent without waiting for a full stripe. */
    private static final int MAX_SHORT_STRIPE_COUNT = 4;

    private final RecoveryContext context;
    private final SourceSet sources;
    private final EntryFeed feed;
    private final Timeline timeline;
    private final EntryQueue unappendedEntries = new EntryQueue();
    private final TreeMap<Long, Stripe> completeStripes = new TreeMap<>();

    /** The unanswered ends of stripes that were cut short: last index by first index. */
    private final TreeMap<Long, Long> remainders = new TreeMap<>();

    private long nextRequestIndex;
    private long nextOrderedIndex;
    private int requestedStripeCount;
    private long completeStripeBytes;
    private long progressNanos;
    private long requestNanos;
    private double entryBytes;
    private @Nullable EntrySpool spool;
    private boolean isAppendEnabled;
    private boolean isClosed;

    private record Stripe(List<LogEntry> entries, int byteCount) {}

    /** @param entryBytes an estimate of the mean size of an entry */
    public LogPuller(
            RecoveryContext context,
            SourceSet sources,
            EntryFeed feed,
            Timeline timeline,
            long firstIndex,
            double entryBytes) {
        this.context = context;
        this.sources = sources;
        this.feed = feed;
        this.timeline = timeline;
        progressNanos = context.getNanos();
        requestNanos = progressNanos - context.settings().probeIntervalNanos();
        this.entryBytes = Math.max(LogEntry.HEADER_BYTES, entryBytes);
        nextRequestIndex = firstIndex;
        nextOrderedIndex = firstIndex;
    }

    /** Lets entries reach Raft. Until then they are only executed, because the log has a gap before them. */
    public void enableAppend() {
        isAppendEnabled = true;
    }

    /** Keeps execution current for however long the log has its gap, by passing the entries through {@code newSpool}. */
    public void enableSpool(EntrySpool newSpool) {
        spool = newSpool;
    }

    public boolean hasSpool() {
        return spool != null;
    }

    /** Returns why the spool has lost entries, which then never reach the log. */
    public @Nullable StorageException getSpoolFailure() {
        return spool == null ? null : spool.getFailure();
    }

    /** Returns the lowest index that has not arrived. */
    public long getNextIndex() {
        return nextOrderedIndex;
    }

    /** Estimates the bytes that the peers are known to have committed, and that have not arrived. */
    public long estimateMissingBytes() {
        return (long) (entryBytes * (double) Math.max(0, sources.getHighestCommitIndex() + 1 - nextOrderedIndex));
    }

    /** Appends the entries that have arrived, as far as the log has room, or else spools them. */
    public void appendEntries() {
        RecoveryHost host = context.host();
        if (spool != null) {
            spool.moveEntries(unappendedEntries);
        }
        while (isAppendEnabled) {
            List<LogEntry> entries = unappendedEntries.listFrom(
                    host.getCommitIndex() + 1, context.settings().chunkBytes());
            if (entries.isEmpty() || !host.appendCommitted(sources.getHighestTerm(), entries)) {
                return;
            }
            if (spool != null) {
                unappendedEntries.skipTo(host.getCommitIndex() + 1);
                spool.moveEntries(unappendedEntries);
            }
        }
    }

    public boolean hasUnappendedEntries() {
        return unappendedEntries.skipTo(context.host().getCommitIndex() + 1) != null
                || (spool != null && !spool.isEmpty());
    }

    /** Returns whether peers claim the next entry but have long failed to send it. Call it regularly. */
    public boolean isStalled() {
        boolean isConsumerBehind = feed.getPulledBytes() > 0 || unappendedEntries.getByteCount() > 0;
        if (isConsumerBehind || !sources.hasEntry(nextOrderedIndex)) {
            progressNanos = context.getNanos();
        }
        return context.getNanos() - progressNanos > context.settings().maxStallNanos();
    }

    public void close() {
        isClosed = true;
        if (spool != null) {
            spool.close();
        }
    }

    @Override
    public @Nullable Fetch pollFetch(Source source) {
        // Remainders ignore the memory limit, because the stripes that fill the memory wait for them.
        Map.Entry<Long, Long> remainder = remainders.firstEntry();
        if (remainder != null && source.hasEntry(remainder.getKey())) {
            remainders.pollFirstEntry();
            long firstIndex = remainder.getKey();
            long lastIndex = Math.min(remainder.getValue(), estimateLastIndex(firstIndex));
            if (lastIndex < remainder.getValue()) {
                remainders.put(lastIndex + 1, remainder.getValue());
            }
            return new StripeFetch(firstIndex, lastIndex);
        }
        if (remainder != null || !source.hasEntry(nextRequestIndex) || !hasRoom()) {
            return null;
        }
        long firstIndex = nextRequestIndex;
        long lastIndex = Math.min(source.getCommitIndex(), estimateLastIndex(firstIndex));
        // Following the commit index closely takes many small requests, which a transfer has better uses for.
        boolean isRecent =
                context.getNanos() - requestNanos < context.settings().probeIntervalNanos();
        boolean isBatching = hasSpool() ? requestedStripeCount >= MAX_SHORT_STRIPE_COUNT : !isAppendEnabled;
        if (isBatching && isRecent && lastIndex < estimateLastIndex(firstIndex)) {
            return null;
        }
        requestNanos = context.getNanos();
        nextRequestIndex = lastIndex + 1;
        return new StripeFetch(firstIndex, lastIndex);
    }

    private long estimateLastIndex(long firstIndex) {
        return firstIndex + Math.max(0, (long) (context.settings().chunkBytes() / entryBytes) - 1);
    }

    private boolean hasRoom() {
        RecoverySettings settings = context.settings();
        // The two queues hold the same objects.
        long unappendedBytes = unappendedEntries.getByteCount() + (spool == null ? 0 : spool.getInputBytes());
        long orderedBytes = Math.max(feed.getPulledBytes(), unappendedBytes);
        long requestedBytes = (long) requestedStripeCount * settings.chunkBytes();
        return orderedBytes + completeStripeBytes + requestedBytes < settings.pullBufferBytes();
    }

    private void acceptStripe(Stripe stripe, long requestedLastIndex) {
        requestedStripeCount--;
        timeline.recordEvent("first_byte");
        List<LogEntry> entries = stripe.entries();
        entryBytes = (entryBytes + (double) stripe.byteCount() / entries.size()) / 2;
        if (entries.getLast().index() < requestedLastIndex) {
            remainders.put(entries.getLast().index() + 1, requestedLastIndex);
        }
        completeStripes.put(entries.getFirst().index(), stripe);
        completeStripeBytes += stripe.byteCount();
        for (Stripe next; (next = completeStripes.remove(nextOrderedIndex)) != null; ) {
            progressNanos = context.getNanos();
            completeStripeBytes -= next.byteCount();
            nextOrderedIndex += next.entries().size();
            feed.addPulledEntries(next.entries());
            if (spool == null) {
                unappendedEntries.addAll(next.entries());
            } else {
                spool.addEntries(next.entries());
            }
        }
    }

    private final class StripeFetch implements Fetch {
        private final LogQuery query;

        StripeFetch(long firstIndex, long lastIndex) {
            query = new LogQuery(
                    firstIndex,
                    lastIndex,
                    MAX_STRIPE_CHUNKS * context.settings().chunkBytes());
            requestedStripeCount++;
        }

        @Override
        public Query getQuery() {
            return query;
        }

        @Override
        public boolean canUse(Source source) {
            return source.hasEntry(query.firstIndex());
        }

        @Override
        public boolean isCancelled() {
            return isClosed;
        }

        @Override
        public Runnable process(ByteReader body) {
            int byteCount = body.getRemaining();
            List<LogEntry> entries = new ArrayList<>();
            do {
                LogEntry entry = LogEntry.decode(body);
                if (entry.index() != query.firstIndex() + entries.size() || entry.index() > query.lastIndex()) {
                    throw new MalformedMessageException(
                            "unexpected entry index=%d in the response to %s".formatted(entry.index(), query));
                }
                entries.add(entry);
            } while (body.getRemaining() > 0);
            return () -> acceptStripe(new Stripe(entries, byteCount), query.lastIndex());
        }
    }
}
