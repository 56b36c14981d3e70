package io.cinnabar.replica.maintenance;

import io.cinnabar.engine.deduplication.RetailerBudget;
import io.cinnabar.engine.partition.ImageSpace;
import io.cinnabar.engine.partition.MemoryUsage;
import io.cinnabar.engine.partition.Partition;
import java.util.List;
import java.util.Map;

/**
 * The size at which the state stops growing.
 *
 * @param stateBytes limits {@link MemoryUsage#getRequiredBytes}
 */
public record MemoryLimit(long stateBytes) {
    public static final MemoryLimit NONE = new MemoryLimit(Long.MAX_VALUE);

    /** What a used byte requires, as in {@link MemoryUsage#getRequiredBytes}. */
    private static final double USED_BYTE_COST = 1.5;

    /** A free byte has its line's stamp, and needs indexes again once it is reused. */
    private static final double FREE_BYTE_COST = 1.25;

    /** Used bytes can fill two thirds of the limit, so this part of it is left even if they are then all freed. */
    private static final int GUARANTEED_DIVISOR = 3;

    /** With their indexes and undo logs, the records of opaque ids then take a little over half of the limit. */
    private static final int OPAQUE_ID_DIVISOR = 4;

    /** All retailers' results share this fraction of the limit. */
    private static final int RETAILER_DIVISOR = 4;

    public MemoryLimit {
        if (stateBytes < 1) {
            throw new IllegalArgumentException("stateBytes=%d is not positive".formatted(stateBytes));
        }
    }

    /** Returns the used fraction, which is 1 at the limit. */
    public double computeUtilization(MemoryUsage usage) {
        return (double) usage.getRequiredBytes() / stateBytes;
    }

    /** Returns the used fraction of the budget for the records of opaque ids. */
    public double computeOpaqueIdUtilization(MemoryUsage usage) {
        return (double) usage.opaqueIdBytes() * OPAQUE_ID_DIVISOR / stateBytes;
    }

    RetailerBudget createRetailerBudget(Map<Long, Long> bytesByNameHash) {
        return new RetailerBudget(stateBytes / RETAILER_DIVISOR, bytesByNameHash);
    }

    /** Returns whether the free blocks exceed the margin of the limit. Below that they restrict no partition. */
    boolean hasManyFreeBlocks(MemoryUsage usage) {
        return usage.freeBytes() > stateBytes * PressureHysteresis.MARGIN;
    }

    /** Returns the length up to which an image may grow, whatever the free blocks of the others. */
    long getGuaranteedImageBytes() {
        return (long) (stateBytes / USED_BYTE_COST / GUARANTEED_DIVISOR / Partition.COUNT);
    }

    /**
     * Returns {@link #computeUtilization} plus the free blocks, and plus what the small images may still claim. That
     * claim counts only up to the free blocks, so that a state without any can use the whole limit in few partitions.
     */
    double computeFootprint(MemoryUsage usage, List<ImageSpace> images) {
        long claimBytes = images.stream()
                .mapToLong(image -> Math.max(0, getGuaranteedImageBytes() - image.length()))
                .sum();
        double addedBytes =
                FREE_BYTE_COST * usage.freeBytes() + Math.min((double) usage.freeBytes(), USED_BYTE_COST * claimBytes);
        return computeUtilization(usage) + addedBytes / stateBytes;
    }

    /** Returns the room for undo logs: what the state leaves of the limit, but at least the share that it reserves. */
    long computeMaxUndoBytes(MemoryUsage usage) {
        return Math.max(usage.getReservedUndoBytes(), stateBytes - (usage.allocatedBytes() - usage.undoBytes()));
    }
}
