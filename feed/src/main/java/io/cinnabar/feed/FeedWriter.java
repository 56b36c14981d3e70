package io.cinnabar.feed;

import io.cinnabar.engine.event.EntryEvents;
import io.cinnabar.feed.EntryEncoder.AppliedEntry;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Queues the events of applied entries, and decides when background tasks write and sync them. A sync runs beside the
 * writes, so that it adds nothing to a consumer's lag. Each block is synced, since the log's syncs queue behind whatever
 * one sync flushes; see journal/peak-throughput.md. Confined to core.
 */
final class FeedWriter {
    /** While nothing waits for them, events are written this often. */
    private static final long WRITE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long FULL_DISK_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final FeedContext context;
    private final EntryEncoder encoder;
    private final Runnable writeListener;
    private Runnable progressListener = () -> {};
    private List<AppliedEntry> queuedEntries = new ArrayList<>();
    private List<Runnable> syncCallbacks = new ArrayList<>();
    private EventCursor appendedCursor = EventCursor.ORIGIN;
    private long queuedBytes;
    private long writingBytes;

    /** The events that a full disk has refused, and that the next write repeats. */
    private long refusedBytes;

    private long unsyncedBytes;
    private long writeNanos;
    private boolean isLoaded;
    private boolean isWriting;
    private boolean isSyncing;
    private boolean isDiverged;
    private boolean isDiscardDue;

    /** Counts the engines, since a task may outlast one. */
    private int generation;

    private int divergedGeneration = -1;

    // Log indexes of the current engine: up to which a reader or a snapshot waits, and the events are durable.
    private long demandedIndex;
    private long demandedDurableIndex;
    private long durableIndex;

    /** Runs {@code writeListener} whenever {@link FeedContext#writtenCursor} may have advanced. */
    FeedWriter(FeedContext context, Runnable writeListener) {
        this.context = context;
        this.writeListener = writeListener;
        encoder = new EntryEncoder(context);
    }

    /** Opens the files in the background. Nothing is written or read before that ends. */
    void startLoading() {
        long checkpointIndex = context.replica.getCheckpointIndex();
        context.runInBackground(
                () -> {
                    context.files.load(checkpointIndex);
                    if (CheckpointStore.isDiverged(context.environment.fileSystem())) {
                        encoder.discardEvents();
                    }
                    return context.environment.fileSystem().listFiles();
                },
                fileNames -> {
                    context.start.load(fileNames);
                    if (fileNames.contains(LossMarker.FILE_NAME)) {
                        context.lossMarker.onFileFound();
                    }
                    isLoaded = true;
                    startTasks();
                });
    }

    /** Returns whether the files may be read. */
    boolean isReadable() {
        return isLoaded && !isDiverged;
    }

    boolean isDiskFull() {
        return refusedBytes > 0;
    }

    boolean hasCapacity() {
        return queuedBytes + writingBytes + refusedBytes < context.settings.maxQueuedBytes();
    }

    void startAt(EventCursor cursor, Runnable newProgressListener) {
        progressListener = newProgressListener;
        generation++;
        appendedCursor = cursor;
        context.start.discardIfContradicted(cursor);
        context.writtenCursor = null;
        demandedIndex = cursor.index();
        demandedDurableIndex = cursor.index();
        durableIndex = cursor.index();
        startTasks();
    }

    void appendEntry(long logTime, EntryEvents events) {
        AppliedEntry entry = new AppliedEntry(appendedCursor, logTime, events);
        appendedCursor = entry.getEnd();
        context.start.discardIfContradicted(appendedCursor);
        if (!events.isRecorded()) {
            context.start.advanceTo(appendedCursor);
        }
        if (generation == divergedGeneration) {
            events.close();
        } else {
            queuedEntries.add(entry);
            queuedBytes += entry.getByteCount();
            startTasks();
        }
    }

