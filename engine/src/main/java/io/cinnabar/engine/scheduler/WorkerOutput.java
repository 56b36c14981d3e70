package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.spill.ItemBuffer;
import io.cinnabar.engine.spill.SpillStore;
import io.cinnabar.protocol.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What one worker has produced for one batch. Others read it once the batch is complete. */
final class WorkerOutput {
    private static final long[] NO_NOTES = {};
    private static final int NOTE_WORDS = 3;
    private static final int INITIAL_NOTE_COUNT = 8;
    private static final int INITIAL_RELEASE_BYTES = 256;
    private static final int OPERATION_SHIFT = 40;

    /** Has {@code [i32 operation][i32 length][bytes]} for each result. */
    final ByteWriter results;

    private final int eventCapacity;

    /** Null until the first event. */
    @Nullable
    ItemBuffer events;

    /** Of details. They are no notes, since one operation can have millions. Null until the first. */
    @Nullable
    ItemBuffer releases;

    private long[] notes = NO_NOTES;
    private int noteCount;

    WorkerOutput(int resultCapacity, int eventCapacity) {
        results = new ByteWriter(resultCapacity);
        this.eventCapacity = eventCapacity;
    }

    ItemBuffer getEventBuffer(SpillStore store) {
        if (events == null) {
            events = new ItemBuffer(store, eventCapacity);
        }
        return events;
    }

    ItemBuffer getReleaseBuffer(SpillStore store) {
        if (releases == null) {
            releases = new ItemBuffer(store, INITIAL_RELEASE_BYTES);
        }
        return releases;
    }

    /** See {@link ItemBuffer#trimHeap}. */
    void trimHeap() {
        if (events != null) {
            events.trimHeap();
        }
        if (releases != null) {
            releases.trimHeap();
        }
    }

    /**
     * Notes details that a command stores or a read asks for. For a command, {@code argument} is their offset in the batch's
     * array, and above it their checksum. For a read, it is their offset in {@link #results}.
     */
    void addNote(int operation, long id, int length, long argument) {
        int base = noteCount++ * NOTE_WORDS;
        if (base == notes.length) {
            notes = Arrays.copyOf(notes, Math.max(INITIAL_NOTE_COUNT * NOTE_WORDS, 2 * base));
        }
        notes[base] = (long) operation << OPERATION_SHIFT | Integer.toUnsignedLong(length);

        notes[base + 1] = id;
        notes[base + 2] = argument;
    }

    int getNoteCount() {
        return noteCount;
    }

    long getNoteBytes() {
        return (long) notes.length * Long.BYTES;
    }

    int getOperation(int note) {
        return (int) (notes[note * NOTE_WORDS] >>> OPERATION_SHIFT);
    }

    int getLength(int note) {
        return (int) notes[note * NOTE_WORDS];
    }

    long getId(int note) {
        return notes[note * NOTE_WORDS + 1];
    }

    long getArgument(int note) {
        return notes[note * NOTE_WORDS + 2];
    }
}
