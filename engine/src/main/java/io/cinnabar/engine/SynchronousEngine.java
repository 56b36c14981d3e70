package io.cinnabar.engine;

import io.cinnabar.engine.details.DetailsAccess;
import io.cinnabar.engine.details.DetailsStore;
import io.cinnabar.engine.details.MemoryDetailsStore;
import io.cinnabar.engine.event.CallerRuns;
import io.cinnabar.engine.event.EventAccess;
import io.cinnabar.engine.event.EventRecorder;
import io.cinnabar.engine.partition.MemoryUsage;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.RequestExecutor;
import io.cinnabar.engine.partition.RequestGroup;
import io.cinnabar.engine.partition.State;
import io.cinnabar.engine.scan.SnapshotScans;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Runs a state machine on the calling thread, one request at a time. Given the same commands and sweeps, it has the
 * same images and digest as a replica. It is for tests and for hosts with their own replication. Not thread-safe, but
 * its snapshots are.
 */
public final class SynchronousEngine implements AutoCloseable {
    @FunctionalInterface
    public interface ResultConsumer {
        /** Receives a command's envelope, and its result, which is valid only during the call. */
        void acceptResult(byte[] array, int offset, ByteWriter result);
    }

    private final State state = new State();
    private final DetailsStore details;
    private final RequestExecutor executor;
    private final StateMachine stateMachine;
    private final SnapshotScans scans;
    private final Queue<Runnable> scanTasks = new ArrayDeque<>();

    /** The positions of the open snapshots, ascending. */
    private final Queue<Long> snapshotPositions = new ConcurrentLinkedQueue<>();

    private int formatVersion = FormatVersion.CURRENT;
    private @Nullable EventRecorder recorder;
    private byte[] callerName = CallerRuns.NO_NAME;
    private long position;
    private long snapshotCount;

    public SynchronousEngine(StateMachine stateMachine) {
        this(stateMachine, new MemoryDetailsStore());
    }

    public SynchronousEngine(StateMachine stateMachine, DetailsStore details) {
        this.details = details;
        this.stateMachine = stateMachine;
        this.scans = new SnapshotScans(() -> stateMachine, this::openSnapshot, scanTasks::add, scanTasks::add);
        this.executor =
                new RequestExecutor(state, stateMachine, new DirectDetailsAccess(details), new RecordingEventAccess());
    }

    /** Returns the partitions, for a caller that loads or inspects them. */
    public State getState() {
        return state;
    }

    public DetailsStore getDetails() {
        return details;
    }

    /** Returns the number of commands that have been executed. */
    public long getPosition() {
        return position;
    }

    /** Sets the position of a state that the caller has loaded. */
    public void setPosition(long newPosition) {
        position = newPosition;
    }

    /** Sets the {@link FormatVersion} whose rules later commands and sweeps follow. It is the current one at first. */
    public void setFormatVersion(int newFormatVersion) {
        formatVersion = newFormatVersion;
    }

    /** Sets what receives later events. By default they are discarded. */
    public void setEventRecorder(EventRecorder newRecorder) {
        recorder = newRecorder;
    }

    /** Sets the caller of the following commands. */
    public void setCallerName(byte[] name) {
        callerName = name;
    }

    /** Returns the caller of the command that was executed last, while its batch runs. */
    public byte[] getCallerName() {
        return callerName;
    }

    /** Executes the commands of a valid {@link CommandBatch}, packed or not, each with its caller. */
    public void executeBatch(byte[] payload, long logTime, ResultConsumer consumer) {
        byte[] batch = PayloadCodec.unpack(payload);
        CallerRuns callers = CommandBatch.decodeCallers(batch);
        long startPosition = position;
        ByteWriter result = new ByteWriter();
        CommandBatch.forEachCommand(batch, (array, offset) -> {
            callerName = callers.getName((int) (position - startPosition));
            result.truncate(0);
            executeCommand(array, offset, logTime, result);
            consumer.acceptResult(array, offset, result);
        });
        callerName = CallerRuns.NO_NAME;
    }

