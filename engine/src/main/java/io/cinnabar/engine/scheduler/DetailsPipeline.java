package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.EngineExecutors;
import io.cinnabar.engine.details.DetailsStore;
import io.cinnabar.engine.partition.State;
import io.cinnabar.engine.scheduler.WorkerOutput.NoteKind;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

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

    /** The applied batches with notes that no task has taken yet, in log order. */
    private final ArrayDeque<Batch> queuedBatches = new ArrayDeque<>();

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

    /** Counts a completed entry in the backlog, and returns whether it has notes. */
    boolean addToBacklog(Batch batch) {
        long byteCount = getBacklogBytes(batch);
        backlogBytes += byteCount;
        return byteCount > 0;
    }

    /** Queues an entry of the backlog once all entries up to it are applied. {@link #advance} follows. */
    void queueEntry(Batch batch) {
        queuedBatches.add(batch);
    }

    /** Reports that all entries up to this point are applied, and queued if they have notes. */
    void advance(long index, long position) {
        appliedIndex = index;
        appliedPosition = position;
        if (isWriting) {
            return;
        }
        if (queuedBatches.isEmpty()) {
            markStored(index, position);
            return;
        }
        List<Batch> batches = takeBatches();
        LogPoint lastPoint = batches.getLast().point;
        long writtenIndex = queuedBatches.isEmpty() ? index : lastPoint.index();
        long writtenPosition = queuedBatches.isEmpty() ? position : lastPoint.position();
        isWriting = true;
        runInBackground(() -> {
            long byteCount = writeNotes(batches);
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
    private List<Batch> takeBatches() {
        List<Batch> batches = new ArrayList<>();
        for (long byteCount = 0; byteCount < maxTaskBytes && !queuedBatches.isEmpty(); ) {
            batches.add(queuedBatches.remove());
            byteCount += getBacklogBytes(batches.getLast());
        }
        return batches;
    }

    private void markStored(long index, long position) {
        storedIndex = index;
        storedPosition = position;
        while (!waitingReads.isEmpty() && waitingReads.element().lastId() <= position) {
            WaitingReads reads = waitingReads.remove();
            readDetails(reads.batch(), reads.callback());
        }
    }

    private long writeNotes(List<Batch> batches) {
        long byteCount = 0;
        for (Batch batch : batches) {
            byteCount += getBacklogBytes(batch);
            store.beginEntry(batch.point.index());
            batch.output.forEachNote((output, note) -> {
                long id = output.getId(note);
                long argument = output.getArgument(note);
                NoteKind kind = output.getKind(note);
                if (kind == NoteKind.STORE) {
                    int checksum = (int) (argument >>> Integer.SIZE);
                    store.append(id, batch.array, (int) argument, output.getLength(note), checksum);
                } else {
                    store.release(id, output.getLength(note), kind == NoteKind.RELEASE_LAST, argument);
                }
            });
        }
        return byteCount;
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

    private static long getBacklogBytes(Batch batch) {
        long noteBytes = batch.output.getNoteBytes();
        return noteBytes == 0 ? 0 : noteBytes + batch.getByteCount();
    }
}
