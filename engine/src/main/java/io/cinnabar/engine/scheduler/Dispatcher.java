package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.BatchResults;
import io.cinnabar.engine.EngineExecutors;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.HotSegment;
import io.cinnabar.engine.PartitionSource;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.DetailsStore;
import io.cinnabar.engine.event.EventStore;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.PartitionInstaller;
import io.cinnabar.engine.partition.State;
import io.cinnabar.engine.scan.SnapshotScans;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.engine.spill.SpillStore;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The serial stage: turns entries, reads and snapshots into batches for the scheduler, bounds what is in flight, and
 * retires the batches that complete. Confined to core.
 */
public final class Dispatcher {
    /** What an engine starts from. */
    public record Origin(
            LogPoint point,
            State state,
            DetailsStore details,
            EventStore events,
            SpillStore spillStore,
            PartitionInstaller installer,
            PartitionSource source) {}

    /** An entry that is not yet behind the applied point. */
    private static final class UnappliedEntry {
        /** Its own point, or that of the entries without work that follow it. */
        LogPoint point;

        boolean isComplete;

        DetailsPipeline.@Nullable EntryNotes notes;

        UnappliedEntry(LogPoint point) {
            this.point = point;
        }
    }

    private static final byte DEMANDED = 1;
    private static final byte DEMANDED_BY_READ = 2;

    /** Snapshots and reads of new details wait for the whole backlog, which a saturated disk keeps at its limit. */
    private static final int MAX_BACKLOG_WINDOWS = 4;

    private final State state;
    private final PartitionInstaller installer;
    private final PartitionSource source;
    private final Batch.ReadEnvironment readEnvironment;
    private final EngineSettings settings;
    private final EngineExecutors executors;
    private final IntSupplier formatVersion;
    private final Runnable progressListener;
    private final Scheduler scheduler;
    private final DetailsPipeline details;
    private final EventPipeline events;
    private final SnapshotScans scans;
    private final KeySampler sampler = new KeySampler();
    private final byte[] demands = new byte[Partition.COUNT];
    private final ArrayDeque<UnappliedEntry> unappliedEntries = new ArrayDeque<>();

    /** The snapshots whose images are all captured, and that wait for the stores of details and events. */
    private final ArrayDeque<Snapshot> capturedSnapshots = new ArrayDeque<>();

    private LogPoint dispatchedPoint;
    private LogPoint appliedPoint;
    private long entryBytes;
    private long readBytes;
    private int readBatchCount;
    private long inFlightCount;

    /** Any thread may install the last partition, so capacity that was reported must not depend on the pending count. */
    private long maxWindowBytes;

    public Dispatcher(
            Origin origin,
            Supplier<StateMachine> stateMachines,
            EngineSettings settings,
            EngineExecutors executors,
            IntSupplier formatVersion,
            Runnable progressListener) {
        this.formatVersion = formatVersion;
        this.settings = settings;
        this.executors = executors;
        this.progressListener = progressListener;
        state = origin.state();
        installer = origin.installer();
        source = origin.source();
        dispatchedPoint = origin.point();
        appliedPoint = origin.point();
        readEnvironment = new Batch.ReadEnvironment(stateMachines.get(), settings, new AtomicLong());
        maxWindowBytes = chooseMaxWindowBytes();
        details = new DetailsPipeline(
                origin.details(),
                state,
                executors,
                appliedPoint.position(),
                2L * settings.maxReadResultBytes(),
                settings.windowBytes(),
                this::reportProgress);
        events = new EventPipeline(origin.events(), state);
        origin.events().startAt(origin.point(), this::reportProgress);
        scans = new SnapshotScans(
                stateMachines,
                () -> state.isClosed() || installer.getPendingCount() > 0 ? null : openSnapshot(),
                executors.core(),
                executors.background());
        WorkerEnvironment environment = new WorkerEnvironment(
                settings,
                executors.workers(),
                stateMachines,
                state,
                installer,
                scans,
                origin.spillStore(),
                this::postRetire);
        scheduler = switch (settings.scheduler()) {
            case SEQUENTIAL -> new SequentialScheduler(environment);
            case CHAIN -> new ChainScheduler(environment);
        };
    }

    public LogPoint getDispatchedPoint() {
        return dispatchedPoint;
    }

    public LogPoint getAppliedPoint() {
        return appliedPoint;
    }

    public SnapshotScans getScans() {
        return scans;
    }

    public boolean hasEntryCapacity() {
        return entryBytes < maxWindowBytes
                && entryBytes + details.getBacklogBytes() + events.getPendingBytes() < settings.loadingWindowBytes()
                && events.getStore().hasCapacity()
                && details.getBacklogBytes() < MAX_BACKLOG_WINDOWS * maxWindowBytes
                && unappliedEntries.size() < settings.maxBatchCount() / 2;
    }

    public boolean hasReadCapacity() {
        return readBytes < maxWindowBytes && readBatchCount < settings.maxBatchCount() / 2;
    }

    public void dispatchCommands(byte[] payload, LogPoint point, @Nullable Consumer<BatchResults> callback) {
        dispatchEntry(Batch.createCommands(payload, point, callback != null, settings), callback);
    }

    public void dispatchSweep(byte[] payload, LogPoint point) {
        dispatchEntry(Batch.createSweep(payload, point, settings), null);
    }

