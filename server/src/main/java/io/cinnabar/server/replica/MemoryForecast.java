package io.cinnabar.server.replica;

/**
 * The native memory that a replica is likely to allocate soon.
 *
 * @param loadBytes for the part of the state that a recovery has yet to load
 * @param copyBytes for the copies of the next or the current snapshot
 */
public record MemoryForecast(boolean isRecovering, long loadBytes, long copyBytes) {
    static final MemoryForecast INITIAL = new MemoryForecast(true, 0, 0);
}
