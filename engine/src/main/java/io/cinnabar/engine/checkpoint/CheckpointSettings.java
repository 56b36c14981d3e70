package io.cinnabar.engine.checkpoint;

import java.time.Duration;

/**
 * The pacing of checkpoints, garbage collection, loading and scrubbing.
 *
 * @param writeBytesPerSecond the rate of a checkpoint that is not urgent, and of a purge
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

    private static void requirePositive(String name, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException("%s=%d must be positive".formatted(name, value));
        }
    }
}
