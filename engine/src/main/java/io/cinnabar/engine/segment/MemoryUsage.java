package io.cinnabar.engine.segment;

/**
 * Byte counts of the installed segments.
 *
 * @param mutableBytes the lengths of all parts
 * @param detailsBytes the lengths of all details, resident or not
 * @param nonResidentBytes the details prefixes that a {@link DetailsLoader} may still be asked for
 * @param allocatedBytes native memory, including spare capacity and what snapshots retain
 * @param copiedBytes the copies of heads that snapshots retain
 */
public record MemoryUsage(
        long mutableBytes, long detailsBytes, long nonResidentBytes, long allocatedBytes, long copiedBytes) {
    public long getStateBytes() {
        return mutableBytes + detailsBytes;
    }

    /** Returns the native memory of the state once it is fully loaded and a snapshot has copied every head. */
    public long getRequiredBytes() {
        return allocatedBytes + nonResidentBytes + mutableBytes - copiedBytes;
    }
}
