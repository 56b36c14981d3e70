package io.cinnabar.engine.scheduler;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The incomplete batches, by sequence. Confined to core, except for {@link Index}. */
final class BatchWindow {
    /** Resolves references on any thread, for batches that are published and incomplete. */
    record Index(@Nullable Batch[] slots) {
        Batch getBatch(long reference) {
            return Objects.requireNonNull(slots[getSlot(Batch.getSequence(reference))]);
        }

        private int getSlot(long sequence) {
            return (int) sequence & (slots.length - 1);
        }
    }

    private final Index index;
    private long nextSequence = 1;
    private long completedSequence;
    private long entryBytes;
    private long readBytes;
    private long accessCount;

    BatchWindow(int maxBatchCount) {
        index = new Index(new Batch[maxBatchCount]);
    }

    Index getIndex() {
        return index;
    }

    long getNextSequence() {
        return nextSequence;
    }

    /** Returns the sequence up to which every batch is complete. */
    long getCompletedSequence() {
        return completedSequence;
    }

    /** Returns the number of batches from the oldest incomplete one on. */
    long getSpan() {
        return nextSequence - 1 - completedSequence;
    }

    long getEntryBytes() {
        return entryBytes;
    }

    long getReadBytes() {
        return readBytes;
    }

    long getAccessCount() {
        return accessCount;
    }

    /** Returns the batch, or null if it is complete. */
    @Nullable
    Batch findBatch(long sequence) {
        return sequence <= completedSequence ? null : index.slots()[index.getSlot(sequence)];
    }

    void add(Batch batch) {
        if (batch.sequence != nextSequence || getSpan() >= index.slots().length) {
            throw new IllegalStateException("sequence=%d does not fit after completedSequence=%d and nextSequence=%d"
                    .formatted(batch.sequence, completedSequence, nextSequence));
        }
        index.slots()[index.getSlot(nextSequence++)] = batch;
        account(batch, 1);
    }

    void remove(Batch batch) {
        index.slots()[index.getSlot(batch.sequence)] = null;
        account(batch, -1);
        while (getSpan() > 0 && findBatch(completedSequence + 1) == null) {
            completedSequence++;
        }
    }

    private void account(Batch batch, int sign) {
        accessCount += (long) sign * batch.getAccessCount();
        if (batch.kind == Batch.Kind.READS) {
            readBytes += sign * batch.byteCount;
        } else {
            entryBytes += sign * batch.byteCount;
        }
    }
}
