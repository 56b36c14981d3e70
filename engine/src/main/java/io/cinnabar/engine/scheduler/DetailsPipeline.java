package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.EngineExecutors;
import io.cinnabar.engine.details.DetailsStore;
import io.cinnabar.engine.partition.State;
import io.cinnabar.engine.spill.OrderedItems;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries out, in background tasks, what workers have noted about details, so that no worker waits for the store.
 * Confined to core.
 */
final class DetailsPipeline {
    /** Keeps the store from dropping the details that the state at a point refers to. */
    final class Pin {
        private final LogPoint point;

        private Pin(LogPoint point) {
            this.point = point;
        }

        /** Takes effect at the next {@link DetailsPipeline#updateRetention}. */
        void release() {
            pins.remove(this);
        }
    }

    /** What a completed entry has stored and released. */
    record EntryNotes(Batch batch, @Nullable OrderedItems releases, long byteCount) {}

    private record WaitingReads(long lastId, Batch batch, Runnable callback) {}

    private final DetailsStore store;
    private final State state;
    private final EngineExecutors executors;
    private final Runnable progressListener;
    private final MissingDetailsQueue missingDetails;
    private final long maxTaskBytes;

    /** In log order. A snapshot's pin may outlast millions of later ones, so each is removed when it is released. */
    private final SequencedSet<Pin> pins = new LinkedHashSet<>();

    private final PriorityQueue<WaitingReads> waitingReads =
            new PriorityQueue<>(Comparator.comparingLong(WaitingReads::lastId));

    /** The applied entries with notes that no task has taken yet, in log order. */
    private final ArrayDeque<EntryNotes> queuedEntries = new ArrayDeque<>();

    private boolean isWriting;
    private long backlogBytes;
    private long retainedPosition = -1;

    // The last applied batch, and the last whose notes the store has.
    private long appliedIndex;
    private long appliedPosition;
    private long storedIndex;
    private long storedPosition;

    DetailsPipeline(
            DetailsStore store,
            State state,
            EngineExecutors executors,
            long position,
            long maxMissingBytes,
            long maxTaskBytes,
            Runnable progressListener) {
        missingDetails = new MissingDetailsQueue(maxMissingBytes);
        this.maxTaskBytes = maxTaskBytes;
        this.store = store;
        this.state = state;
        this.executors = executors;
        this.progressListener = progressListener;
        appliedPosition = position;
        storedPosition = position;
    }

    /** Returns the memory of the completed entries whose notes the store lacks. */
    long getBacklogBytes() {
        return backlogBytes;
    }

    /** Returns whether the store has the notes of the entries up to {@code index}, all of which are applied. */
    boolean hasStored(long index) {
        return !isWriting || index <= storedIndex;
    }

    /** Encodes the content of a release, whose key is the id. */
    static void writeRelease(ByteWriter target, int garbageBytes, boolean isLastReference, long position) {
        target.writeInt(garbageBytes).writeBoolean(isLastReference).writeLong(position);
    }

    /** Counts a completed entry in the backlog, and returns its notes, or null if it has none. */
    @Nullable
    EntryNotes addToBacklog(Batch batch) {
        OrderedItems releases = batch.output.collectReleases();
        long noteBytes = batch.output.getNoteBytes() + (releases == null ? 0 : releases.getByteCount());
        if (noteBytes == 0) {
            return null;
        }
        EntryNotes notes = new EntryNotes(batch, releases, noteBytes + batch.getByteCount());
        backlogBytes += notes.byteCount();
        return notes;
    }

    /** Queues an entry of the backlog once all entries up to it are applied. {@link #advance} follows. */
    void queueEntry(EntryNotes notes) {
        queuedEntries.add(notes);
    }

    /** Reports that all entries up to this point are applied, and queued if they have notes. */
    void advance(long index, long position) {
        appliedIndex = index;
        appliedPosition = position;
        if (isWriting) {
            return;
        }
        if (queuedEntries.isEmpty()) {
            markStored(index, position);
            return;
        }
        List<EntryNotes> entries = takeEntries();
        LogPoint lastPoint = entries.getLast().batch().point;
        long writtenIndex = queuedEntries.isEmpty() ? index : lastPoint.index();
        long writtenPosition = queuedEntries.isEmpty() ? position : lastPoint.position();
        isWriting = true;
        runInBackground(() -> {
            long byteCount = writeNotes(entries);
            runOnCore(() -> {
                isWriting = false;
                backlogBytes -= byteCount;
                markStored(writtenIndex, writtenPosition);
                advance(appliedIndex, appliedPosition);
                progressListener.run();
            });
        });
    }

