package io.cinnabar.engine;

/** Whoever installs the pending partitions of an {@link Engine}. */
@FunctionalInterface
public interface PartitionSource {
    /**
     * Reports that a request waits for a partition, which should therefore come sooner. Is called on core, at most once
     * per partition with each value of {@code isRead}, and must not block.
     */
    void demand(int partitionNumber, boolean isRead);
}
