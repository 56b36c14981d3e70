package io.cinnabar.engine;

import io.cinnabar.engine.details.DetailsStore;
import io.cinnabar.engine.event.EventStore;
import io.cinnabar.engine.partition.ChainLoader;
import io.cinnabar.engine.partition.ImageSpace;
import io.cinnabar.engine.partition.MemoryUsage;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.PartitionInstaller;
import io.cinnabar.engine.partition.State;
import io.cinnabar.engine.scheduler.Dispatcher;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.engine.spill.SpillStore;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.file.FileSystem;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Executes committed entries and reads in parallel, with the outcome of executing them in dispatch order.
 *
 * <p>Confined to the core executor unless a method says otherwise, and never blocks. Callbacks run in core tasks of
 * their own, so they may call the engine.
 */
public final class Engine implements AutoCloseable {
    static {
        // Otherwise the first snapshot would discard the workers' compiled code.
        UnsafeApi.ensureClassInitialized(Snapshot.class);
    }

    private final Supplier<StateMachine> stateMachines;
    private final StateMachinePool indexBuilders;
    private final EngineSettings settings;
    private final EngineExecutors executors;
    private final State state = new State();
    private final ChainLoader chains = new ChainLoader(state);
    private final SpillStore spillStore;
    private volatile @Nullable DetailsStore details;
    private @Nullable PartitionInstaller installer;
    private @Nullable Dispatcher dispatcher;
    private EventStore events = EventStore.NONE;
    private Runnable progressListener = () -> {};
    private int formatVersion = FormatVersion.CURRENT;

    /** Creates an engine that has no capacity until it is started. */
    public Engine(Supplier<StateMachine> stateMachines, EngineSettings settings, EngineExecutors executors) {
        this(stateMachines, settings, executors, null);
    }

    /** What execution produces beyond its share of the heap goes to {@code spillDirectory}, or else to native memory. */
    public Engine(
            Supplier<StateMachine> stateMachines,
            EngineSettings settings,
            EngineExecutors executors,
            @Nullable FileSystem spillDirectory) {
        if (executors.workers().size() < settings.workerCount()) {
            throw new IllegalArgumentException("workerCount=%d exceeds the %d worker executors"
                    .formatted(settings.workerCount(), executors.workers().size()));
        }
        this.stateMachines = stateMachines;
        indexBuilders = new StateMachinePool(stateMachines);
        this.settings = settings;
        this.executors = executors;
        spillStore = new SpillStore(spillDirectory, settings.getMaxOutputHeapBytes());
    }

    /** Sets where events go, before the engine is started. By default they are discarded. */
    public void setEventStore(EventStore store) {
        events = store;
    }

    /** Reads {@code checkpoint} in the background until the engine is started with pending partitions. */
    public void preload(Checkpoint checkpoint, int taskCount) {
        chains.startPreloading(checkpoint, taskCount, executors.background());
    }

    /** Starts with an empty state at {@code point}. The caller closes {@code detailsStore}, after the engine. */
    public void start(LogPoint point, int stateFormatVersion, DetailsStore detailsStore) {
        PartitionInstaller installed = PartitionInstaller.createInstalled(state);
        start(
                new Dispatcher.Origin(point, state, detailsStore, events, spillStore, installed, (_, _) -> {}),
                stateFormatVersion);
    }

    /**
     * Starts at {@code point} with all partitions pending, until the caller installs them through the result. A request
     * on a pending partition waits, and so do the requests that conflict with it.
     */
    public PartitionInstaller start(
            LogPoint point, int stateFormatVersion, DetailsStore detailsStore, PartitionSource source) {
        chains.stopPreloading();
        PartitionInstaller pending = new PartitionInstaller(
                state,
                chains,
                point.index(),
                partition -> buildIndexes(partition, point.logTime()),
                () -> executors.core().execute(this::reportInstalled));
        start(
                new Dispatcher.Origin(point, state, detailsStore, events, spillStore, pending, source),
                stateFormatVersion);
        return pending;
    }

    public int getFormatVersion() {
        return formatVersion;
    }

    /** Sets the {@link FormatVersion} of later reads and snapshots, which is at least that of every dispatched entry. */
    public void setFormatVersion(int newFormatVersion) {
        formatVersion = newFormatVersion;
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
        return dispatcher != null && !state.isClosed() && dispatcher.hasEntryCapacity();
    }

    /** Returns whether {@link #dispatchReads} may be called. Entries cannot use up the capacity for reads. */
    public boolean hasReadCapacity() {
        return dispatcher != null && !state.isClosed() && dispatcher.hasReadCapacity();
    }

    /**
     * Schedules the entry that follows {@link #getDispatchedPoint}. For a COMMANDS entry, {@code callback} gets the
     * results as soon as that entry is done, whether or not earlier ones are; other types ignore it.
     */
    public void dispatch(LogEntry entry, @Nullable Consumer<BatchResults> callback) {
        Dispatcher target = requireCapacity(hasCapacity());
        LogPoint previous = target.getDispatchedPoint();
        if (entry.index() != previous.index() + 1 || entry.logTime() < previous.logTime()) {
            throw new IllegalArgumentException("entry with index=%d and logTime=%d does not follow %s"
                    .formatted(entry.index(), entry.logTime(), previous));
        }
        int commandCount = entry.type() == EntryType.COMMANDS ? CommandBatch.getCount(entry.payload()) : 0;
        LogPoint point = new LogPoint(entry.index(), entry.term(), entry.logTime(), previous.position() + commandCount);
        if (entry.type() == EntryType.COMMANDS) {
            target.dispatchCommands(PayloadCodec.unpack(entry.payload()), point, callback);
        } else if (entry.type() == EntryType.SWEEP) {
            target.dispatchSweep(entry.payload(), point);
        } else {
            target.skipEntry(point);
        }
        target.getScans().expireScans(entry.logTime());
    }

