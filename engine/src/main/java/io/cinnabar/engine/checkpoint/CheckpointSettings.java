package io.cinnabar.engine.checkpoint;

import java.time.Duration;

/**
 * The pacing of checkpoints, loading and scrubbing.
 *
 * @param stepBytes the I/O of one background task
 * @param writeBytesPerSecond the rate of a checkpoint that is not urgent
 * @param startDelay the wait before a checkpoint that is not urgent
 * @param maxDuration a checkpoint is urgent while it would otherwise take longer
 * @param maxRetainedPercent a checkpoint is urgent while its snapshot's copies exceed this share of the state
 * @param copyBurstDuration the first part of a checkpoint, in which copies do not make it urgent, because the workers
 *     that make them need the processors
 * @param urgentWriteTaskCount the concurrent tasks of a checkpoint that is expedited or overdue; any other has one
 * @param headTaskCount the concurrent tasks that load heads
 * @param detailsTaskCount the concurrent tasks that load details in the background
 * @param scrubInterval the wait before each scrub of the stored checkpoint
 */
public record CheckpointSettings(
        int stepBytes,
        long writeBytesPerSecond,
        Duration startDelay,
        Duration maxDuration,
        int maxRetainedPercent,
        Duration copyBurstDuration,
        int urgentWriteTaskCount,
        int headTaskCount,
        int detailsTaskCount,
        long scrubBytesPerSecond,
        Duration scrubInterval) {
    public static final CheckpointSettings DEFAULT = new CheckpointSettings(
            /* stepBytes= */ 1 << 20,
            /* writeBytesPerSecond= */ 128 << 20,
            /* startDelay= */ Duration.ZERO,
            /* maxDuration= */ Duration.ofSeconds(30),
            /* maxRetainedPercent= */ 20,
            /* copyBurstDuration= */ Duration.ofMillis(1500),
            /* urgentWriteTaskCount= */ 2,
            /* headTaskCount= */ 8,
            /* detailsTaskCount= */ 4,
            /* scrubBytesPerSecond= */ 16 << 20,
            /* scrubInterval= */ Duration.ofMinutes(10));

    /** For simulations and tests, in which a state of a few kilobytes must still take several steps. */
    public static final CheckpointSettings TINY = new CheckpointSettings(
            /* stepBytes= */ 2048,
            /* writeBytesPerSecond= */ 1 << 20,
            /* startDelay= */ Duration.ZERO,
            /* maxDuration= */ Duration.ofMillis(200),
            /* maxRetainedPercent= */ 15,
            /* copyBurstDuration= */ Duration.ofMillis(10),
            /* urgentWriteTaskCount= */ 2,
            /* headTaskCount= */ 3,
            /* detailsTaskCount= */ 2,
            /* scrubBytesPerSecond= */ 256 << 10,
            /* scrubInterval= */ Duration.ofSeconds(1));

    /** The difference between the start delays of replicas with consecutive ids, as a fraction of maxDuration. */
    private static final int STAGGER_DIVISOR = 100;

    public CheckpointSettings {
        requirePositive("stepBytes", stepBytes);
        requirePositive("writeBytesPerSecond", writeBytesPerSecond);
        requirePositive("maxDuration", maxDuration.toNanos());
        requirePositive("urgentWriteTaskCount", urgentWriteTaskCount);
        requirePositive("headTaskCount", headTaskCount);
        requirePositive("detailsTaskCount", detailsTaskCount);
        requirePositive("scrubBytesPerSecond", scrubBytesPerSecond);
    }

    /** Returns these settings with a start delay by replica id, so that replicas do not start writing at once. */
    public CheckpointSettings staggerForReplica(int replicaId) {
        return new CheckpointSettings(
                stepBytes,
                writeBytesPerSecond,
                // Duration's own arithmetic initializes BigDecimal, which delays a start by 10 ms.
                Duration.ofNanos(maxDuration.toNanos() / STAGGER_DIVISOR * (replicaId - 1L)),
                maxDuration,
                maxRetainedPercent,
                copyBurstDuration,
                urgentWriteTaskCount,
                headTaskCount,
                detailsTaskCount,
                scrubBytesPerSecond,
                scrubInterval);
    }

    private static void requirePositive(String name, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException("%s=%d must be positive".formatted(name, value));
        }
    }
}
