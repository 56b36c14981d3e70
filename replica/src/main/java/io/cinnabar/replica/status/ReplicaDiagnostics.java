package io.cinnabar.replica.status;

import io.cinnabar.engine.Engine;
import io.cinnabar.engine.HotSegment;
import io.cinnabar.engine.partition.MemoryUsage;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.replica.maintenance.Maintenance;
import io.cinnabar.replica.maintenance.MemoryLimit;
import io.cinnabar.replica.maintenance.MemoryPressure;
import io.cinnabar.replica.storage.ReplicaStorage;
import java.util.List;

/**
 * What monitoring reads from a replica, beyond its status.
 *
 * @param scheduledCommandCount commands that are dispatched and not yet applied
 * @param checkpointLogTime 0 if there is no checkpoint
 * @param diskFreeBytes {@link Long#MAX_VALUE} until it is first measured
 * @param segmentMap for each partition 100 if it is installed, or else 0; empty while the replica has no state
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
        int fullPartitionCount,
        LatencyHistogram logSyncDurations,
        List<HotSegment> hotSegments,
        byte[] segmentMap) {

    public static final int MAX_HOT_SEGMENT_COUNT = 8;

    public static ReplicaDiagnostics measure(
            ReplicaStatus status,
            int leaderChangeCount,
            Engine engine,
            ReplicaStorage storage,
            Maintenance maintenance,
            LatencyHistogram logSyncDurations) {
        return new ReplicaDiagnostics(
                status,
                leaderChangeCount,
                engine.isStarted() ? engine.getDispatchedPoint().position() - status.position() : 0,
                storage.checkpoints().getPoint().logTime(),
                maintenance.getDiskMonitor().getFreeBytes(),
                engine.getMemoryUsage(),
                maintenance.getMemoryLimit(),
                maintenance.getMemoryMonitor().getPressure(),
                maintenance.getMemoryMonitor().countFullPartitions(),
                logSyncDurations,
                engine.getHotSegments(MAX_HOT_SEGMENT_COUNT),
                mapPartitions(engine));
    }

    public static byte[] mapPartitions(Engine engine) {
        byte[] percentages = new byte[engine.isStarted() ? Partition.COUNT : 0];
        for (int number = 0; number < percentages.length; number++) {
            percentages[number] = (byte) (engine.getInstaller().isPending(number) ? 0 : 100);
        }
        return percentages;
    }
}