    /**
     * Schedules {@code count} valid, adjacent read envelopes at {@link #getDispatchedPoint}. The count is at most
     * {@link CommandBatch#MAX_COUNT}, and {@code array} must stay unchanged until the callback. Reads that wait for
     * details hold up no other request.
     */
    public void dispatchReads(byte[] array, int offset, int count, Consumer<BatchResults> callback) {
        requireCapacity(hasReadCapacity()).dispatchReads(array, offset, count, callback);
    }

    public LogPoint getDispatchedPoint() {
        return dispatcher == null ? LogPoint.ORIGIN : dispatcher.getDispatchedPoint();
    }

    /** Returns the point up to which every entry is applied. Later ones may be applied too. */
    public LogPoint getAppliedPoint() {
        return dispatcher == null ? LogPoint.ORIGIN : dispatcher.getAppliedPoint();
    }

    /** Opens a snapshot at {@link #getDispatchedPoint}, without stopping the workers. The caller must close it. */
    public Snapshot openSnapshot() {
        if (dispatcher == null || state.isClosed()) {
            throw new IllegalStateException("the engine is not started, or closed");
        }
        return dispatcher.openSnapshot();
    }

    /** Ends the {@link StateMachine#isSnapshotScan snapshot scans} that retain overwritten lines. */
    public void closeScanSnapshots() {
        closeScanSnapshots(Long.MAX_VALUE);
    }

    /** Is {@link #closeScanSnapshots()} for the snapshots at or before {@code maxIndex}. Returns whether there were any. */
    public boolean closeScanSnapshots(long maxIndex) {
        return dispatcher != null && dispatcher.getScans().closeSnapshots(maxIndex);
    }

    /** Returns the installer of a started engine, which also tells which partitions are pending. */
    public PartitionInstaller getInstaller() {
        if (installer == null) {
            throw new IllegalStateException("the engine is not started");
        }
        return installer;
    }

    public int getPendingPartitionCount() {
        return installer == null ? 0 : installer.getPendingCount();
    }

    /** Returns the number of segments in the installed partitions. Thread-safe. */
    public int getSegmentCount() {
        return state.getSegmentCount();
    }

    /** Thread-safe. */
    public MemoryUsage getMemoryUsage() {
        DetailsStore store = details;
        return state.getUsage(store == null ? 0 : store.getLiveBytes());
    }

    /** Thread-safe. */
    public SpillStore getSpillStore() {
        return spillStore;
    }

    /** Returns the bytes of each retailer's results, by the hash of its name, as of the last sweeps. Thread-safe. */
    public Map<Long, Long> getRetailerBytes() {
        return state.getRetailerUsage().getBytesByNameHash();
    }

    /** Returns the space of each partition. Thread-safe. */
    public List<ImageSpace> listImageSpace() {
        return state.listImageSpace();
    }

    /** Returns the busiest segments, busiest first, from a sample of the recent requests. */
    public List<HotSegment> getHotSegments(int maxCount) {
        return dispatcher == null ? List.of() : dispatcher.getHotSegments(maxCount);
    }

    /** Returns the bytes of the lines that changed after {@code baseIndex}. Thread-safe; it takes milliseconds. */
    public long countChangedBytes(long baseIndex) {
        return IntStream.range(0, Partition.COUNT)
                .mapToLong(number -> state.getPartition(number).getImage().countChangedBytes(baseIndex))
                .sum();
    }

    /** Touches the memory that the images will grow into next. Thread-safe; it may block for milliseconds. */
    public void prefault() {
        state.prefault();
    }

    /**
     * Drops the work in flight, whose callbacks never run. Native memory is freed now, or else when the last task that
     * is using it ends, so the executors may keep running.
     */
    @Override
    public void close() {
        boolean wasClosed = state.isClosed();
        state.close();
        if (!wasClosed) {
            spillStore.close();
        }
        closeScanSnapshots();
    }

    private void start(Dispatcher.Origin origin, int stateFormatVersion) {
        if (isStarted() || state.isClosed()) {
            throw new IllegalStateException("the engine is already started or closed");
        }
        formatVersion = stateFormatVersion;
        details = origin.details();
        installer = origin.installer();
        dispatcher = new Dispatcher(
                origin, stateMachines, settings, executors, this::getFormatVersion, () -> progressListener.run());
    }

    /** Workers would build them in the order of a backlog's dependencies, and so mostly one at a time. */
    private void buildIndexes(Partition partition, long logTime) {
        indexBuilders.runTask(stateMachine -> {
            partition.forEachSegment(stateMachine::buildIndexes);
            stateMachine.buildSharedIndexes(partition.getSharedSegment(), logTime);
        });
    }

    private void reportInstalled() {
        if (dispatcher != null) {
            dispatcher.reportProgress();
        }
    }

    private Dispatcher requireCapacity(boolean hasCapacity) {
        if (dispatcher == null || !hasCapacity) {
            throw new IllegalStateException("the engine has no capacity at %s".formatted(getDispatchedPoint()));
        }
        return dispatcher;
    }
}