    /** Copies the details that completed reads have asked for into their results, and then runs {@code callback}. */
    void fillReads(Batch batch, Runnable callback) {
        long lastId = batch.output.getLastNotedId();
        if (lastId == 0) {
            callback.run();
        } else if (lastId <= storedPosition) {
            readDetails(batch, callback);
        } else {
            waitingReads.add(new WaitingReads(lastId, batch, callback));
        }
    }

    /** {@code point} must not be below that of an earlier call, nor of an earlier {@link #updateRetention}. */
    Pin pin(LogPoint point) {
        Pin pin = new Pin(point);
        pins.add(pin);
        return pin;
    }

    void updateRetention(long dispatchedPosition) {
        LogPoint oldestPoint = pins.isEmpty() ? null : pins.getFirst().point;
        store.setOldestOpenIndex(oldestPoint == null ? Long.MAX_VALUE : oldestPoint.index());
        long position = oldestPoint == null ? dispatchedPosition : oldestPoint.position();
        if (position > retainedPosition) {
            retainedPosition = position;
            store.setRetainedPosition(position);
        }
    }

    /** A task's entries leave the backlog only at its end, and on a slow disk no entry is dispatched until then. */
    private List<EntryNotes> takeEntries() {
        List<EntryNotes> entries = new ArrayList<>();
        for (long byteCount = 0; byteCount < maxTaskBytes && !queuedEntries.isEmpty(); ) {
            entries.add(queuedEntries.remove());
            byteCount += entries.getLast().byteCount();
        }
        return entries;
    }

    private void markStored(long index, long position) {
        storedIndex = index;
        storedPosition = position;
        while (!waitingReads.isEmpty() && waitingReads.element().lastId() <= position) {
            WaitingReads reads = waitingReads.remove();
            readDetails(reads.batch(), reads.callback());
        }
    }

    private long writeNotes(List<EntryNotes> entries) {
        long byteCount = 0;
        for (EntryNotes entry : entries) {
            Batch batch = entry.batch();
            byteCount += entry.byteCount();
            store.beginEntry(batch.point.index());
            batch.output.forEachNote((output, note) -> {
                long argument = output.getArgument(note);
                int checksum = (int) (argument >>> Integer.SIZE);
                store.append(output.getId(note), batch.array, (int) argument, output.getLength(note), checksum);
            });
            if (entry.releases() != null) {
                releaseDetails(entry.releases());
            }
        }
        return byteCount;
    }

    private void releaseDetails(OrderedItems releases) {
        try (releases) {
            ByteReader fields = new ByteReader(releases.getArray());
            while (releases.hasNext()) {
                releases.advance();
                fields.wrap(releases.getArray(), releases.getOffset(), releases.getLength());
                store.release(releases.getKey(), fields.readInt(), fields.readBoolean(), fields.readLong());
            }
        }
    }

    private void readDetails(Batch batch, Runnable callback) {
        runInBackground(() -> {
            if (batch.output.hasNotedId(store::isMissing)) {
                runOnCore(() -> missingDetails.add(
                        batch, completion -> runInBackground(() -> copyDetails(batch, completion)), callback));
            } else {
                copyDetails(batch, callback);
            }
        });
    }

    /** Blocks, so it runs in a background task. */
    private void copyDetails(Batch batch, Runnable callback) {
        List<CompletableFuture<?>> copies = new ArrayList<>();
        batch.output.forEachNote((output, note) -> {
            int offset = (int) output.getArgument(note);
            copies.add(store.read(output.getId(note), output.results.getArray(), offset, output.getLength(note))
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            batch.output.skip(output.getOperation(note));
                        }
                    }));
        });
        var _ = CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> runOnCore(() -> {
                    callback.run();
                    progressListener.run();
                }));
    }

    private void runInBackground(Runnable task) {
        executors.background().execute(() -> {
            try {
                if (!state.isClosed()) {
                    task.run();
                }
            } catch (RuntimeException e) {
                // The store may be closed right after the engine, whose outcome no longer matters.
                if (!state.isClosed()) {
                    throw e;
                }
            }
        });
    }

    private void runOnCore(Runnable task) {
        executors.core().execute(() -> {
            if (!state.isClosed()) {
                task.run();
            }
        });
    }
}
