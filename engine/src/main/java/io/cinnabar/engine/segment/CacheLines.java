package io.cinnabar.engine.segment;

import org.agrona.UnsafeApi;

/**
 * A list of native addresses to load into the processor's cache. Java has no prefetch instruction, and a load occupies
 * the reorder buffer until it completes, so misses overlap only in a loop that does nothing else. Confined to one thread.
 */
final class CacheLines {
    private static final int LINE_BYTES = 64;
    private static final int CAPACITY = 256;

    private final long[] addresses = new long[CAPACITY];
    private int count;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private int sum;

    /** Adds the line of {@code address}, which must be readable until the next {@link #load}. */
    void add(long address) {
        if (count == CAPACITY) {
            load();
        }
        addresses[count++] = address;
    }

    void addRange(long address, int byteCount) {
        long end = address + byteCount;
        for (long position = address; position < end; position = (position | (LINE_BYTES - 1)) + 1) {
            add(position);
        }
    }

    /** Loads the added lines and clears the list. */
    void load() {
        int loaded = 0;
        for (int index = 0; index < count; index++) {
            loaded += UnsafeApi.getByte(addresses[index]);
        }
        sum += loaded;
        count = 0;
    }
}
