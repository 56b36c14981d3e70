package io.cinnabar.reader;

import io.cinnabar.consensus.ReadIndexSource;
import io.cinnabar.reader.ReaderMessage.Demand;
import io.cinnabar.reader.ReaderMessage.Denial;
import io.cinnabar.reader.ReaderMessage.Entries;
import io.cinnabar.reader.ReaderMessage.Eviction;
import io.cinnabar.reader.ReaderMessage.IndexRequest;
import io.cinnabar.reader.ReaderMessage.IndexResponse;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Serves a few readers from a follower or another reader. It reads no disk for them, so a slow one costs a few windows
 * of memory and nothing else. Confined to the core thread.
 */
final class LogPublisher {
    /** Bounds the copies of the log on this replica's link. Further readers subscribe to readers. */
    static final int MAX_SUBSCRIBER_COUNT = 3;

    private static final long SUBSCRIPTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** With one more entry of the largest size, a message still fits the transport's limit. */
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    /** A reader that pauses for less than this many windows of log needs no rejoin. */
    private static final int BACKLOG_WINDOW_COUNT = 4;

    private static final int DEMANDS_PER_WINDOW = 4;

    /** The committed entries that this replica has in memory. */
    interface Tail {
        long getLastIndex();

        /** Returns null for an entry that has been evicted. */
        @Nullable
        LogEntry getEntry(long index);
    }

    private record SentBatch(long lastIndex, long byteCount) {}

    private static final class Subscription {
        final long streamId;
        final ArrayDeque<SentBatch> inFlight = new ArrayDeque<>();
        /** The entries that wait for the window, which the tail may have evicted since. */
        final ArrayDeque<LogEntry> backlog = new ArrayDeque<>();

        long backlogBytes;
        long inFlightBytes;

        /** The first entry after the backlog. */
        long nextIndex;

        long demandNanos;

        Subscription(Demand demand) {
            streamId = demand.streamId();
            nextIndex = demand.nextIndex();
        }
    }

    private final Tail tail;
    private final ReadIndexSource readIndexSource;
    private final ReaderMessage.Sender sender;
    private final long windowBytes;
    private final TreeMap<Integer, Subscription> subscriptionsByReaderId = new TreeMap<>();
    private final Map<Long, Map<Integer, IndexRequest>> requestsByRoundId = new HashMap<>();

    /** By reader id, the last request that has arrived since the last round began. It covers the earlier ones. */
    private Map<Integer, IndexRequest> unsentRequests = new LinkedHashMap<>();

    private long lastRoundId;
    private long tailIndex;
    private long growthNanos;

    /** Without this, a reader would wait out its timeout at each reader that has no publisher itself. */
    private boolean isTailGrowing;

    /**
     * Creates a publisher without subscribers.
     *
     * @param readIndexSource answers by {@link #onReadIndex} or {@link #onReadIndexFailed}, and bounds the open rounds
     * @param windowBytes no further entry is sent to a reader that has not acknowledged this much
     */
    LogPublisher(Tail tail, ReadIndexSource readIndexSource, ReaderMessage.Sender sender, long windowBytes) {
        this.tail = tail;
        tailIndex = tail.getLastIndex();
        this.readIndexSource = readIndexSource;
        this.sender = sender;
        this.windowBytes = windowBytes;
    }

    void handleDemand(int readerId, Demand demand, long nowNanos) {
        Subscription subscription = subscriptionsByReaderId.get(readerId);
        if (subscription == null && (!isTailGrowing || !tryFreeSlot(readerId))) {
            sender.send(readerId, new Denial(demand.streamId()));
            return;
        }
        if (subscription == null || subscription.streamId != demand.streamId()) {
            subscription = new Subscription(demand);
            subscriptionsByReaderId.put(readerId, subscription);
        }
        subscription.demandNanos = nowNanos;
        while (!subscription.inFlight.isEmpty()
                && subscription.inFlight.getFirst().lastIndex() < demand.nextIndex()) {
            subscription.inFlightBytes -= subscription.inFlight.remove().byteCount();
        }
    }

