package io.cinnabar.engine.scheduler;

import java.util.Arrays;
import java.util.function.LongConsumer;

/** For each segment, the last operation on each of its parts: the tails of the dependency chains. Confined to core. */
final class PartOwners {
    private static final long[] NONE = {0};
    private static final int LINE_WORDS = 8;

    /** By segment id: the number of pairs, then pairs of an operation reference and its parts. Masks are disjoint. */
    private long[][] ownersById = new long[0][];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long prefetchSum;

    void ensureCapacity(int capacity) {
        int oldCapacity = ownersById.length;
        if (oldCapacity < capacity) {
            ownersById = Arrays.copyOf(ownersById, capacity);
            Arrays.fill(ownersById, oldCapacity, capacity, NONE);
        }
    }

    /** Loads the owners of a batch's segments into the processor's cache, with overlapping misses. */
    void prefetch(Batch batch) {
        long loaded = 0;
        for (int access = 0; access < batch.getAccessCount(); access++) {
            long[] owners = ownersById[batch.getSegmentId(access)];
            loaded += owners[0] + owners[Math.min(owners.length - 1, LINE_WORDS)];
        }
        prefetchSum += loaded;
    }

    /** Makes the access's operation the owner of its parts, and reports each previous owner of those parts. */
    void acquire(Batch batch, int access, long completedSequence, LongConsumer predecessors) {
        int segmentId = batch.getSegmentId(access);
        long mask = batch.getMask(access);
        long[] owners = ownersById[segmentId];
        int end = batch.hasFlag(access, Batch.IDLE) ? 1 : 1 + 2 * (int) owners[0];
        int newEnd = 1;
        for (int index = 1; index < end; index += 2) {
            long owner = owners[index];
            long ownedMask = Batch.getSequence(owner) <= completedSequence ? 0 : owners[index + 1];
            if ((ownedMask & mask) != 0) {
                predecessors.accept(owner);
            }
            if ((ownedMask & ~mask) != 0) {
                owners[newEnd++] = owner;
                owners[newEnd++] = ownedMask & ~mask;
            }
        }
        if (newEnd == owners.length) {
            owners = Arrays.copyOf(owners, 2 * newEnd + 1);
            ownersById[segmentId] = owners;
        }
        owners[newEnd] = batch.toReference(batch.getOperation(access));
        owners[newEnd + 1] = mask;
        owners[0] = newEnd / 2 + 1L;
    }
}
