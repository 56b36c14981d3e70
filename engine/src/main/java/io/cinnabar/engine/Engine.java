package io.cinnabar.engine;

import io.cinnabar.engine.scheduler.Dispatcher;
import io.cinnabar.engine.segment.DetailsLoader;
import io.cinnabar.engine.segment.MemoryUsage;
import io.cinnabar.engine.segment.SegmentInstaller;
import io.cinnabar.engine.segment.SegmentMemory;
import io.cinnabar.engine.segment.SegmentTable;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.engine.snapshot.SnapshotRegistry;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes committed entries and reads in parallel, with the outcome of executing them in dispatch order.
 *
 * <p>Confined to the core executor unless a method says otherwise, and never blocks. Callbacks run in core tasks of
 * their own, so they may call the engine.
 */
public final class Engine implements AutoCloseable {
    private final Supplier<StateMachine> stateMachines;
    private final EngineSettings settings;
    private final EngineExecutors executors;
    private final SegmentMemory memory;
    private final SegmentTable table;
    private final SnapshotRegistry snapshots;
    private final ArrayDeque<UnappliedEntry> unappliedEntries = new ArrayDeque<>();
    private final ArrayDeque<Runnable> repeatedReads = new ArrayDeque<>();
    private @Nullable SegmentInstaller installer;
    private @Nullable Dispatcher dispatcher;
    private LogPoint dispatchedPoint = LogPoint.ORIGIN;
    private LogPoint appliedPoint = LogPoint.ORIGIN;
    private Runnable progressListener = () -> {};

    /** Creates an engine that has no capacity until it is started. */
    public Engine(Supplier<StateMachine> stateMachines, EngineSettings settings, EngineExecutors executors) {
        if (executors.workers().size() < settings.workerCount()) {
            throw new IllegalArgumentException("workerCount=%d exceeds the %d worker executors"
                    .formatted(settings.workerCount(), executors.workers().size()));
        }
        StateMachine layout = stateMachines.get();
        this.stateMachines = stateMachines;
        this.settings = settings;
        this.executors = executors;
        this.memory = new SegmentMemory(layout.getPartCount(), layout.getDetailsPartMask(), this::free);
        this.table = new SegmentTable(memory);
        this.snapshots = new SnapshotRegistry(memory, executors.core(), executors.background());
    }

    /** Starts with an empty state at {@code point}. */
    public void start(LogPoint point) {
        start(point, new long[0], (key, isRead) -> {}, DetailsLoader.NONE);
    }

    /**
     * Starts at {@code point}, where exactly the segments {@code keys} exist. They are pending until the caller installs
     * them through the result. A request on a pending segment waits, and so do the requests that conflict with it.
     */
    public SegmentInstaller start(LogPoint point, long[] keys, SegmentSource source, DetailsLoader loader) {
        if (isStarted() || memory.isClosed()) {
            throw new IllegalStateException("the engine is already started or closed");
        }
        SegmentInstaller newInstaller = new SegmentInstaller(
                table, memory, keys, loader, () -> executors.core().execute(this::reportProgress));
        installer = newInstaller;
        dispatcher = new Dispatcher(
                new Dispatcher.State(memory, table, newInstaller, snapshots),
                source,
                stateMachines,
                settings,
                executors,
                this::reportProgress);
        dispatchedPoint = point;
        appliedPoint = point;
        return newInstaller;
    }

    public boolean isStarted() {
        return dispatcher != null;
    }

    /** Sets what runs after each completed batch and after the last installation: capacity may have freed up. */
    public void setProgressListener(Runnable listener) {
        progressListener = listener;
    }

    /** Returns whether {@link #dispatch} may be called. */
    public boolean hasCapacity() {
        return dispatcher != null && !memory.isClosed() && dispatcher.hasEntryCapacity();
    }

    /** Returns whether {@link #dispatchReads} may be called. Entries cannot use up the capacity for reads. */
    public boolean hasReadCapacity() {
        return dispatcher != null && !memory.isClosed() && dispatcher.hasReadCapacity();
    }

