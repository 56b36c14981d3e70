package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.EngineRules;
import io.cinnabar.engine.event.EntryEvents;
import io.cinnabar.engine.event.EventStore;
import io.cinnabar.engine.partition.State;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayDeque;

/** Passes the events of applied entries to the {@link EventStore} in log order, and lets it answer reads. Confined to core. */
final class EventPipeline {
    /** A dispatched entry. */
    static final class PendingEntry {
        private final LogPoint point;
        private EntryEvents events;

        private PendingEntry(LogPoint point, EntryEvents events) {
            this.point = point;
            this.events = events;
        }
    }

    private final EventStore store;
    private final State state;
    private final ArrayDeque<PendingEntry> pendingEntries = new ArrayDeque<>();
    private long pendingBytes;

    /** Follows the last entry with a format version, so that the entries of earlier versions leave a single gap. */
    private boolean recordsEvents = true;

    EventPipeline(EventStore store, State state) {
        this.store = store;
        this.state = state;
    }

    /** Returns the memory of the events that wait for an earlier entry. */
    long getPendingBytes() {
        return pendingBytes;
    }

    EventStore getStore() {
        return store;
    }

    PendingEntry addBatch(Batch batch) {
        recordsEvents = EngineRules.forVersion(batch.formatVersion).recordsEvents();
        return addEntry(batch.point);
    }

    PendingEntry addEntry(LogPoint point) {
        PendingEntry entry = new PendingEntry(point, recordsEvents ? EntryEvents.NONE : EntryEvents.UNRECORDED);
        pendingEntries.add(entry);
        return entry;
    }

    void completeEntry(PendingEntry entry, Batch batch) {
        if (entry.events.isRecorded()) {
            entry.events = batch.output.collectEvents(batch.getCallers());
            pendingBytes += entry.events.getByteCount();
        }
    }

    void advance(long appliedIndex) {
        while (!pendingEntries.isEmpty() && pendingEntries.getFirst().point.index() <= appliedIndex) {
            PendingEntry entry = pendingEntries.removeFirst();
            pendingBytes -= entry.events.getByteCount();
            entry.events.detachFromEngine();
            store.appendEntry(entry.point, entry.events);
        }
    }

    /** Adds the result of a completed batch's read of events, if it has one, and then runs {@code callback}. */
    void fillRead(Batch batch, Runnable callback) {
        Batch.DeferredRead deferred = batch.getEventRead();
        if (deferred == null || batch.getBudget().isExhausted(0)) {
            callback.run();
            return;
        }
        store.readEvents(deferred.read(), batch.point, result -> {
            if (!state.isClosed()) {
                batch.output.addResult(deferred.index(), result);
                batch.getBudget().spend(result.length);
                callback.run();
            }
        });
    }
}
