package io.cinnabar.server.replica;

import io.cinnabar.engine.HotSegment;
import io.cinnabar.engine.segment.MemoryUsage;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.util.List;

/**
 * What monitoring reads from a replica, beyond its status.
 *
 * @param scheduledCommandCount commands that are dispatched and not yet applied
 * @param checkpointLogTime 0 if there is no checkpoint
 * @param diskFreeBytes {@link Long#MAX_VALUE} until it is first measured
 * @param segmentMap the percentage of installed segments in each of {@link #SEGMENT_MAP_CELL_COUNT} key ranges; empty
 *     while the replica does not know its segments
 */
public record ReplicaDiagnostics(
        ReplicaStatus status,
        int leaderChangeCount,
        long scheduledCommandCount,
        long checkpointLogTime,
        long diskFreeBytes,
        MemoryUsage memory,
        MemoryLimit memoryLimit,
        MemoryPressure memoryPressure,
        LatencyHistogram logSyncDurations,
        List<HotSegment> hotSegments,
        byte[] segmentMap) {
    public static final int SEGMENT_MAP_CELL_COUNT = 512;
    static final int MAX_HOT_SEGMENT_COUNT = 8;
}
