package io.cinnabar.engine.image;

import org.agrona.UnsafeApi;

/**
 * Collects addresses and loads them in one tight loop, in which their cache misses overlap. Java has no prefetch
 * instruction. The memory must not move between the two steps.
 */
public final class Prefetcher {
    private final long[] addresses = new long[2048];
    private int count;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private int loadedSum;

    /** Replaces an earlier address if the list is full. */
    public void addAddress(long address) {
        addresses[count++ & (addresses.length - 1)] = address;
    }

    /** Keeps the compiler from removing the loads that gave {@code value}. */
    public void consume(int value) {
        loadedSum += value;
    }

    /** Loads the lines that were added since the last call. */
    public void load() {
        int sum = 0;
        for (int index = 0, end = Math.min(count, addresses.length); index < end; index++) {
            sum += UnsafeApi.getByte(addresses[index]);
        }
        loadedSum += sum;
        count = 0;
    }
}