    /** A lower id displaces the highest, because it has fewer other publishers to turn to. */
    private boolean tryFreeSlot(int readerId) {
        if (subscriptionsByReaderId.size() == MAX_SUBSCRIBER_COUNT && subscriptionsByReaderId.lastKey() > readerId) {
            Map.Entry<Integer, Subscription> displaced = subscriptionsByReaderId.pollLastEntry();
            sender.send(displaced.getKey(), new Denial(displaced.getValue().streamId));
        }
        return subscriptionsByReaderId.size() < MAX_SUBSCRIBER_COUNT;
    }

    /** The request never joins a round that has begun, whose index may precede a command that its reads must see. */
    void handleIndexRequest(int readerId, IndexRequest request) {
        if (subscriptionsByReaderId.containsKey(readerId)) {
            unsentRequests.put(readerId, request);
        }
    }

    /** Ends the subscriptions of the readers that meet {@code condition}. */
    void denySubscribers(IntPredicate condition) {
        subscriptionsByReaderId.entrySet().removeIf(entry -> {
            boolean isDenied = condition.test(entry.getKey());
            if (isDenied) {
                sender.send(entry.getKey(), new Denial(entry.getValue().streamId));
            }
            return isDenied;
        });
    }

    void onReadIndex(long roundId, long index) {
        Map<Integer, IndexRequest> requests = requestsByRoundId.remove(roundId);
        if (requests != null) {
            requests.forEach((readerId, request) -> sender.send(readerId, new IndexResponse(request, index)));
        }
    }

    /** The readers repeat their requests. */
    void onReadIndexFailed(long roundId) {
        requestsByRoundId.remove(roundId);
    }

    /** Starts one round for all new requests, and sends the entries that fit each window. */
    void flush(long nowNanos) {
        if (tailIndex != tail.getLastIndex()) {
            tailIndex = tail.getLastIndex();
            growthNanos = nowNanos;
            isTailGrowing = true;
        }
        isTailGrowing &= nowNanos - growthNanos < LogSubscriber.STALL_NANOS / 2;
        if (!unsentRequests.isEmpty()) {
            requestsByRoundId.put(++lastRoundId, unsentRequests);
            unsentRequests = new LinkedHashMap<>();
            readIndexSource.requestReadIndex(lastRoundId);
        }
        if (subscriptionsByReaderId.isEmpty()) {
            return;
        }
        subscriptionsByReaderId
                .entrySet()
                .removeIf(entry -> nowNanos - entry.getValue().demandNanos > SUBSCRIPTION_TIMEOUT_NANOS
                        || !trySendEntries(entry.getKey(), entry.getValue()));
    }

    /** Returns false, after ending the stream, if the reader is behind the tail or its backlog is full. */
    private boolean trySendEntries(int readerId, Subscription subscription) {
        while (subscription.nextIndex <= tail.getLastIndex()) {
            LogEntry entry = tail.getEntry(subscription.nextIndex++);
            if (entry == null || subscription.backlogBytes > BACKLOG_WINDOW_COUNT * windowBytes) {
                LogEntry last = tail.getEntry(tail.getLastIndex());
                sender.send(
                        readerId,
                        last == null
                                ? new Denial(subscription.streamId)
                                : new Eviction(
                                        subscription.streamId,
                                        new SkipPoint(last.index(), last.term(), last.logTime())));
                return false;
            }
            subscription.backlog.add(entry);
            subscription.backlogBytes += entry.getEncodedLength();
        }
        while (!subscription.backlog.isEmpty() && subscription.inFlightBytes < windowBytes) {
            sendBatch(readerId, subscription);
        }
        return true;
    }

    private void sendBatch(int readerId, Subscription subscription) {
        List<LogEntry> entries = new ArrayList<>();
        long maxBytes = Math.min(MAX_MESSAGE_BYTES, windowBytes - subscription.inFlightBytes);
        long byteCount = 0;
        while (!subscription.backlog.isEmpty() && byteCount < maxBytes) {
            entries.add(subscription.backlog.remove());
            byteCount += entries.getLast().getEncodedLength();
        }
        subscription.backlogBytes -= byteCount;
        subscription.inFlight.add(new SentBatch(entries.getLast().index(), byteCount));
        subscription.inFlightBytes += byteCount;
        boolean isDemandDue = subscription.inFlightBytes * DEMANDS_PER_WINDOW >= windowBytes;
        sender.send(readerId, new Entries(subscription.streamId, isDemandDue, entries));
    }
}
