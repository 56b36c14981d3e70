package io.cinnabar.engine.scheduler;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Gives each incomplete batch a slot, by which references name it. Confined to core, except {@link #getBatch}. */
final class BatchTable {
    private static final int INITIAL_CAPACITY = 16;

    private final IntArrayList freeSlots = new IntArrayList();

    /** Slot 0 stays empty, so that no reference is 0. */
    private volatile @Nullable Batch[] slots = new Batch[INITIAL_CAPACITY];

    private int slotCount = 1;

    void add(Batch batch, long sequence) {
        batch.slot = freeSlots.isEmpty() ? slotCount++ : freeSlots.popInt();
        batch.sequence = sequence;
        @Nullable Batch[] current = slots;
        if (batch.slot == current.length) {
            current = Arrays.copyOf(current, 2 * current.length);
            slots = current;
        }
        current[batch.slot] = batch;
    }

    void remove(Batch batch) {
        slots[batch.slot] = null;
        freeSlots.addInt(batch.slot);
    }

    /** Resolves a reference to an operation that is published and incomplete. */
    Batch getBatch(long reference) {
        return Objects.requireNonNull(slots[Batch.getSlot(reference)]);
    }

    /** Returns the batch of a reference that had {@code sequence}, or null if that batch is complete. */
    @Nullable
    Batch findBatch(long reference, long sequence) {
        Batch batch = slots[Batch.getSlot(reference)];
        return batch != null && batch.sequence == sequence ? batch : null;
    }
}
