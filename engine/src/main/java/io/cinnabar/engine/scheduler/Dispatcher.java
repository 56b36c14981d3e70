package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.BatchResults;
import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.EngineExecutors;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.HotSegment;
import io.cinnabar.engine.SegmentSource;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.segment.SegmentInstaller;
import io.cinnabar.engine.segment.SegmentMemory;
import io.cinnabar.engine.segment.SegmentTable;
import io.cinnabar.engine.snapshot.SnapshotRegistry;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.storage.LogEntry;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The serial stage: resolves keys to segments, turns snapshots and pending segments into ordinary conflicts and
 * dependencies, hands the batch to the scheduler, and retires it. Confined to core.
 */
public final class Dispatcher {
    /** The parts of an engine that the dispatcher and the workers share. */
    public record State(
            SegmentMemory memory, SegmentTable table, SegmentInstaller installer, SnapshotRegistry snapshots) {}

    private static final byte NOT_DEMANDED = 0;
    private static final byte DEMANDED = 1;
    private static final byte DEMANDED_BY_READ = 2;

    private final SegmentMemory memory;
    private final SegmentTable table;
    private final SegmentInstaller installer;
    private final SnapshotRegistry snapshots;
    private final SegmentSource source;
    private final StateMachine classifier;
    private final EngineSettings settings;
    private final AtomicLong remainingReadResultBytes;
    private final Runnable progressListener;
    private final BatchWindow window;
    private final SegmentActivity activity = new SegmentActivity();
    private final Scheduler scheduler;
    private final Consumer<Batch> completionHandler;
    private final byte[] demandsById;
    private final IntArrayList waitingAccesses = new IntArrayList();
    private long[] keysOrIds = new long[Envelope.MAX_KEY_COUNT];
    private long[] preservedEpochsById = new long[0];

    /** Any thread may install the last segment, so capacity that was reported must not depend on the pending count. */
    private long maxWindowBytes;

    public Dispatcher(
            State state,
            SegmentSource source,
            Supplier<StateMachine> stateMachines,
            EngineSettings settings,
            EngineExecutors executors,
            Runnable progressListener) {
        this.memory = state.memory();
        this.table = state.table();
        this.installer = state.installer();
        this.snapshots = state.snapshots();
        this.source = source;
        this.classifier = stateMachines.get();
        this.settings = settings;
        this.remainingReadResultBytes = new AtomicLong(2L * settings.maxReadResultBytes());
        this.progressListener = progressListener;
        this.window = new BatchWindow(settings.maxBatchCount());
        this.maxWindowBytes = chooseMaxWindowBytes();
        this.demandsById = new byte[installer.getTotalCount() + 1];
        this.completionHandler = batch -> executors.core().execute(() -> retire(batch));
        WorkerEnvironment environment = new WorkerEnvironment(
                settings, executors.workers(), stateMachines, memory, snapshots, window.getIndex(), completionHandler);
        this.scheduler = switch (settings.scheduler()) {
            case SEQUENTIAL -> new SequentialScheduler(environment);
            case EARLY -> new EarlyScheduler(environment, window, activity);
            case CHAIN -> new ChainScheduler(environment, window, activity);
            case LATE -> new LateScheduler(environment, window, activity);
        };
    }

    public boolean hasEntryCapacity() {
        return window.getEntryBytes() < maxWindowBytes && window.getSpan() < settings.maxBatchCount() / 2;
    }

    public boolean hasReadCapacity() {
        // A scheduler may add one batch of its own.
        return window.getReadBytes() < maxWindowBytes && window.getSpan() < settings.maxBatchCount() - 1;
    }

    public boolean isComplete(long batchSequence) {
        return window.findBatch(batchSequence) == null;
    }

    /** Returns the batch's sequence. */
    public long dispatchCommands(LogEntry entry, @Nullable Consumer<BatchResults> callback) {
        int count = CommandBatch.getCount(entry.payload());
        ResultCollector results =
                callback == null ? null : new ResultCollector(count, settings.workerCount(), callback);
        Batch batch = createBatch(describe(Batch.Kind.COMMANDS, entry), count, results);
        addRequests(batch, CommandBatch.HEADER_BYTES, count);
        return submit(batch);
    }

