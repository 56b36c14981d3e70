package io.cinnabar.reader;

import io.cinnabar.consensus.ReadIndexSource;
import io.cinnabar.reader.ReaderMessage.Demand;
import io.cinnabar.reader.ReaderMessage.Denial;
import io.cinnabar.reader.ReaderMessage.Entries;
import io.cinnabar.reader.ReaderMessage.Eviction;
import io.cinnabar.reader.ReaderMessage.IndexRequest;
import io.cinnabar.reader.ReaderMessage.IndexResponse;
import io.cinnabar.replica.ReaderHost;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Follows the committed log through one publisher at a time, and gets read indexes from it. A response confirms only the
 * reads that preceded its request, so freshness depends on no clock and on no publisher's progress. Confined to the
 * core thread.
 */
final class LogSubscriber implements ReadIndexSource {
    static final int NO_PUBLISHER = -1;

    /** An idle leader appends several entries in this time, so a publisher that sends none is cut off. */
    static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The point of an eviction is useful only until the publisher evicts that too. */
    private static final long EVICTION_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    /** While a request is unanswered, reads accumulate for this long, which bounds the load on the publisher. */
    private static final long REQUEST_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int MAX_READ_COUNT = 65_536;

    /** Called on the core thread. */
    interface Listener extends ReaderHost.ReadIndexListener {
        /** Returns the candidates, the best first: voters, and readers with lower ids, so that no cycle forms. */
        List<Integer> listPublishers();

        /** Returns false while the log takes no entries, which suspends the subscription. */
        boolean hasCapacity();

        /** Returns the first entry that this reader lacks. A rejoin may change it. */
        long getNextIndex();

        /** Receives the entry at {@link #getNextIndex}. */
        void onEntry(LogEntry entry);

        /** Reports that a publisher no longer has the next entry, which then takes a rejoin. */
        void onEviction(SkipPoint lastPoint);
    }

    private record Read(long id, long firstSequence, long startNanos) {}

    private final long incarnation;

    private final ReaderMessage.Sender sender;
    private final Listener listener;
    private final ArrayDeque<Read> reads = new ArrayDeque<>();

    /** Those that have failed since the last entry arrived, or since all were tried. */
    private final Set<Integer> failedIds = new HashSet<>();

    private int publisherId = NO_PUBLISHER;
    private long streamId;
    private long nowNanos;
    private long progressNanos;
    private long nextDemandNanos;

    private long sentSequence;
    private long requestNanos;

    /**
     * Creates a subscriber, which sends its first demand at the first {@link #flush}.
     *
     * @param incarnation random for each start
     *
     */
    LogSubscriber(long incarnation, ReaderMessage.Sender sender, Listener listener, long nowNanos) {
        this.incarnation = incarnation;

        this.sender = sender;
        this.listener = listener;
        this.nowNanos = nowNanos;
        streamId = incarnation;
        nextDemandNanos = nowNanos;
    }

    int getPublisherId() {
        return publisherId;
    }

    @Override
    public void requestReadIndex(long id) {
        if (reads.size() == MAX_READ_COUNT) {
            listener.onReadIndexFailed(id);
        } else {
            reads.add(new Read(id, sentSequence + 1, nowNanos));
        }
    }

    /** Committed entries are equal on every publisher, so those of an earlier stream count too. */
    void handleEntries(Entries message) {
        if (message.isDemandDue() && message.streamId() == streamId) {
            nextDemandNanos = nowNanos;
        }
        for (LogEntry entry : message.entries()) {
            if (entry.index() == listener.getNextIndex()) {
                listener.onEntry(entry);
                progressNanos = nowNanos;
                failedIds.clear();
            } else if (entry.index() > listener.getNextIndex() && message.streamId() == streamId) {
                restartStream();
            }
        }
    }

    void handleDenial(Denial denial) {
        if (denial.streamId() == streamId) {
            leavePublisher();
        }
    }

    void handleEviction(Eviction eviction) {
        if (eviction.streamId() == streamId) {
            streamId++;
            progressNanos = nowNanos;
            nextDemandNanos = nowNanos + EVICTION_RETRY_NANOS;
            listener.onEviction(eviction.lastPoint());
        }
    }

    void handleIndexResponse(IndexResponse response) {
        while (response.request().incarnation() == incarnation
                && !reads.isEmpty()
                && reads.getFirst().firstSequence() <= response.request().sequence()) {
            listener.onReadIndex(reads.remove().id(), response.index());
        }
    }

    /** Turns to the best candidate that has not just failed, at the next flush. */
    void leavePublisher() {
        if (publisherId != NO_PUBLISHER) {
            failedIds.add(publisherId);
            publisherId = NO_PUBLISHER;
            restartStream();
        }
    }

    /** Makes the publisher continue at the next entry, at the next flush. */
    void restartStream() {
        streamId++;
        nextDemandNanos = nowNanos;
    }

    /** Handles timeouts, and sends at most one demand and one request. */
    void flush(long newNowNanos) {
        nowNanos = newNowNanos;
        while (!reads.isEmpty() && nowNanos - reads.getFirst().startNanos() >= READ_TIMEOUT_NANOS) {
            listener.onReadIndexFailed(reads.remove().id());
        }
        if (!listener.hasCapacity()) {
            progressNanos = nowNanos;
            return;
        }
        if (nowNanos - progressNanos >= STALL_NANOS) {
            leavePublisher();
        }
        boolean isDemandDue = nowNanos - nextDemandNanos >= 0;
        if (publisherId == NO_PUBLISHER && (!isDemandDue || !tryChoosePublisher())) {
            return;
        }
        if (isDemandDue) {
            nextDemandNanos = nowNanos + RETRY_NANOS;
            sender.send(publisherId, new Demand(streamId, listener.getNextIndex()));
        }
        if (isRequestDue()) {
            requestNanos = nowNanos;
            sender.send(publisherId, new IndexRequest(incarnation, ++sentSequence));
        }
    }

    private boolean isRequestDue() {
        if (reads.isEmpty()) {
            return false;
        }
        boolean hasUnsentRead = reads.getLast().firstSequence() > sentSequence;
        return reads.getFirst().firstSequence() > sentSequence
                || nowNanos - requestNanos >= (hasUnsentRead ? REQUEST_INTERVAL_NANOS : RETRY_NANOS);
    }

    private boolean tryChoosePublisher() {
        for (int candidateId : listener.listPublishers()) {
            if (!failedIds.contains(candidateId)) {
                publisherId = candidateId;
                progressNanos = nowNanos;
                requestNanos = nowNanos - RETRY_NANOS;
                return true;
            }
        }
        failedIds.clear();
        nextDemandNanos = nowNanos + RETRY_NANOS;
        return false;
    }
}
