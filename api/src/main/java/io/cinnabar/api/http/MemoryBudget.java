package io.cinnabar.api.http;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the bytes of large reservations. Small ones are free: the connection limit bounds them. Thread-safe. */
final class MemoryBudget {
    private static final int MAX_FREE_BYTES = 4096;

    private final long maxBytes;
    private final AtomicLong reservedBytes = new AtomicLong();

    MemoryBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    boolean tryReserve(int byteCount) {
        return tryReserve(byteCount, maxBytes);
    }

    /** Reserves up to twice the limit. */
    boolean tryReserveBeyondLimit(int byteCount) {
        return tryReserve(byteCount, 2 * maxBytes);
    }

    private boolean tryReserve(int byteCount, long limitBytes) {
        if (byteCount <= MAX_FREE_BYTES || reservedBytes.addAndGet(byteCount) <= limitBytes) {
            return true;
        }
        release(byteCount);
        return false;
    }

    /** Reserves regardless of the limit, for the problem that reports it. */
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