    /** Passes an entry that has no operations. */
    public void skipEntry(LogPoint point) {
        dispatchedPoint = point;
        events.addEntry(point);
        if (unappliedEntries.isEmpty()) {
            appliedPoint = point;
            events.advance(point.index());
        } else {
            unappliedEntries.getLast().point = point;
        }
    }

    public void dispatchReads(byte[] array, int offset, int count, Consumer<BatchResults> callback) {
        Batch batch =
                Batch.createReads(array, offset, count, dispatchedPoint, formatVersion.getAsInt(), readEnvironment);
        DetailsPipeline.Pin pin = details.pin(dispatchedPoint);
        readBytes += batch.getByteCount();
        readBatchCount++;
        Runnable delivery = () -> {
            readBytes -= batch.getByteCount();
            readBatchCount--;
            batch.getBudget().refund();
            pin.release();
            callback.accept(batch.output);
        };
        batch.completionCallback = () -> events.fillRead(batch, () -> details.fillReads(batch, delivery));
        submit(batch);
    }

    public Snapshot openSnapshot() {
        DetailsPipeline.Pin pin = details.pin(dispatchedPoint);
        Runnable closeListener = () -> executors.core().execute(() -> {
            pin.release();
            if (!state.isClosed()) {
                details.updateRetention(dispatchedPoint.position());
            }
        });
        Snapshot snapshot = new Snapshot(
                dispatchedPoint, formatVersion.getAsInt(), executors.core(), executors.background(), closeListener);
        Batch batch = Batch.createCapture(snapshot);
        batch.completionCallback = () -> capturedSnapshots.add(snapshot);
        submit(batch);
        return snapshot;
    }

    public List<HotSegment> getHotSegments(int maxCount) {
        return sampler.getHotSegments(maxCount);
    }

    /** Acts on whatever has completed or been installed, and tells the listener. */
    public void reportProgress() {
        if (state.isClosed()) {
            return;
        }
        maxWindowBytes = chooseMaxWindowBytes();
        capturedSnapshots.removeIf(this::tryMarkCaptured);
        details.updateRetention(dispatchedPoint.position());
        progressListener.run();
    }

    private boolean tryMarkCaptured(Snapshot snapshot) {
        long index = snapshot.getPoint().index();
        boolean isReady =
                index <= appliedPoint.index() && events.getStore().requestDurability(index) && details.hasStored(index);
        if (isReady) {
            snapshot.markCaptured();
        }
        return isReady;
    }

    private long chooseMaxWindowBytes() {
        return installer.getPendingCount() > 0 ? settings.loadingWindowBytes() : settings.windowBytes();
    }

    private void dispatchEntry(Batch batch, @Nullable Consumer<BatchResults> callback) {
        dispatchedPoint = batch.point;
        UnappliedEntry entry = new UnappliedEntry(batch.point);
        unappliedEntries.add(entry);
        EventPipeline.PendingEntry pendingEvents = events.addBatch(batch);
        entryBytes += batch.getByteCount();
        batch.completionCallback = () -> {
            entryBytes -= batch.getByteCount();
            entry.isComplete = true;
            entry.notes = details.addToBacklog(batch);
            events.completeEntry(pendingEvents, batch);
            advanceAppliedPoint();
            if (callback != null) {
                callback.accept(batch.output);
            }
        };
        submit(batch);
    }

    private void advanceAppliedPoint() {
        while (!unappliedEntries.isEmpty() && unappliedEntries.getFirst().isComplete) {
            UnappliedEntry entry = unappliedEntries.removeFirst();
            appliedPoint = entry.point;
            if (entry.notes != null) {
                details.queueEntry(entry.notes);
            }
        }
        details.advance(appliedPoint.index(), appliedPoint.position());
        events.advance(appliedPoint.index());
    }

    private void submit(Batch batch) {
        if (batch.count == 0) {
            postRetire(batch);
            return;
        }
        if (batch.kind == Batch.Kind.COMMANDS || batch.kind == Batch.Kind.READS) {
            sampler.sampleBatch(batch);
        }
        inFlightCount += getLoad(batch);
        scheduler.schedule(batch, inFlightCount);
        if (installer.getPendingCount() > 0 && batch.kind != Batch.Kind.CAPTURE) {
            demandPartitions(batch);
        }
    }

    private void demandPartitions(Batch batch) {
        byte demand = batch.kind == Batch.Kind.READS ? DEMANDED_BY_READ : DEMANDED;
        for (int access = 0; access < batch.getAccessCount(); access++) {
            int partition = batch.getPartition(access);
            if (demands[partition] < demand && installer.isPending(partition)) {
                demands[partition] = demand;
                source.demand(partition, demand == DEMANDED_BY_READ);
            }
        }
    }

    /** Captures delay all later requests, so they get every worker. Each large read gets one, and leaves one to the rest. */
    private long getLoad(Batch batch) {
        if (batch.kind == Batch.Kind.CAPTURE) {
            return settings.countRequestsForWorkers(settings.workerCount());
        }
        int largeReadCount = batch.getLargeReadCount();
        return batch.count + (largeReadCount == 0 ? 0 : settings.countRequestsForWorkers(largeReadCount + 1));
    }

    /** Thread-safe. */
    private void postRetire(Batch batch) {
        executors.core().execute(() -> {
            if (!state.isClosed()) {
                inFlightCount -= getLoad(batch);
                if (batch.count > 0) {
                    scheduler.retire(batch);
                }
                batch.completionCallback.run();
                reportProgress();
            }
        });
    }
}