    /** Deletes all events, and ignores those of the current engine, whose state has diverged. */
    void discardEvents() {
        divergedGeneration = generation;
        isDiverged = true;
        isDiscardDue = true;
        queuedEntries.forEach(entry -> entry.events().close());
        queuedEntries.clear();
        queuedBytes = 0;
        context.writtenCursor = null;
        startTasks();
    }

    /** Writes the entries up to {@code index} as soon as they are appended. */
    void requestWrite(long index) {
        demandedIndex = Math.max(demandedIndex, index);
        startTasks();
    }

    /** Returns whether the events up to {@code index} are synced. A full disk delays that, as it does a checkpoint. */
    boolean requestDurability(long index) {
        demandedDurableIndex = Math.max(demandedDurableIndex, index);
        requestWrite(index);
        return index <= durableIndex || generation == divergedGeneration;
    }

    /** Returns whether the events that the current engine has emitted up to {@code index} are synced. */
    boolean isDurable(long index) {
        return context.writtenCursor != null && index <= durableIndex;
    }

    /** Syncs all files soon, such as those that were fetched, and then runs {@code callback}. */
    void requestSync(Runnable callback) {
        syncCallbacks.add(callback);
        startTasks();
    }

    /** Starts the write and the sync that are due. Also call it on each tick. */
    void startTasks() {
        if (isLoaded && !isWriting && isWriteDue()) {
            startWrite();
        }
        EventCursor written = context.writtenCursor;
        if (!isSyncing
                && written != null
                && (durableIndex < Math.min(demandedDurableIndex, written.index())
                        || !syncCallbacks.isEmpty()
                        || unsyncedBytes >= context.settings.blockBytes())) {
            startSync(written.index());
        }
    }

    private boolean isWriteDue() {
        if (isDiscardDue || queuedBytes >= context.settings.blockBytes()) {
            return true;
        }
        if (generation == 0 || generation == divergedGeneration) {
            return false;
        }
        if (isDiskFull()) {
            return context.environment.getNanos() - writeNanos >= FULL_DISK_RETRY_NANOS;
        }
        EventCursor written = context.writtenCursor;
        return written == null
                || (!queuedEntries.isEmpty()
                        && (written.index() < demandedIndex
                                || context.environment.getNanos() - writeNanos >= WRITE_INTERVAL_NANOS));
    }

    private void startWrite() {
        List<AppliedEntry> entries = queuedEntries;
        EventCursor end = appendedCursor;
        int writeGeneration = generation;
        boolean discards = isDiscardDue;
        queuedEntries = new ArrayList<>();
        writingBytes = queuedBytes;
        queuedBytes = 0;
        isDiscardDue = false;
        isWriting = true;
        writeNanos = context.environment.getNanos();
        context.runInBackground(
                () -> {
                    if (discards) {
                        encoder.discardEvents();
                    }
                    context.files.deleteOtherHistory(end);
                    return encoder.writeEntries(entries);
                },
                unwrittenBytes -> {
                    isWriting = false;
                    refusedBytes = unwrittenBytes;
                    isDiverged &= isDiscardDue;
                    unsyncedBytes += writingBytes;
                    writingBytes = 0;
                    if (!isDiskFull() && writeGeneration == generation && generation != divergedGeneration) {
                        context.writtenCursor = end;
                    }
                    startTasks();
                    writeListener.run();
                    progressListener.run();
                });
    }

    private void startSync(long writtenIndex) {
        int syncGeneration = generation;
        List<Runnable> callbacks = syncCallbacks;
        syncCallbacks = new ArrayList<>();
        isSyncing = true;
        unsyncedBytes = 0;
        context.runInBackground(
                () -> {
                    context.files.syncFiles();
                    return true;
                },
                _ -> {
                    isSyncing = false;
                    durableIndex = syncGeneration == generation ? writtenIndex : durableIndex;
                    callbacks.forEach(Runnable::run);
                    startTasks();
                    progressListener.run();
                });
    }
}
