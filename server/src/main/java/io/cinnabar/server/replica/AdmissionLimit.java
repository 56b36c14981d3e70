package io.cinnabar.server.replica;

import io.cinnabar.protocol.Refusal;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the unanswered requests of one kind, from their submission to their reply. Thread-safe. */
final class AdmissionLimit {
    /** What the objects of one batch cost beside its envelopes. */
    private static final int BATCH_OVERHEAD_BYTES = 128;

    private final long maxBytes;
    private final AtomicLong outstandingBytes = new AtomicLong();

    AdmissionLimit(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Admits the batch, which must then be completed or refused exactly once, unless the limit is reached. */
    boolean tryAdmit(RequestBatch batch) {
        if (outstandingBytes.get() >= maxBytes) {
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
        return BATCH_OVERHEAD_BYTES + batch.envelopes().length;
    }
}
