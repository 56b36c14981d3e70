package io.cinnabar.engine.scheduler;

import io.cinnabar.protocol.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What one worker has produced for one batch. Others read it once the batch is complete. */
final class WorkerOutput {
    /** What an operation did with details. */
    enum NoteKind {
        /** The argument is the offset in the batch's array, and above it the checksum. */
        STORE,
        /** The length is the garbage, and the argument the position. */
        RELEASE,
        RELEASE_LAST,
        /** The argument is the offset in {@link WorkerOutput#results}. */
        READ
    }

    private static final NoteKind[] NOTE_KINDS = NoteKind.values();
    private static final long[] NO_NOTES = {};
    private static final int NOTE_WORDS = 3;
    private static final int INITIAL_NOTE_COUNT = 8;
    private static final int OPERATION_SHIFT = 40;

    /** Has {@code [i32 operation][i32 length][bytes]} for each result. */
    final ByteWriter results;

    private final int eventCapacity;

    /** Null until the first event. */
    @Nullable
    ByteWriter events;

    private long[] notes = NO_NOTES;
    private int noteCount;

    WorkerOutput(int resultCapacity, int eventCapacity) {
        results = new ByteWriter(resultCapacity);
        this.eventCapacity = eventCapacity;
    }

    ByteWriter getEventBuffer() {
        if (events == null) {
            events = new ByteWriter(eventCapacity);
        }
        return events;
    }

    void addNote(NoteKind kind, int operation, long id, int length, long argument) {
        int base = noteCount++ * NOTE_WORDS;
        if (base == notes.length) {
            notes = Arrays.copyOf(notes, Math.max(INITIAL_NOTE_COUNT * NOTE_WORDS, 2 * base));
        }
        notes[base] = (long) operation << OPERATION_SHIFT
                | (long) kind.ordinal() << Integer.SIZE
                | Integer.toUnsignedLong(length);
        notes[base + 1] = id;
        notes[base + 2] = argument;
    }

    int getNoteCount() {
        return noteCount;
    }

    long getNoteBytes() {
        return (long) notes.length * Long.BYTES;
    }

    NoteKind getKind(int note) {
        return NOTE_KINDS[(byte) (notes[note * NOTE_WORDS] >>> Integer.SIZE)];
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
