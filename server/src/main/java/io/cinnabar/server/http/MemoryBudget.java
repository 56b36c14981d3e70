package io.cinnabar.server.http;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the bytes of large bodies. Small ones are free: the connection limit bounds them. Thread-safe. */
final class MemoryBudget {
    private static final int MAX_FREE_BYTES = 4096;

    private final long maxBytes;
    private final AtomicLong reservedBytes = new AtomicLong();

    MemoryBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    boolean tryReserve(int byteCount) {
        if (byteCount <= MAX_FREE_BYTES || reservedBytes.addAndGet(byteCount) <= maxBytes) {
            return true;
        }
        release(byteCount);
        return false;
    }

    /** Reserves even beyond the limit, for a response that must not be dropped. */
    void reserve(int byteCount) {
        if (byteCount > MAX_FREE_BYTES) {
            reservedBytes.addAndGet(byteCount);
        }
    }

    /** {@code byteCount} is exactly that of one reservation. */
    void release(int byteCount) {
        if (byteCount > MAX_FREE_BYTES) {
            reservedBytes.addAndGet(-byteCount);
        }
    }

    long getReservedBytes() {
        return reservedBytes.get();
    }
}
