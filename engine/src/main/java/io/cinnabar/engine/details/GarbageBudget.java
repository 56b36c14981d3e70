package io.cinnabar.engine.details;

/**
 * The disk space for garbage in the details files.
 *
 * @param spareBytes by how much the garbage may grow; if negative, by how much it must shrink
 * @param headroomBytes how far {@code spareBytes} can fall below zero until the disk is full
 * @param usefulBytes the garbage that saves enough copying at the present load to be worth its space
 * @param keptLogBytes the newest adopted log files, which the log retains anyway; 0 if none are being adopted
 * @param expectedBytes the details that will be stored before a later collection can free any
 */
public record GarbageBudget(
        long spareBytes, long headroomBytes, long usefulBytes, long keptLogBytes, long expectedBytes) {
    public static final GarbageBudget UNLIMITED = withoutUrgency(Long.MAX_VALUE);

    private static final int NORMAL_AMPLIFICATION = 4;
    private static final int FULL_DISK_AMPLIFICATION = 64;

    public GarbageBudget(long spareBytes, long headroomBytes) {
        this(spareBytes, headroomBytes, Long.MAX_VALUE, 0, 0);
    }

    /** Returns a budget whose collections copy no more for each byte freed than those of a large disk. */
    public static GarbageBudget withoutUrgency(long spareBytes) {
        return new GarbageBudget(spareBytes, Long.MAX_VALUE);
    }

    public GarbageBudget subtractBytes(long byteCount) {
        return new GarbageBudget(spareBytes - byteCount, headroomBytes, usefulBytes, keptLogBytes, expectedBytes);
    }

    public GarbageBudget withUsefulBytes(long byteCount) {
        return new GarbageBudget(
                spareBytes, headroomBytes, byteCount, Math.min(keptLogBytes, byteCount), expectedBytes);
    }

    public GarbageBudget withKeptLogBytes(long byteCount) {
        return new GarbageBudget(spareBytes, headroomBytes, usefulBytes, byteCount, expectedBytes);
    }

    public GarbageBudget withExpectedBytes(long byteCount) {
        return new GarbageBudget(spareBytes, headroomBytes, usefulBytes, keptLogBytes, byteCount);
    }

    /**
     * Returns the most bytes that are worth copying for each byte freed. Once half of the headroom is gone, that doubles
     * whenever the rest halves, since scattered cancellations must be able to free a full disk.
     */
    double computeMaxAmplification() {
        double remainingBytes = Math.max(1, (double) headroomBytes + spareBytes);
        return Math.clamp(
                NORMAL_AMPLIFICATION * (headroomBytes / 2.0) / remainingBytes,
                NORMAL_AMPLIFICATION,
                FULL_DISK_AMPLIFICATION);
    }
}
