package io.cinnabar.engine.checkpoint;

import io.cinnabar.storage.LogPoint;
import java.time.Duration;

/**
 * The pacing of checkpoints, garbage collection, loading and scrubbing.
 *
 * @param writeBytesPerSecond the highest rate of a checkpoint that is not urgent, and of a purge
 * @param startDelay the wait before a checkpoint that is not urgent
 * @param maxDuration a checkpoint is urgent while it would otherwise take longer
 * @param loadTaskCount the concurrent tasks that load images
 * @param scrubInterval the wait before each scrub of the stored checkpoint
 */
public record CheckpointSettings(
        long writeBytesPerSecond,
        Duration startDelay,
        Duration maxDuration,
        int loadTaskCount,
        long scrubBytesPerSecond,
        Duration scrubInterval) {
    public static final CheckpointSettings DEFAULT = new CheckpointSettings(
            /* writeBytesPerSecond= */ 128 << 20,
            /* startDelay= */ Duration.ZERO,
            /* maxDuration= */ Duration.ofSeconds(30),
            /* loadTaskCount= */ 8,
            /* scrubBytesPerSecond= */ 16 << 20,
            /* scrubInterval= */ Duration.ofMinutes(10));

    /** For simulations and tests, in which a state of a few kilobytes must still take several steps. */
    public static final CheckpointSettings TINY = new CheckpointSettings(
            /* writeBytesPerSecond= */ 1 << 20,
            /* startDelay= */ Duration.ZERO,
            /* maxDuration= */ Duration.ofMillis(200),
            /* loadTaskCount= */ 3,
            /* scrubBytesPerSecond= */ 256 << 10,
            /* scrubInterval= */ Duration.ofSeconds(1));

    /** The difference between the start delays of replicas with consecutive ids, as a fraction of maxDuration. */
    private static final int STAGGER_DIVISOR = 100;

    private static final int PEAK_COMMANDS_PER_SECOND = 250_000;
    private static final int MAX_SLOWDOWN = 4;

    /** Bounds the replay after a crash, and the memory of the open snapshot. */
    private static final int MAX_DURATION_FACTOR = 2;

    public CheckpointSettings {
        requirePositive("writeBytesPerSecond", writeBytesPerSecond);
        requirePositive("maxDuration", maxDuration.toNanos());
        requirePositive("loadTaskCount", loadTaskCount);
        requirePositive("scrubBytesPerSecond", scrubBytesPerSecond);
    }

    /** Returns these settings with a start delay by replica id, so that replicas do not start writing at once. */
    public CheckpointSettings staggerForReplica(int replicaId) {
        return new CheckpointSettings(
                writeBytesPerSecond,
                // Duration's own arithmetic initializes BigDecimal, which delays a start by 10 ms.
                Duration.ofNanos(maxDuration.toNanos() / STAGGER_DIVISOR * (replicaId - 1L)),
                maxDuration,
                loadTaskCount,
                scrubBytesPerSecond,
                scrubInterval);
    }

    /**
     * Returns the rate of the checkpoint at {@code point}, which follows that at {@code base}. Above the peak rate of
     * commands, checkpoints would follow each other without pause, and write more than the log. Slower ones omit markers,
     * and write each line less often. See journal/peak-throughput.md.
     */
    long computeWriteRate(LogPoint base, LogPoint point) {
        return (long) Math.ceil(writeBytesPerSecond / computeSlowdown(base, point));
    }

    /**
     * Returns the {@code maxDuration} of that checkpoint, in nanoseconds. Without an extension, a slower one would have no
     * time left to back off from a saturated disk.
     */
    long computeMaxDurationNanos(LogPoint base, LogPoint point) {
        return (long) (maxDuration.toNanos() * Math.min(MAX_DURATION_FACTOR, computeSlowdown(base, point)));
    }

    private static double computeSlowdown(LogPoint base, LogPoint point) {
        double seconds = Math.max(1, (point.logTime() - base.logTime()) / 1000.0);
        double loadFactor = (point.position() - base.position()) / seconds / PEAK_COMMANDS_PER_SECOND;
        return Math.clamp(loadFactor * loadFactor, 1, MAX_SLOWDOWN);
    }

    private static void requirePositive(String name, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException("%s=%d must be positive".formatted(name, value));
        }
    }
}
