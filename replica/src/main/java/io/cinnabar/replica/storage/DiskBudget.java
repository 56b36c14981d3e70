package io.cinnabar.replica.storage;

import io.cinnabar.engine.details.GarbageBudget;

/**
 * Divides the disk among the two things that a replica stores only to save work: the log before its checkpoint, and
 * garbage in the details files. On a small disk it gives up first most of that log, then the garbage, and then the rest
 * of the log. See docs/checkpoints.md and this package's documentation.
 *
 * @param bufferedBytes the details that the next checkpoint has yet to write
 * @param minFreeBytes see {@code MaintenanceSettings}
 * @param intervalBytes see {@code MarkerScheduler.getIntervalBytes}
 * @param rateBytes see {@code MarkerScheduler.getRateBytes}
 */
public record DiskBudget(
        long freeBytes,
        long logBytes,
        long imageBytes,
        long bufferedBytes,
        long minFreeBytes,
        long intervalBytes,
        long rateBytes) {
    /** The log, details and lines of the interval that is running, and of the one whose garbage is being collected. */
    private static final int HEADROOM_INTERVAL_COUNT = 4;

    /** At a high rate, checkpoints outlast their interval, and admission slows commands this long before the disk is full. */
    private static final int HEADROOM_RATE_FACTOR = 4;

    /** This much log lets a peer replay a short outage. */
    private static final int KEPT_INTERVAL_COUNT = 2;

    /** However full the disk is, the log may have this fraction of {@link #minFreeBytes}. */
    private static final int MIN_LOG_DIVISOR = 8;

    /** Keeps the sums from overflowing on a disk without a limit. */
    private static final long MAX_BYTES = 1L << 58;

    public DiskBudget {
        freeBytes = Math.min(freeBytes, MAX_BYTES);
        intervalBytes = Math.min(intervalBytes, MAX_BYTES);
    }

    /** Returns whether commands that add to the state must be refused, because a checkpoint of all images might not fit. */
    public boolean isFull() {
        return getUsableBytes() < 0;
    }

    /** Returns whether half of the headroom is gone, so that work which frees space must no longer wait. */
    public boolean isShort() {
        return getUsableBytes() < getHeadroomBytes() / 2;
    }

    /** Returns whether the disk would be short even without the log and {@code checkpointBytes}. */
    public boolean isShortWithout(long checkpointBytes) {
        return getUsableBytes() + logBytes + checkpointBytes < getHeadroomBytes() / 2;
    }

    /** Returns the bytes that must be freed until the disk is not short. */
    long getShortageBytes() {
        return Math.max(0, getHeadroomBytes() / 2 - getUsableBytes());
    }

    public GarbageBudget getGarbageBudget() {
        return new GarbageBudget(
                getSpareBytes() + Math.max(0, logBytes - KEPT_INTERVAL_COUNT * intervalBytes), getHeadroomBytes());
    }

    /** Is {@link #getGarbageBudget} while no log can be discarded, as during a transfer. */
    public GarbageBudget getTransferBudget() {
        return new GarbageBudget(getSpareBytes(), getHeadroomBytes());
    }

    /** Returns by how much the log between two checkpoints may exceed {@link #intervalBytes}, in space that garbage has left. */
    public long getSpareIntervalBytes() {
        return Math.max(0, getGarbageBudget().spareBytes()) / HEADROOM_INTERVAL_COUNT;
    }

    /** Returns the size above which the log drops entries that are before the checkpoint. */
    public long getLogLimitBytes() {
        long keptBytes = Math.min(
                KEPT_INTERVAL_COUNT * intervalBytes,
                logBytes + getUsableBytes() - (HEADROOM_INTERVAL_COUNT - 1) * intervalBytes);
        return Math.max(0, Math.max(keptBytes, logBytes + getSpareBytes()));
    }

    /** Returns the log that may follow a gap. It is never 0, since each skip delays the closing of the gap. */
    public long getMaxBytesAfterGap(boolean isTransferRefused) {
        return isFull() || isTransferRefused ? minFreeBytes / 2 : Long.MAX_VALUE;
    }

    /**
     * Returns whether a checkpoint may use the space reserved for the log, because it fits and frees more than it writes.
     * Details that borrowed for a checkpoint that then fails would keep the room that a compaction needs.
     *
     * @param newLogBytes the log after the stored checkpoint
     */
    public boolean canCheckpointUseReserve(long newLogBytes) {
        return imageBytes < Math.min(newLogBytes, (freeBytes - bufferedBytes) / 2);
    }

    /** Returns the size beyond which the log must not grow, so that the checkpoint that frees it still fits. */
    public long getMaxLogBytes() {
        long minBytes = Math.min(minFreeBytes / MIN_LOG_DIVISOR, (logBytes + freeBytes) / 2);
        return Math.max(minBytes, logBytes + getUsableBytes() + getLogMarginBytes());
    }

    /** Returns how far the log may take {@link #getUsableBytes} below zero, for the commands that other replicas admit. */
    public long getLogMarginBytes() {
        return minFreeBytes / 2;
    }

    /**
     * Returns whether the disk may be full before the next marker asks for a checkpoint.
     *
     * @param newLogBytes the log after the stored checkpoint
     */
    public boolean needsCheckpoint(long newLogBytes) {
        return isShort() && getUsableBytes() < HEADROOM_INTERVAL_COUNT * newLogBytes;
    }

    /** Returns the free space beyond what commands need. It is negative on a full disk. */
    public long getUsableBytes() {
        return freeBytes - minFreeBytes - imageBytes;
    }

    private long getHeadroomBytes() {
        return HEADROOM_INTERVAL_COUNT * intervalBytes + HEADROOM_RATE_FACTOR * rateBytes;
    }

    private long getSpareBytes() {
        return getUsableBytes() - getHeadroomBytes();
    }
}
