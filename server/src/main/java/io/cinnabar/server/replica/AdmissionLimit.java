package io.cinnabar.server.replica;

import io.cinnabar.protocol.Refusal;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the unanswered requests of one kind, from their submission to their reply. Thread-safe. */
final class AdmissionLimit {
    private final long maxBytes;
    private final AtomicLong outstandingBytes = new AtomicLong();

    AdmissionLimit(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /**
     * Admits the batch, which must then be completed or refused exactly once, unless its client already holds as much as
     * is free. Greedy clients thereby get equal shares, and leave one more share for the others.
     */
    boolean tryAdmit(RequestBatch batch) {
        if (batch.callback().getClientOutstandingBytes() >= maxBytes - outstandingBytes.get()) {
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

    long getOutstandingBytes() {
        return outstandingBytes.get();
    }

    private static int getCost(RequestBatch batch) {
        return RequestBatch.computeCost(batch.count(), batch.envelopes().length);
    }
}
