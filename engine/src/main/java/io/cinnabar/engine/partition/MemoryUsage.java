package io.cinnabar.engine.partition;

/**
 * Byte counts of a state.
 *
 * @param mutableBytes the images without their free blocks
 * @param detailsBytes an estimate of the live details, which need not be in memory
 * @param indexBytes the indexes that have been built
 * @param undoBytes the overwritten lines that snapshots retain
 * @param allocatedBytes the native memory of images, indexes and undo logs
 * @param freeBytes the free blocks of the images, which take memory, disk space and time in a transfer as well
 * @param opaqueIdBytes the part of {@code mutableBytes} that remembers ids without an expiry, as of each partition's last sweep
 */
public record MemoryUsage(
        long mutableBytes,
        long detailsBytes,
        long indexBytes,
        long undoBytes,
        long allocatedBytes,
        long freeBytes,
        long opaqueIdBytes) {
    /** The stamps and dirty bits of an image's lines, with their spare capacity, take up to this fraction of it. */
    private static final int STAMP_DIVISOR = 12;

    /** Returns the sum of the images' lengths, which a checkpoint or a transfer copies. */
    public long getImageBytes() {
        return mutableBytes + freeBytes;
    }

    public long getStateBytes() {
        return mutableBytes + detailsBytes;
    }

    /** Returns the native memory that the state needs once its indexes are built and a snapshot is open. */
    public long getRequiredBytes() {
        return mutableBytes + mutableBytes / 4 + Math.max(indexBytes, mutableBytes / 4);
    }

    /** Returns the part of {@link #getRequiredBytes} that is for undo logs: a quarter of the images, less the stamps for which the indexes leave no room. */
    public long getReservedUndoBytes() {
        long unusedBytes = getRequiredBytes() - mutableBytes - indexBytes - mutableBytes / STAMP_DIVISOR;
        return Math.min(mutableBytes / 4, unusedBytes);
    }
}