    /** Returns the batch's sequence. */
    public long dispatchSweep(LogEntry entry) {
        int[] ids = table.getBucketIds(SweepEntry.getBucket(entry.payload()));
        Batch batch = createBatch(describe(Batch.Kind.SWEEP, entry), ids.length, null);
        for (int id : ids) {
            batch.setSegmentId(batch.addAccess(0, 0, 0, 1, Envelope.ALL_PARTS), id);
        }
        return submit(batch);
    }

    /** If a read needs details that have not arrived, {@code repeater} runs once they have, instead of the callback. */
    public void dispatchReads(
            byte[] array, int offset, int count, long logTime, Consumer<BatchResults> callback, Runnable repeater) {
        if (!ScanExpansion.hasScan(classifier, array, offset, count)) {
            dispatchKeyedReads(array, offset, count, logTime, callback, repeater);
            return;
        }
        ScanExpansion expansion = new ScanExpansion(classifier, table, array, offset, count);
        dispatchKeyedReads(
                expansion.getReads(),
                0,
                expansion.getReadCount(),
                logTime,
                results -> expansion.deliverResults(results, callback),
                repeater);
    }

    private void dispatchKeyedReads(
            byte[] array, int offset, int count, long logTime, Consumer<BatchResults> callback, Runnable repeater) {
        ResultCollector results = new ResultCollector(
                count, settings.workerCount(), settings.maxReadResultBytes(), remainingReadResultBytes, callback);
        results.setRepeater(repeater);
        Batch batch = createBatch(
                new Batch.Source(Batch.Kind.READS, array, 0, logTime, SnapshotRegistry.NO_EPOCH), count, results);
        addRequests(batch, offset, count);
        submit(batch);
    }

    public List<HotSegment> getHotSegments(int maxCount) {
        double totalCount = activity.getTotalCount();
        return Arrays.stream(activity.listBusiest(Math.max(1, activity.getTotalCount() >> 14)))
                .limit(maxCount)
                .mapToObj(id -> new HotSegment(table.getKey(id), activity.getRequestCount(id) / totalCount))
                .toList();
    }

    private long chooseMaxWindowBytes() {
        return installer.getPendingCount() > 0 ? settings.loadingWindowBytes() : settings.windowBytes();
    }

    private Batch.Source describe(Batch.Kind kind, LogEntry entry) {
        return new Batch.Source(kind, entry.payload(), entry.index(), entry.logTime(), snapshots.getEpoch());
    }

    private Batch createBatch(Batch.Source batchSource, int requestCount, @Nullable ResultCollector results) {
        return new Batch(window.getNextSequence(), batchSource, requestCount + (requestCount >> 2) + 4, results);
    }

