package io.cinnabar.replica.request;

import io.cinnabar.protocol.Refusal;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Bounds the unanswered requests of one kind, from their submission to their reply. Thread-safe. */
final class AdmissionLimit {
    /** A refused client's limit grows in proportion to its wait, by half after this time: half a default request timeout. */
    private static final long FULL_RESERVE_MILLIS = 5000;

    private final long maxBytes;
    private final AtomicLong outstandingBytes = new AtomicLong();
    private final LongAdder refusalCount = new LongAdder();

    AdmissionLimit(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /**
     * Admits the batch, which must then be completed or refused exactly once, unless its client already holds as much as
     * is free. Greedy clients thereby get equal shares, and leave one more share for the others. A client that holds
     * nothing may exceed the limit after refusals, or those that were just answered would take all room while it backs off.
     */
    boolean tryAdmit(RequestBatch batch) {
        long clientBytes = batch.callback().getClientOutstandingBytes();
        long waitMillis = clientBytes > 0 ? 0 : Math.min(batch.callback().getClientWaitMillis(), FULL_RESERVE_MILLIS);
        long reserveBytes = maxBytes / 2 * waitMillis / FULL_RESERVE_MILLIS;
        if (clientBytes >= maxBytes + reserveBytes - outstandingBytes.get()) {
            refusalCount.increment();
            return false;
        }
        outstandingBytes.addAndGet(getCost(batch));
        return true;
    }

    void complete(RequestBatch batch, RequestBatch.Results results) {
        outstandingBytes.addAndGet(-getCost(batch));
        batch.callback().onResults(results);
    }

    void refuse(RequestBatch batch, Refusal refusal) {
        outstandingBytes.addAndGet(-getCost(batch));
        batch.callback().onRefused(refusal);
    }

    long getRefusalCount() {
        return refusalCount.sum();
    }

    long getOutstandingBytes() {
        return outstandingBytes.get();
    }

    private static int getCost(RequestBatch batch) {
        return RequestBatch.computeCost(batch.count(), batch.envelopes().length);
    }
}
