package io.cinnabar.recovery.replay;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.Query;
import io.cinnabar.recovery.message.Query.LogQuery;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Pulls a range of committed entries in stripes from all peers, and hands them out in order. Its consumer states the
 * range before each use, so the puller follows whatever else supplies or discards entries. Confined to the core thread.
 */
public final class LogPuller implements Fetch.Supplier {
    private final RecoveryContext context;
    private final SourceSet sources;
    private Window window;
    private long lastIndex;

    private record Stripe(List<LogEntry> entries, int byteCount) {}

    public LogPuller(RecoveryContext context, SourceSet sources) {
        this.context = context;
        this.sources = sources;
        window = new Window(1);
    }

    /** Sets the entries that are needed, and drops the others. An empty range stops the puller. */
    public void setRange(long firstIndex, long newLastIndex) {
        if (firstIndex > newLastIndex || firstIndex < window.firstIndex || firstIndex > window.nextOrderedIndex) {
            window = new Window(firstIndex);
        }
        window.dropEntriesBefore(firstIndex);
        lastIndex = newLastIndex;
    }

    public void stop() {
        setRange(1, 0);
    }

    /** Returns consecutive entries from {@code index} on, or none if that has not arrived. They stay in the buffer. */
    public List<LogEntry> getEntries(long index) {
        if (index < window.firstIndex || index >= window.nextOrderedIndex) {
            return List.of();
        }
        List<LogEntry> entries = window.stripes.floorEntry(index).getValue().entries();
        return entries.subList((int) (index - entries.getFirst().index()), entries.size());
    }

    public boolean hasEntries() {
        return window.hasEntries();
    }

    /** Returns whether the peers have discarded the next entry, or claim it but have long failed to send it. */
    public boolean isStuck() {
        long nextIndex = window.nextOrderedIndex;
        if (nextIndex > Math.min(lastIndex, sources.getHighestCommitIndex()) || hasEntries()) {
            window.progressNanos = context.getNanos();
            return false;
        }
        return !sources.hasEntry(nextIndex) || context.getNanos() - window.progressNanos > sources.getMaxStallNanos();
    }

    @Override
    public @Nullable Fetch pollFetch(Source source) {
        Map.Entry<Long, Long> remainder = window.remainders.firstEntry();
        if (remainder != null) {
            long index = remainder.getKey();
            // Only the stripe that the consumer waits for may exceed the limit, since later ones may fill the memory.
            boolean isAwaited = index == window.nextOrderedIndex && !hasEntries();
            return source.hasEntry(index) && (isAwaited || hasCapacity()) ? fetchRemainder(index) : null;
        }
        long firstIndex = window.nextRequestIndex;
        if (firstIndex > lastIndex || !source.hasEntry(firstIndex) || !hasCapacity()) {
            return null;
        }
        long fullIndex = Math.min(lastIndex, estimateStripeEnd(firstIndex));
        // Following the commit index closely would take many small requests, so a short stripe goes alone.
        if (source.getCommitIndex() < fullIndex && window.requestCount > 0) {
            return null;
        }
        window.nextRequestIndex = Math.min(fullIndex, source.getCommitIndex()) + 1;
        return new StripeFetch(firstIndex, window.nextRequestIndex - 1);
    }

    private Fetch fetchRemainder(long firstIndex) {
        long endIndex = window.remainders.pollFirstEntry().getValue();
        long stripeEndIndex = Math.min(endIndex, estimateStripeEnd(firstIndex));
        if (stripeEndIndex < endIndex) {
            window.remainders.put(stripeEndIndex + 1, endIndex);
        }
        return new StripeFetch(firstIndex, stripeEndIndex);
    }

    private long estimateStripeEnd(long firstIndex) {
        long entryBytes = window.entryBytes > 0 ? window.entryBytes : sources.getEntryBytes();
        return firstIndex + Math.max(0, context.settings().chunkBytes() / entryBytes - 1);
    }

    private boolean hasCapacity() {
        RecoverySettings settings = context.settings();
        return window.stripeBytes + (long) window.requestCount * settings.chunkBytes() < settings.getPullBufferBytes();
    }

    /** The progress since the range last jumped. Replacing it cancels its fetches. */
    private final class Window {
        private final TreeMap<Long, Stripe> stripes = new TreeMap<>();

        /** The unanswered ends of stripes that were cut short: last index by first index. */
        private final TreeMap<Long, Long> remainders = new TreeMap<>();

        private long firstIndex;

        /** The lowest index that has not arrived. */
        private long nextOrderedIndex;

        private long nextRequestIndex;
        private int requestCount;
        private long stripeBytes;

        /** The mean size of the latest stripe's entries, or 0. */
        private long entryBytes;

        private long progressNanos = context.getNanos();

        Window(long firstIndex) {
            this.firstIndex = firstIndex;
            nextOrderedIndex = firstIndex;
            nextRequestIndex = firstIndex;
        }

        boolean hasEntries() {
            return firstIndex < nextOrderedIndex;
        }

        void dropEntriesBefore(long index) {
            firstIndex = index;
            while (!stripes.isEmpty()
                    && stripes.firstEntry().getValue().entries().getLast().index() < index) {
                stripeBytes -= stripes.pollFirstEntry().getValue().byteCount();
            }
        }

        void addStripe(Stripe stripe, long requestedLastIndex) {
            List<LogEntry> entries = stripe.entries();
            requestCount--;
            entryBytes = stripe.byteCount() / entries.size();
            if (entries.getLast().index() < requestedLastIndex) {
                remainders.put(entries.getLast().index() + 1, requestedLastIndex);
            }
            stripes.put(entries.getFirst().index(), stripe);
            stripeBytes += stripe.byteCount();
            for (Stripe next; (next = stripes.get(nextOrderedIndex)) != null; ) {
                progressNanos = context.getNanos();
                nextOrderedIndex += next.entries().size();
            }
        }
    }

    private final class StripeFetch implements Fetch {
        private final Window target = window;
        private final LogQuery query;

        StripeFetch(long firstIndex, long endIndex) {
            // A stripe is sized from an estimate, so it gets slack before the source cuts it short.
            query = new LogQuery(firstIndex, endIndex, 2 * context.settings().chunkBytes());
            target.requestCount++;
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
            return target != window;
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
            return () -> target.addStripe(new Stripe(entries, byteCount), query.lastIndex());
        }
    }
}
