package io.cinnabar.engine.scheduler;

import java.util.Arrays;
import java.util.function.LongConsumer;

/** For each segment, the last operation on each of its parts: the tails of the dependency chains. Confined to core. */
final class PartOwners {
    private static final long[] NONE = {0};

    /** By segment id: the number of pairs, then pairs of an operation reference and its parts. Masks are disjoint. */
    private long[][] ownersById = new long[0][];

    void ensureCapacity(int capacity) {
        int oldCapacity = ownersById.length;
        if (oldCapacity < capacity) {
            ownersById = Arrays.copyOf(ownersById, capacity);
            Arrays.fill(ownersById, oldCapacity, capacity, NONE);
        }
    }

    /** Makes {@code reference} the owner of {@code mask}, and reports each previous owner of those parts. */
    void acquire(int segmentId, long mask, long reference, long completedSequence, LongConsumer predecessors) {
        long[] owners = ownersById[segmentId];
        int end = 1 + 2 * (int) owners[0];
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
        owners[newEnd] = reference;
        owners[newEnd + 1] = mask;
        owners[0] = newEnd / 2 + 1L;
    }
}
