package io.cinnabar.server.replica;

import io.cinnabar.engine.segment.MemoryUsage;

/**
 * The native memory that a replica is likely to allocate soon.
 *
 * @param loadBytes for the part of the state that a recovery has yet to load
 * @param copyBytes for the copies of the next or the current snapshot
 */
public record MemoryForecast(boolean isRecovering, long loadBytes, long copyBytes) {
    static final MemoryForecast INITIAL = new MemoryForecast(true, 0, 0);

    static MemoryForecast forRecovery(MemoryUsage usage, long expectedStateBytes) {
        // Indexes and spare capacity add at least an eighth.
        return new MemoryForecast(
                true, Math.max(0, expectedStateBytes + expectedStateBytes / 8 - usage.allocatedBytes()), 0);
    }

    static MemoryForecast forServing(MemoryUsage usage) {
        // Under skewed load, the busy half of the heads is copied within a second of a snapshot.
        return new MemoryForecast(false, 0, Math.max(0, usage.mutableBytes() / 2 - usage.copiedBytes()));
    }
}
