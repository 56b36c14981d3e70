package io.cinnabar.server.replica;

import io.cinnabar.engine.segment.MemoryUsage;

/**
 * The size at which the state stops growing.
 *
 * @param stateBytes limits {@link MemoryUsage#getRequiredBytes}
 * @param segmentCount limits the segments, each of which also has objects on the Java heap
 */
public record MemoryLimit(long stateBytes, long segmentCount) {
    public static final MemoryLimit NONE = new MemoryLimit(Long.MAX_VALUE, Long.MAX_VALUE);

    public MemoryLimit {
        if (stateBytes < 1 || segmentCount < 1) {
            throw new IllegalArgumentException(
                    "stateBytes=%d and segmentCount=%d must be positive".formatted(stateBytes, segmentCount));
        }
    }

    /** Returns the larger of the two used fractions, which is 1 at the limit. */
    public double computeUtilization(MemoryUsage usage, long usedSegmentCount) {
        return Math.max((double) usage.getRequiredBytes() / stateBytes, (double) usedSegmentCount / segmentCount);
    }
}
