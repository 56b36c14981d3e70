package io.cinnabar.server.replica;

import io.cinnabar.engine.partition.MemoryUsage;

/**
 * The size at which the state stops growing.
 *
 * @param stateBytes limits {@link MemoryUsage#getRequiredBytes}
 */
public record MemoryLimit(long stateBytes) {
    public static final MemoryLimit NONE = new MemoryLimit(Long.MAX_VALUE);

    public MemoryLimit {
        if (stateBytes < 1) {
            throw new IllegalArgumentException("stateBytes=%d is not positive".formatted(stateBytes));
        }
    }

    /** Returns the used fraction, which is 1 at the limit. */
    public double computeUtilization(MemoryUsage usage) {
        return (double) usage.getRequiredBytes() / stateBytes;
    }

    /** Returns the room for undo logs: what the state leaves of the limit, but at least the share that it reserves. */
    long computeMaxUndoBytes(MemoryUsage usage) {
        return Math.max(usage.getReservedUndoBytes(), stateBytes - (usage.allocatedBytes() - usage.undoBytes()));
    }
}
