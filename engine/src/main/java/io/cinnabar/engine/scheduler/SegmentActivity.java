package io.cinnabar.engine.scheduler;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/** For each segment id, the last batch that accessed it and a decaying count of its requests. Confined to core. */
final class SegmentActivity {
    /** All counts are halved after this many requests. */
    private static final int HALF_LIFE = 1 << 16;

    private long[] lastSequences = new long[0];
    private int[] requestCounts = new int[0];
    private int totalCount;

    void ensureCapacity(int capacity) {
        if (lastSequences.length < capacity) {
            lastSequences = Arrays.copyOf(lastSequences, capacity);
            requestCounts = Arrays.copyOf(requestCounts, capacity);
        }
    }

    int getCapacity() {
        return lastSequences.length;
    }

    long getLastSequence(int id) {
        return lastSequences[id];
    }

    void setLastSequence(int id, long sequence) {
        lastSequences[id] = sequence;
    }

    void countRequest(int id) {
        requestCounts[id]++;
        if (++totalCount == 2 * HALF_LIFE) {
            totalCount = HALF_LIFE;
            for (int index = 0; index < requestCounts.length; index++) {
                requestCounts[index] >>= 1;
            }
        }
    }

    void clearRequests(int id) {
        requestCounts[id] = 0;
    }

    int getRequestCount(int id) {
        return requestCounts[id];
    }

    int getTotalCount() {
        return totalCount;
    }

    /** Returns the ids with at least {@code minCount} requests, busiest first. */
    int[] listBusiest(int minCount) {
        IntArrayList ids = new IntArrayList();
        for (int id = 0; id < requestCounts.length; id++) {
            if (requestCounts[id] >= minCount) {
                ids.addInt(id);
            }
        }
        long[] sortKeys = new long[ids.size()];
        Arrays.setAll(sortKeys, index -> (long) -requestCounts[ids.getInt(index)] << Integer.SIZE | ids.getInt(index));
        Arrays.sort(sortKeys);
        int[] sortedIds = new int[sortKeys.length];
        Arrays.setAll(sortedIds, index -> (int) sortKeys[index]);
        return sortedIds;
    }
}