    /** Executes a valid command at the next position, and appends its result. */
    public void executeCommand(byte[] array, int offset, long logTime, ByteWriter result) {
        requireOpen();
        Long oldestPosition = snapshotPositions.peek();
        details.setRetainedPosition(oldestPosition == null ? position : oldestPosition);
        executor.executeCommand(array, offset, logTime, formatVersion, ++position, result);
    }

    /** Executes a valid read, and appends its result. */
    public void executeRead(byte[] array, int offset, long logTime, ByteWriter result) {
        requireOpen();
        if (!stateMachine.isSnapshotScan(array, offset)) {
            executor.executeRead(array, offset, logTime, FormatVersion.CURRENT, result);
            return;
        }
        scans.writePage(array, offset, logTime, result);
        while (!scanTasks.isEmpty()) {
            scanTasks.remove().run();
        }
    }

    /**
     * Loads the memory of up to {@link RequestGroup#MAX_COUNT} valid, adjacent requests into the processor's cache, as
     * a replica's worker does.
     */
    public void prefetch(byte[] array, int offset, int count, long logTime, boolean isCommand) {
        requireOpen();
        for (int index = 0, envelopeOffset = offset; index < count; index++) {
            executor.addPrefetch(array, envelopeOffset, logTime, isCommand);
            envelopeOffset += Envelope.getLength(array, envelopeOffset);
        }
        executor.prefetch();
    }

    public void sweep(int partitionNumber, long logTime) {
        requireOpen();
        executor.sweep(partitionNumber, logTime, formatVersion, position);
    }

    public void sweepAll(long logTime) {
        for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
            sweep(partitionNumber, logTime);
        }
    }

    /** Returns a ready snapshot that other threads may read while this one executes. Its index counts the snapshots. */
    public Snapshot openSnapshot() {
        requireOpen();
        Long snapshotPosition = position;
        snapshotPositions.add(snapshotPosition);
        Snapshot snapshot = new Snapshot(
                new LogPoint(++snapshotCount, 0, 0, position),
                formatVersion,
                Runnable::run,
                Runnable::run,
                () -> snapshotPositions.remove(snapshotPosition));
        for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
            snapshot.capture(partitionNumber, state.getPartition(partitionNumber));
        }
        snapshot.markCaptured();
        return snapshot;
    }

    /** Returns the digest of the current state, from the bytes in memory. */
    public long computeDigest() {
        try (Snapshot snapshot = openSnapshot()) {
            return snapshot.computeDigest();
        }
    }

    public MemoryUsage getMemoryUsage() {
        return state.getUsage(details.getLiveBytes());
    }

    public int getSegmentCount() {
        return state.getSegmentCount();
    }

    @Override
    public void close() {
        scans.closeSnapshots();
        state.close();
    }

    private void requireOpen() {
        if (state.isClosed()) {
            throw new IllegalStateException("the engine is closed");
        }
    }

    private final class RecordingEventAccess implements EventAccess {
        @Override
        public byte[] getCallerName() {
            return callerName;
        }

        @Override
        public void addEvent(long key, ByteWriter content) {
            if (recorder != null) {
                recorder.addEvent(callerName, key, content);
            }
        }
    }

    private record DirectDetailsAccess(DetailsStore store) implements DetailsAccess {
        @Override
        public void store(long id, byte[] array, int offset, int length, int checksum) {
            store.append(id, array, offset, length, checksum);
        }

        @Override
        public void release(long id, int garbageBytes, boolean isLastReference, long position) {
            store.release(id, garbageBytes, isLastReference, position);
        }

        @Override
        public void read(long id, int length, ByteWriter result) {
            int offset = result.reserve(length);
            store.read(id, result.getArray(), offset, length).join();
        }
    }
}
