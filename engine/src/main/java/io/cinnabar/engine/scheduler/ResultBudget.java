package io.cinnabar.engine.scheduler;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the results of one batch of reads, and those of all undelivered batches together. Thread-safe. */
final class ResultBudget {
    private final long maxBytes;
    private final AtomicLong undeliveredBytes;
    private final AtomicLong spentBytes = new AtomicLong();

    /** All batches share {@code undeliveredBytes}, which may reach twice {@code maxBytes}. */
    ResultBudget(long maxBytes, AtomicLong undeliveredBytes) {
        this.maxBytes = maxBytes;
        this.undeliveredBytes = undeliveredBytes;
    }

    /** Returns whether further reads are skipped, given {@code uncountedBytes} of the calling worker. */
    boolean isExhausted(long uncountedBytes) {
        return spentBytes.getOpaque() + uncountedBytes >= maxBytes || undeliveredBytes.getOpaque() >= 2 * maxBytes;
    }

    void spend(long byteCount) {
        spentBytes.addAndGet(byteCount);
        undeliveredBytes.addAndGet(byteCount);
    }

    /** Is called after all reads have executed. Returns the bytes that were spent and not yet refunded. */
    long refund() {
        long byteCount = spentBytes.getAndSet(0);
        undeliveredBytes.addAndGet(-byteCount);
        return byteCount;
    }
}
