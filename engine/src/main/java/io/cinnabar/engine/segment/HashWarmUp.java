package io.cinnabar.engine.segment;

import org.agrona.UnsafeApi;

/**
 * Gets the hash functions compiled before a starting replica needs them. Until then they are about a hundred times
 * slower, and threads that run them together contend for the same profile counters.
 */
public final class HashWarmUp {
    private static final int ROUND_COUNT = 8000;
    private static final int RECORD_COUNT = 4;
    private static final int MAX_CONTENT_BYTES = 256;
    private static final int BUFFER_BYTES = RECORD_COUNT * (DetailsRecords.RECORD_HEADER_BYTES + MAX_CONTENT_BYTES);

    private HashWarmUp() {}

    /** Returns a meaningless value. Lengths vary, so that the compiler sees every branch. */
    public static long hashSamples() {
        byte[] array = new byte[BUFFER_BYTES];
        long address = UnsafeApi.allocateMemory(BUFFER_BYTES);
        try {
            long sum = 0;
            for (int round = 0; round < ROUND_COUNT; round++) {
                sum += hashSample(array, address, round % MAX_CONTENT_BYTES);
            }
            return sum;
        } finally {
            UnsafeApi.freeMemory(address);
        }
    }

    private static long hashSample(byte[] array, long address, int contentLength) {
        int recordBytes = DetailsRecords.RECORD_HEADER_BYTES + contentLength;
        for (int record = 0; record < RECORD_COUNT; record++) {
            UnsafeApi.putInt(address + (long) record * recordBytes, contentLength);
        }
        return SegmentHead.computeHash(array, 0, contentLength)
                + DetailsRecords.hashMemory(0, address, RECORD_COUNT * recordBytes);
    }
}
