package io.cinnabar.client.named;

import java.util.concurrent.atomic.AtomicInteger;

/** The heap of a cached object, and the number of requests in progress that keep it reachable. Thread-safe. */
final class Footprint {
    private final long byteCount;
    private final AtomicInteger holderCount = new AtomicInteger();

    Footprint(long byteCount) {
        this.byteCount = byteCount;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns the bytes that this call adds to those held: none if another request holds the object already. */
    long acquire() {
        return holderCount.getAndIncrement() == 0 ? byteCount : 0;
    }

    /** Returns the bytes that are no longer held. */
    long release() {
        return holderCount.decrementAndGet() == 0 ? byteCount : 0;
    }
}
