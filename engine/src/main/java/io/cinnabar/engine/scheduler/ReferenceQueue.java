package io.cinnabar.engine.scheduler;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Carries access references from the dispatcher to one worker, published a batch at a time. It grows in chunks, and
 * the window bounds it. The queue libraries hold objects, which would cost an allocation per request.
 */
final class ReferenceQueue {
    private static final int CHUNK_LENGTH = 256;
    private static final int ADDED_COUNT = 0;
    private static final int PUBLISHED_COUNT = 1;
    private static final int TAKEN_COUNT = 2;

    private final PaddedCounters counts = new PaddedCounters(3);
    private Chunk producerChunk = new Chunk();
    private Chunk consumerChunk = producerChunk;

    /** Called by the producer. */
    void add(long reference) {
        long addedCount = counts.getPlain(ADDED_COUNT);
        int index = (int) addedCount & (CHUNK_LENGTH - 1);
        producerChunk.references[index] = reference;
        if (index == CHUNK_LENGTH - 1) {
            Chunk next = new Chunk();
            producerChunk.next = next;
            producerChunk = next;
        }
        counts.setPlain(ADDED_COUNT, addedCount + 1);
    }

    /** Makes the added references visible, with release ordering. Called by the producer. */
    void publish() {
        counts.setRelease(PUBLISHED_COUNT, counts.getPlain(ADDED_COUNT));
    }

    /** Called by the producer. */
    int getBacklog() {
        return (int) (counts.getPlain(ADDED_COUNT) - counts.getVolatile(TAKEN_COUNT));
    }

    /** Called by the consumer. */
    boolean isEmpty() {
        return counts.getVolatile(PUBLISHED_COUNT) == counts.getPlain(TAKEN_COUNT);
    }

    /** Moves the oldest references to the start of {@code target}, and returns how many. Called by the consumer. */
    int drainTo(long[] target) {
        long takenCount = counts.getPlain(TAKEN_COUNT);
        int count = (int) Math.min(target.length, counts.getVolatile(PUBLISHED_COUNT) - takenCount);
        for (int targetIndex = 0; targetIndex < count; targetIndex++) {
            int index = (int) (takenCount + targetIndex) & (CHUNK_LENGTH - 1);
            target[targetIndex] = consumerChunk.references[index];
            if (index == CHUNK_LENGTH - 1) {
                Chunk consumed = consumerChunk;
                consumerChunk = Objects.requireNonNull(consumed.next);
                // Otherwise one promoted chunk would keep all its successors alive through young collections.
                consumed.next = null;
            }
        }
        if (count > 0) {
            counts.setRelease(TAKEN_COUNT, takenCount + count);
        }
        return count;
    }

    private static final class Chunk {
        final long[] references = new long[CHUNK_LENGTH];

        @Nullable
        Chunk next;
    }
}