    /**
     * Schedules the entry that follows {@link #getDispatchedPoint}. For a COMMANDS entry, {@code callback} gets the
     * results as soon as that entry is done, whether or not earlier ones are; other types ignore it.
     */
    public void dispatch(LogEntry entry, @Nullable Consumer<BatchResults> callback) {
        Dispatcher target = requireCapacity(hasCapacity());
        if (entry.index() != dispatchedPoint.index() + 1 || entry.logTime() < dispatchedPoint.logTime()) {
            throw new IllegalArgumentException("entry with index=%d and logTime=%d does not follow %s"
                    .formatted(entry.index(), entry.logTime(), dispatchedPoint));
        }
        int commandCount = entry.type() == EntryType.COMMANDS ? CommandBatch.getCount(entry.payload()) : 0;
        dispatchedPoint =
                new LogPoint(entry.index(), entry.term(), entry.logTime(), dispatchedPoint.position() + commandCount);
        if (entry.type() == EntryType.COMMANDS) {
            unappliedEntries.add(new UnappliedEntry(target.dispatchCommands(entry, callback), dispatchedPoint));
        } else if (entry.type() == EntryType.SWEEP) {
            unappliedEntries.add(new UnappliedEntry(target.dispatchSweep(entry), dispatchedPoint));
        } else if (unappliedEntries.isEmpty()) {
            appliedPoint = dispatchedPoint;
        } else {
            unappliedEntries.add(
                    new UnappliedEntry(unappliedEntries.removeLast().batchSequence(), dispatchedPoint));
        }
    }

    /**
     * Schedules {@code count} valid, adjacent read envelopes at {@link #getDispatchedPoint}. The count is at most
     * {@link CommandBatch#MAX_COUNT}, and {@code array} must stay unchanged until the callback. If one of them needs
     * details that have not arrived, all run again at a later point, and hold up nothing meanwhile.
     */
    public void dispatchReads(byte[] array, int offset, int count, Consumer<BatchResults> callback) {
        requireCapacity(hasReadCapacity())
                .dispatchReads(
                        array,
                        offset,
                        count,
                        dispatchedPoint.logTime(),
                        callback,
                        () -> repeatReads(() -> dispatchReads(array, offset, count, callback)));
    }

    public LogPoint getDispatchedPoint() {
        return dispatchedPoint;
    }

    /** Returns the point up to which every entry is applied. Later ones may be applied too. */
    public LogPoint getAppliedPoint() {
        return appliedPoint;
    }

    /** Opens a snapshot at {@link #getDispatchedPoint}, without stopping the workers. The caller must close it. */
    public Snapshot openSnapshot() {
        if (!isStarted() || memory.isClosed()) {
            throw new IllegalStateException("the engine is not started, or closed");
        }
        Snapshot snapshot = snapshots.open(dispatchedPoint, table);
        markSnapshotsReady();
        return snapshot;
    }

    /** Returns the installer of a started engine, which also tells the pending count and the residency map. */
    public SegmentInstaller getInstaller() {
        if (installer == null) {
            throw new IllegalStateException("the engine is not started");
        }
        return installer;
    }

    public int getPendingSegmentCount() {
        return installer == null ? 0 : installer.getPendingCount();
    }

    /** Returns the number of segments, including pending ones and those that became empty since their last sweep. */
    public int getSegmentCount() {
        return table.getSegmentCount();
    }

    /** Thread-safe. */
    public MemoryUsage getMemoryUsage() {
        return memory.getUsage();
    }

    /** Returns the busiest segments, busiest first. Scans one counter per segment. */
    public List<HotSegment> getHotSegments(int maxCount) {
        return dispatcher == null ? List.of() : dispatcher.getHotSegments(maxCount);
    }

    /**
     * Drops the work in flight, whose callbacks never run. Native memory is freed now, or else when the last task that
     * is using it ends, so the executors may keep running.
     */
    @Override
    public void close() {
        memory.close();
    }

    private Dispatcher requireCapacity(boolean hasCapacity) {
        if (dispatcher == null || !hasCapacity) {
            throw new IllegalStateException("the engine has no capacity at %s".formatted(dispatchedPoint));
        }
        return dispatcher;
    }

    /** Thread-safe. */
    private void repeatReads(Runnable dispatch) {
        executors.core().execute(() -> {
            repeatedReads.add(dispatch);
            reportProgress();
        });
    }

    private void reportProgress() {
        if (dispatcher == null || memory.isClosed()) {
            return;
        }
        while (!unappliedEntries.isEmpty()
                && dispatcher.isComplete(unappliedEntries.getFirst().batchSequence())) {
            appliedPoint = unappliedEntries.removeFirst().point();
        }
        while (!repeatedReads.isEmpty() && hasReadCapacity()) {
            repeatedReads.remove().run();
        }
        markSnapshotsReady();
        progressListener.run();
    }

    private void markSnapshotsReady() {
        if (getPendingSegmentCount() == 0) {
            snapshots.markReady(appliedPoint.index());
        }
    }

    private void free() {
        if (installer != null) {
            installer.abortAll();
        }
        snapshots.free();
        table.free();
    }

    /** A batch in flight, and the point of its entry or of the entries without work that follow it. */
    private record UnappliedEntry(long batchSequence, LogPoint point) {}
}
