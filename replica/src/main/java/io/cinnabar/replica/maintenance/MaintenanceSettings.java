package io.cinnabar.replica.maintenance;

import java.util.concurrent.TimeUnit;

/**
 * When the leader appends checkpoint and sweep markers. Times are log time.
 *
 * @param checkpointLogBytes the log growth that triggers a checkpoint; details count less on a disk with spare space
 * @param minCheckpointMillis the least time between checkpoints, unless the log has grown by half its retention
 * @param maxCheckpointMillis the most time between checkpoints, which also bounds how long a divergence goes unnoticed
 * @param sweepMillis the time in which every segment is swept once
 * @param purgeMillis the interval at which this replica replaces all its files, to drop erased details
 * @param minFreeBytes commands are refused when the disk has less than this free beside the room for all images
 */
public record MaintenanceSettings(
        long checkpointLogBytes,
        long minCheckpointMillis,
        long maxCheckpointMillis,
        long sweepMillis,
        long purgeMillis,
        long minFreeBytes) {
    public static final MaintenanceSettings DEFAULT = new MaintenanceSettings(
            /* checkpointLogBytes= */ 320L << 20,
            /* minCheckpointMillis= */ 4_000,
            /* maxCheckpointMillis= */ 60_000,
            /* sweepMillis= */ 30_000,
            /* purgeMillis= */ TimeUnit.HOURS.toMillis(24),
            /* minFreeBytes= */ 256L << 20);

    /** A trigger below this shortens the least time between checkpoints in proportion. */
    private static final long SMALL_LOG_BYTES = 32L << 20;

    public MaintenanceSettings {
        if (purgeMillis < 1) {
            throw new IllegalArgumentException("purgeMillis=%d is not positive".formatted(purgeMillis));
        }
    }

    /** Returns these settings with checkpoints triggered by {@code logBytes}, and more often if that is small. */
    public MaintenanceSettings withCheckpointLogBytes(long logBytes) {
        long minMillis = minCheckpointMillis * Math.min(logBytes, SMALL_LOG_BYTES) / SMALL_LOG_BYTES;
        return new MaintenanceSettings(
                logBytes, minMillis, maxCheckpointMillis, sweepMillis, purgeMillis, minFreeBytes);
    }

    public MaintenanceSettings withPurgeMillis(long millis) {
        return new MaintenanceSettings(
                checkpointLogBytes, minCheckpointMillis, maxCheckpointMillis, sweepMillis, millis, minFreeBytes);
    }
}