    /** Parses first and looks keys up afterwards, so that the cache misses of the look-ups overlap. */
    private void addRequests(Batch batch, int firstOffset, int count) {
        Objects.checkIndex(count, CommandBatch.MAX_COUNT + 1);
        byte[] array = batch.array;
        int offset = firstOffset;
        for (int requestIndex = 0; requestIndex < count; requestIndex++) {
            int keyCount = Envelope.getKeyCount(array, offset);
            if (batch.getAccessCount() + keyCount > keysOrIds.length) {
                keysOrIds = Arrays.copyOf(keysOrIds, 2 * keysOrIds.length);
            }
            for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
                int access = batch.addAccess(
                        requestIndex, offset, keyIndex, keyCount, Envelope.getPartMask(array, offset, keyIndex));
                keysOrIds[access] = Envelope.getSegmentKey(array, offset, keyIndex);
            }
            offset += Envelope.getLength(array, offset);
        }
        batch.byteCount = (long) offset - firstOffset;
        table.replaceByIds(keysOrIds, batch.getAccessCount());
        for (int access = 0; access < batch.getAccessCount(); access++) {
            int id = (int) keysOrIds[access];
            if (id == SegmentTable.ABSENT_ID && batch.kind == Batch.Kind.COMMANDS) {
                // An earlier command of the batch may have added it.
                id = table.findOrAddEmpty(
                        Envelope.getSegmentKey(array, batch.getEnvelopeOffset(access), batch.getKeyIndex(access)));
            }
            batch.setSegmentId(access, id);
        }
    }

    private long submit(Batch batch) {
        batch.segmentsById = table.getSegmentsById();
        batch.byteCount += (long) batch.getAccessCount() * Batch.RECORD_BYTES;
        activity.ensureCapacity(table.getCapacity());
        recordActivity(batch);
        if (batch.kind == Batch.Kind.COMMANDS && batch.snapshotEpoch != SnapshotRegistry.NO_EPOCH) {
            markPreserving(batch);
        }
        if (installer.getPendingCount() > 0) {
            markWaiting(batch);
        }
        window.add(batch);
        if (batch.getAccessCount() == 0) {
            completionHandler.accept(batch);
        } else {
            scheduler.schedule(batch);
        }
        while (!waitingAccesses.isEmpty()) {
            int access = waitingAccesses.popInt();
            installer.whenInstalled(
                    batch.getSegmentId(access), () -> scheduler.resume(batch, batch.getOperation(access)));
        }
        return batch.sequence;
    }

    private void recordActivity(Batch batch) {
        long completedSequence = window.getCompletedSequence();
        boolean isRequest = batch.kind != Batch.Kind.SWEEP;
        for (int access = 0; access < batch.getAccessCount(); access++) {
            int id = batch.getSegmentId(access);
            if (id == SegmentTable.ABSENT_ID) {
                // Nothing writes this segment, so its accesses never conflict.
                batch.addFlags(access, Batch.IDLE);
                continue;
            }
            batch.addFlags(access, activity.getLastSequence(id) <= completedSequence ? Batch.IDLE : 0);
            activity.setLastSequence(id, batch.sequence);
            if (isRequest) {
                activity.countRequest(id);
            }
        }
    }

    /** Gives the first command on each segment after a snapshot the whole segment, so that it can copy the head. */
    private void markPreserving(Batch batch) {
        if (preservedEpochsById.length < table.getCapacity()) {
            preservedEpochsById = Arrays.copyOf(preservedEpochsById, table.getCapacity());
        }
        for (int access = 0; access < batch.getAccessCount(); access++) {
            int id = batch.getSegmentId(access);
            if (preservedEpochsById[id] != batch.snapshotEpoch) {
                preservedEpochsById[id] = batch.snapshotEpoch;
                batch.addFlags(access, Batch.EXCLUSIVE | Batch.PRESERVING);
            }
        }
    }

    /** Makes the first access to each pending segment wait for it. The later ones conflict with that access. */
    private void markWaiting(Batch batch) {
        byte demand = batch.kind == Batch.Kind.READS ? DEMANDED_BY_READ : DEMANDED;
        for (int access = 0; access < batch.getAccessCount(); access++) {
            int id = batch.getSegmentId(access);
            if (!installer.isPending(id) || demandsById[id] >= demand) {
                continue;
            }
            if (demandsById[id] == NOT_DEMANDED) {
                batch.addFlags(access, Batch.EXCLUSIVE | Batch.AWAITING);
                batch.addDependencies(batch.getOperation(access), 1);
                waitingAccesses.addInt(access);
            }
            demandsById[id] = demand;
            source.demand(table.getKey(id), demand == DEMANDED_BY_READ);
        }
    }

    private void retire(Batch batch) {
        maxWindowBytes = chooseMaxWindowBytes();
        if (memory.isClosed()) {
            return;
        }
        window.remove(batch);
        if (batch.kind == Batch.Kind.SWEEP) {
            removeEmptySegments(batch);
        }
        if (batch.results != null) {
            batch.results.deliver();
        }
        progressListener.run();
    }

    /** Removes what the sweep left empty and nothing has accessed since; a later sweep takes care of the rest. */
    private void removeEmptySegments(Batch sweep) {
        for (int access = 0; access < sweep.getAccessCount(); access++) {
            int id = sweep.getSegmentId(access);
            if (sweep.isEmptied[access] && activity.getLastSequence(id) == sweep.sequence) {
                table.remove(id);
                activity.clearRequests(id);
            }
        }
    }
}
