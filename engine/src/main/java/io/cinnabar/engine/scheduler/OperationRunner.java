package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.DetailsAccess;
import io.cinnabar.engine.event.EventAccess;
import io.cinnabar.engine.partition.RequestExecutor;
import io.cinnabar.engine.partition.RequestGroup;
import io.cinnabar.engine.partition.State;
import io.cinnabar.engine.scan.SnapshotScans;
import io.cinnabar.engine.spill.SpillStore;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes operations for one worker, and records their results, events and what they do with details. */
final class OperationRunner implements DetailsAccess, EventAccess {
    static final int MAX_PREFETCH_COUNT = RequestGroup.MAX_COUNT / 2;

    /** Workers report the size of read results in such units, so each exceeds the limit by at most one. */
    private static final int RESULT_UNIT_BYTES = 4096;

    private final int workerIndex;
    private final State state;
    private final Consumer<Batch> completionHandler;
    private final RequestExecutor executor;
    private final StateMachine stateMachine;
    private final SnapshotScans scans;
    private final SpillStore spillStore;
    private final ByteWriter releaseFields = new ByteWriter();
    private final ByteWriter discardedResult = new ByteWriter();

    /** The batch of the operations since the last {@link #flush}. */
    private @Nullable Batch currentBatch;

    private int currentIndex;
    private int executedCount;
    private int uncountedBytes;

    OperationRunner(WorkerEnvironment environment, int workerIndex) {
        this.workerIndex = workerIndex;
        state = environment.state();
        completionHandler = environment.completionHandler();
        stateMachine = environment.stateMachines().get();
        scans = environment.scans();
        spillStore = environment.spillStore();
        executor = new RequestExecutor(state, stateMachine, this, this);
    }

    /** Adds an operation whose partitions the worker owns to the next {@link #prefetch}. */
    void addPrefetch(Batch batch, int operation) {
        int offset = batch.getEnvelopeOffset(operation);
        if (offset != Batch.NO_ENVELOPE) {
            executor.addPrefetch(batch.array, offset, batch.point.logTime(), batch.kind == Batch.Kind.COMMANDS);
        }
    }

    void prefetch() {
        executor.prefetch();
    }

    void execute(Batch batch, int operation) {
        if (batch != currentBatch) {
            flush();
            currentBatch = batch;
        }
        currentIndex = batch.getIndex(operation);
        switch (batch.kind) {
            case COMMANDS -> executeCommand(batch, operation);
            case READS -> executeRead(batch, operation);
            case SWEEP ->
                executor.sweep(
                        batch.getPartition(0), batch.point.logTime(), batch.formatVersion, batch.point.position());
            case CAPTURE -> batch.getSnapshot().capture(operation, state.getPartition(operation));
        }
        executedCount++;
    }

    /** Counts the executed operations as complete. */
    void flush() {
        Batch batch = currentBatch;
        if (batch == null) {
            return;
        }
        countResultBytes(batch);
        if (batch.kind == Batch.Kind.COMMANDS || batch.kind == Batch.Kind.SWEEP) {
            batch.output.trimHeap(workerIndex);
        }
        if (batch.completeOperations(executedCount)) {
            completionHandler.accept(batch);
        }
        currentBatch = null;
        executedCount = 0;
    }

    @Override
    public void store(long id, byte[] array, int offset, int length, int checksum) {
        addNote(id, length, (long) checksum << Integer.SIZE | offset);
    }

    @Override
    public void release(long id, int garbageBytes, boolean isLastReference, long position) {
        releaseFields.truncate(0);
        DetailsPipeline.writeRelease(releaseFields, garbageBytes, isLastReference, position);
        getOutput()
                .getReleaseBuffer(spillStore)
                .addItem(currentIndex, id, releaseFields.getArray(), releaseFields.getLength());
    }

    @Override
    public void read(long id, int length, ByteWriter result) {
        if (result != getOutput().results) {
            throw new IllegalArgumentException("details with id=%d must go to the read's own result".formatted(id));
        }
        addNote(id, length, result.reserve(length));
    }

    @Override
    public byte[] getCallerName() {
        return Objects.requireNonNull(currentBatch).getCallers().getName(currentIndex);
    }

    @Override
    public void addEvent(long key, ByteWriter content) {
        getOutput().getEventBuffer(spillStore).addItem(currentIndex, key, content.getArray(), content.getLength());
    }

    private void executeCommand(Batch batch, int operation) {
        discardedResult.truncate(0);
        ByteWriter result =
                batch.output.keepsResults ? batch.output.getWorkerOutput(workerIndex).results : discardedResult;
        int lengthOffset = beginResult(result);
        executor.executeCommand(
                batch.array,
                batch.getEnvelopeOffset(operation),
                batch.point.logTime(),
                batch.formatVersion,
                batch.getPosition(operation),
                result);
        endResult(result, lengthOffset);
    }

    private void executeRead(Batch batch, int operation) {
        int offset = batch.getEnvelopeOffset(operation);
        if (offset == Batch.NO_ENVELOPE || batch.getBudget().isExhausted(uncountedBytes)) {
            return;
        }
        ByteWriter result = batch.output.getWorkerOutput(workerIndex).results;
        int lengthOffset = beginResult(result);
        if (stateMachine.isSnapshotScan(batch.array, offset)) {
            scans.writePage(batch.array, offset, batch.point.logTime(), result);
        } else {
            executor.executeRead(batch.array, offset, batch.point.logTime(), batch.formatVersion, result);
        }
        uncountedBytes += endResult(result, lengthOffset);
        if (uncountedBytes >= RESULT_UNIT_BYTES) {
            countResultBytes(batch);
        }
    }

    private void countResultBytes(Batch batch) {
        if (uncountedBytes > 0) {
            batch.getBudget().spend(uncountedBytes);
            uncountedBytes = 0;
        }
    }

    private void addNote(long id, int length, long argument) {
        getOutput().addNote(currentIndex, id, length, argument);
    }

    private WorkerOutput getOutput() {
        return Objects.requireNonNull(currentBatch).output.getWorkerOutput(workerIndex);
    }

    private int beginResult(ByteWriter result) {
        return result.writeInt(currentIndex).reserve(Integer.BYTES);
    }

    private static int endResult(ByteWriter result, int lengthOffset) {
        int length = result.getLength() - lengthOffset - Integer.BYTES;
        Bytes.putInt(result.getArray(), lengthOffset, length);
        return length;
    }
}
