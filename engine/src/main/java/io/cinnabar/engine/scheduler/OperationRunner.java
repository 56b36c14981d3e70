package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.segment.MissingDetailsException;
import io.cinnabar.engine.segment.Prefetcher;
import io.cinnabar.engine.segment.RequestContext;
import io.cinnabar.engine.segment.Segment;
import io.cinnabar.engine.snapshot.SnapshotRegistry;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes operations on one worker's state machine, and counts their accesses as complete. Confined to it. */
final class OperationRunner {
    private final int workerIndex;
    private final StateMachine stateMachine;
    private final SnapshotRegistry snapshots;
    private final Consumer<Batch> completionHandler;
    private final RequestContext context;
    private final Prefetcher prefetcher;
    private final ByteWriter result = new ByteWriter();
    private @Nullable Batch countedBatch;
    private int completedAccessCount;

    OperationRunner(WorkerEnvironment environment, int workerIndex) {
        this.workerIndex = workerIndex;
        this.stateMachine = environment.stateMachines().get();
        this.snapshots = environment.snapshots();
        this.completionHandler = environment.completionHandler();
        this.context = new RequestContext(environment.memory());
        this.prefetcher = new Prefetcher(stateMachine);
    }

    static Segment getSegment(Batch batch, int access) {
        return Objects.requireNonNull(batch.segmentsById[batch.getSegmentId(access)]);
    }

    /** Adds an access to the next {@link #prefetch}. Until then, other threads may write only {@code busyMask}. */
    void addPrefetch(Batch batch, int access, long busyMask) {
        if (busyMask == Envelope.ALL_PARTS) {
            return;
        }
        switch (batch.kind) {
            case COMMANDS, READS ->
                prefetcher.addRequest(
                        batch.getSegmentId(access),
                        getSegment(batch, access),
                        busyMask,
                        batch.array,
                        batch.getEnvelopeOffset(access),
                        batch.getKeyIndex(access),
                        batch.kind == Batch.Kind.COMMANDS);
            case SWEEP -> prefetcher.addSweep(batch.getSegmentId(access), getSegment(batch, access), busyMask);
            case HANDOFF -> {}
        }
    }

    /** Loads the memory of the added accesses, none of which is newer than {@code newestBatch}. */
    void prefetch(Batch newestBatch) {
        prefetcher.load(newestBatch.segmentsById);
    }

    /** Is {@link #addPrefetch} for all accesses of an operation that is ready. */
    void addOperationPrefetch(Batch batch, int operation) {
        for (int keyIndex = 0; keyIndex < batch.getKeyCount(operation); keyIndex++) {
            addPrefetch(batch, operation + keyIndex, 0);
        }
    }

    void execute(Batch batch, int operation) {
        if (batch != countedBatch) {
            // The previous batch must not wait for this operation, which may be slow.
            flushCompletions();
        }
        context.setFormatVersion(batch.formatVersion);
        switch (batch.kind) {
            case COMMANDS, READS -> executeRequest(batch, operation);
            case SWEEP -> {
                sweep(batch, operation);
                batch.isEmptied[operation] = getSegment(batch, operation).isEmpty();
            }
            case HANDOFF -> {}
        }
    }

    /** Counts accesses as complete. The batch learns it at the next change of batch or {@link #flush}. */
    void completeAccesses(Batch batch, int count) {
        if (batch != countedBatch) {
            flushCompletions();
            countedBatch = batch;
        }
        completedAccessCount += count;
    }

    void flush() {
        context.publishByteCounts();
        flushCompletions();
    }

    private void flushCompletions() {
        Batch batch = countedBatch;
        if (batch != null) {
            countedBatch = null;
            if (batch.completeAccesses(completedAccessCount)) {
                completionHandler.accept(batch);
            }
            completedAccessCount = 0;
        }
    }

    private void executeRequest(Batch batch, int operation) {
        ResultCollector results = batch.results;
        if (results != null && results.isFull()) {
            return;
        }
        byte[] array = batch.array;
        int offset = batch.getEnvelopeOffset(operation);
        int requestIndex = batch.getRequestIndex(operation);
        boolean isCommand = batch.kind == Batch.Kind.COMMANDS;
        context.begin(
                batch.segmentsById,
                batch.logTime,
                RequestContext.toGeneration(batch.entryIndex, requestIndex),
                isCommand);
        int keyCount = batch.getKeyCount(operation);
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            int access = operation + keyIndex;
            if (batch.hasFlag(access, Batch.PRESERVING)) {
                preserve(batch, access);
            }
            context.declare(
                    Envelope.getSegmentKey(array, offset, keyIndex),
                    batch.getSegmentId(access),
                    stateMachine.addImpliedParts(Envelope.getPartMask(array, offset, keyIndex)));
        }
        result.truncate(0);
        if (isCommand) {
            stateMachine.executeCommand(array, offset, context, result);
        } else {
            try {
                stateMachine.executeRead(array, offset, context, result);
            } catch (MissingDetailsException e) {
                e.demandRecord();
                Objects.requireNonNull(results).addMissingDetails(e);
                return;
            }
        }
        if (results != null) {
            results.add(workerIndex, requestIndex, result);
        }
    }

    private void sweep(Batch batch, int access) {
        Segment segment = getSegment(batch, access);
        // Replicas differ in which empty segments they keep, so the state machine never sees one.
        if (segment.isEmpty()) {
            return;
        }
        context.begin(batch.segmentsById, batch.logTime, RequestContext.toGeneration(batch.entryIndex, 0), true);
        context.declare(segment.getKey(), batch.getSegmentId(access), Envelope.ALL_PARTS);
        // Most sweeps change nothing, and so need no copy. The listener is set without a snapshot too, or its first use
        // would deoptimize every method that writes.
        context.setFirstWriteListener(() -> preserve(batch, access));
        stateMachine.sweep(context);
    }

    private void preserve(Batch batch, int access) {
        snapshots.preserve(batch.getSegmentId(access), getSegment(batch, access), batch.snapshotEpoch);
    }
}
