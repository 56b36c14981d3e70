package io.cinnabar.recovery;

import io.cinnabar.storage.LogEntry;
import java.time.Duration;

/**
 * The sizes and timeouts of recovery.
 *
 * @param chunkBytes the target size of one response
 * @param streamCount bulk streams used for each source
 * @param maxWindow the most requests in flight to one source
 * @param feedBufferBytes the most bytes of entries that are read ahead from the local log
 * @param pullBufferBytes the most bytes of pulled entries that wait for execution or for the log
 * @param maxBacklogEntries a replica with more committed entries to dispatch is recovering
 * @param probeIntervalNanos the time between repeated status requests, and between lease renewals
 * @param planTimeoutNanos how long the planner waits for peers that do not answer
 * @param requestTimeoutNanos the least time without a response after which a source's work moves to the others
 * @param markerTimeoutNanos how long to wait for a snapshot marker before asking one peer for its current state
 * @param leaseNanos how long a source keeps log and snapshot after the last sign of the recovering replica
 * @param maxStallNanos a transfer without progress for this long is abandoned, and its lease is not renewed
 * @param progressIntervalNanos how often a transfer makes what it has received reusable after a crash
 * @param maxSnapshotRetainedBytes the most memory that a source spends on copies for one leased snapshot
 * @param detailsBytesPerSecond the rate at which a serving replica loads the details that are still on its disk
 * @param maxSourceTasks the most background tasks that serve peers at once
 * @param minSourceBytesPerSecond the floor of a source's pacing, which guarantees that recovery finishes
 * @param maxSourceBytesPerSecond the rate of an undisturbed source
 */
public record RecoverySettings(
        RouteChoice route,
        int chunkBytes,
        int streamCount,
        int maxWindow,
        long feedBufferBytes,
        long pullBufferBytes,
        long maxBacklogEntries,
        long probeIntervalNanos,
        long planTimeoutNanos,
        long requestTimeoutNanos,
        long markerTimeoutNanos,
        long leaseNanos,
        long maxStallNanos,
        long progressIntervalNanos,
        long maxSnapshotRetainedBytes,
        long detailsBytesPerSecond,
        int maxSourceTasks,
        long minSourceBytesPerSecond,
        long maxSourceBytesPerSecond) {
    private static final int KIB = 1024;
    private static final long MIB = 1024 * KIB;

    public RecoverySettings {
        if (chunkBytes < 1 || chunkBytes > LogEntry.MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(
                    "chunkBytes=%d is outside 1..%d".formatted(chunkBytes, LogEntry.MAX_PAYLOAD_BYTES));
        }
        if (minSourceBytesPerSecond < 1 || minSourceBytesPerSecond > maxSourceBytesPerSecond) {
            throw new IllegalArgumentException("minSourceBytesPerSecond=%d is outside 1..%d"
                    .formatted(minSourceBytesPerSecond, maxSourceBytesPerSecond));
        }
    }

    /** Returns the production settings. */
    public static RecoverySettings createDefault(RouteChoice route) {
        return create(route, 448 * KIB);
    }

    /** Returns settings whose buffers are proportional to {@code chunkBytes}; a simulation passes a few hundred. */
    public static RecoverySettings create(RouteChoice route, int chunkBytes) {
        return new RecoverySettings(
                route,
                chunkBytes,
                /* streamCount= */ 4,
                /* maxWindow= */ 16,
                /* feedBufferBytes= */ 32L * chunkBytes,
                /* pullBufferBytes= */ 256L * chunkBytes,
                /* maxBacklogEntries= */ 5_000,
                /* probeIntervalNanos= */ Duration.ofMillis(50).toNanos(),
                /* planTimeoutNanos= */ Duration.ofMillis(400).toNanos(),
                /* requestTimeoutNanos= */ Duration.ofMillis(300).toNanos(),
                /* markerTimeoutNanos= */ Duration.ofMillis(1500).toNanos(),
                /* leaseNanos= */ Duration.ofSeconds(3).toNanos(),
                /* maxStallNanos= */ Duration.ofSeconds(20).toNanos(),
                /* progressIntervalNanos= */ Duration.ofSeconds(2).toNanos(),
                /* maxSnapshotRetainedBytes= */ 2048 * MIB,
                /* detailsBytesPerSecond= */ 512 * MIB,
                /* maxSourceTasks= */ 2,
                /* minSourceBytesPerSecond= */ 48 * MIB,
                /* maxSourceBytesPerSecond= */ 1024 * MIB);
    }

    /** Returns these settings with other values for the limits that a simulation would otherwise never reach. */
    public RecoverySettings withLimits(
            long newMaxBacklogEntries, long newProgressIntervalNanos, long newMaxSnapshotRetainedBytes) {
        return new RecoverySettings(
                route,
                chunkBytes,
                streamCount,
                maxWindow,
                feedBufferBytes,
                pullBufferBytes,
                newMaxBacklogEntries,
                probeIntervalNanos,
                planTimeoutNanos,
                requestTimeoutNanos,
                markerTimeoutNanos,
                leaseNanos,
                maxStallNanos,
                newProgressIntervalNanos,
                newMaxSnapshotRetainedBytes,
                detailsBytesPerSecond,
                maxSourceTasks,
                minSourceBytesPerSecond,
                maxSourceBytesPerSecond);
    }
}
