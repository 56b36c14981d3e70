package io.cinnabar.peers.replica;

import io.cinnabar.benchmark.system.NativeDetailsStore;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.details.DetailsStore;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.replica.maintenance.MaintenanceSettings;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/** The inventory, driven by a peer's log. Confined to the thread that applies it, unless a method says otherwise. */
public final class ReplicatedInventory {
    private static final int PREFETCH_COUNT = 32;
    private static final long SWEEP_INTERVAL_MILLIS = MaintenanceSettings.DEFAULT.sweepMillis() / Partition.COUNT;

    private final ByteWriter response = new ByteWriter();
    private NativeDetailsStore details = new NativeDetailsStore();
    private volatile SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create(), details);
    private long logTime;
    private List<StateDigest> digests = List.of();
    private volatile Progress progress = new Progress(0, 0, 0, 0, 0, digests);

    /** The state after the entry at {@code index}, which is in the library's own unit. */
    public record Progress(
            long index, long position, long logTime, long stateBytes, int segmentCount, List<StateDigest> digests) {}

    /** A snapshot, which any thread may write once while commands go on. */
    public record OpenSnapshot(Progress progress, Snapshot images, DetailsStore details) {
        public void writeAndClose(DataOutput output) throws IOException {
            try (images) {
                output.writeLong(progress.index());
                output.writeLong(progress.position());
                output.writeLong(progress.logTime());
                StateStream.write(images, details, InventoryStateMachine.create(), output);
            }
        }
    }

    /**
     * Applies a batch, and returns its response, which is valid until the next call.
     *
     * @param isResponseNeeded false on a follower, which then skips reads
     */
    public ByteWriter applyBatch(byte[] batch, long index, long leaderTime, boolean isResponseNeeded) {
        advanceLogTime(leaderTime);
        response.truncate(0);
        response.writeLong(BatchFormat.getBatchId(batch));
        switch (BatchFormat.getKind(batch)) {
            case COMMANDS -> executeCommands(batch);
            case READS -> {
                if (isResponseNeeded) {
                    executeReads(batch);
                }
            }
            case DIGEST -> digests = List.of(new StateDigest(index, engine.getPosition(), engine.computeDigest()));
            case CHECKPOINT, LEADER_CHECKPOINT -> {} // The caller asks its library for the snapshot.
        }
        publishProgress(index);
        return response;
    }

    /** Touches the memory that the images will grow into next. Thread-safe. */
    public void prefault() {
        engine.getState().prefault();
    }

    /** Thread-safe. */
    public Progress getProgress() {
        return progress;
    }

    public OpenSnapshot openSnapshot() {
        return new OpenSnapshot(progress, engine.openSnapshot(), details);
    }

    /** Replaces the state by what {@link OpenSnapshot#writeAndClose} wrote. */
    public void restore(DataInput input) throws IOException {
        engine.close();
        details.close();
        details = new NativeDetailsStore();
        engine = new SynchronousEngine(InventoryStateMachine.create(), details);
        long index = input.readLong();
        engine.setPosition(input.readLong());
        logTime = input.readLong();
        StateStream.read(input, engine);
        publishProgress(index);
    }

    /** Sweeps as often as Cinnabar does. The log time picks the partition, so sweeps need no entries. */
    private void advanceLogTime(long leaderTime) {
        long period = leaderTime / SWEEP_INTERVAL_MILLIS;
        boolean isSweepDue = period > logTime / SWEEP_INTERVAL_MILLIS;
        logTime = Math.max(logTime, leaderTime);
        if (isSweepDue) {
            engine.sweep((int) (period % Partition.COUNT), logTime);
        }
    }

    private void executeCommands(byte[] batch) {
        int count = BatchFormat.getCount(batch);
        int offset = BatchFormat.HEADER_BYTES;
        for (int commandIndex = 0; commandIndex < count; commandIndex++) {
            if (commandIndex % PREFETCH_COUNT == 0) {
                engine.prefetch(batch, offset, Math.min(PREFETCH_COUNT, count - commandIndex), logTime, true);
            }
            int resultOffset = BatchFormat.beginResult(response);
            engine.executeCommand(batch, offset, logTime, response);
            BatchFormat.endResult(response, resultOffset);
            offset += Envelope.getLength(batch, offset);
        }
    }

    private void executeReads(byte[] batch) {
        int offset = BatchFormat.HEADER_BYTES;
        for (int readIndex = 0; readIndex < BatchFormat.getCount(batch); readIndex++) {
            int resultOffset = BatchFormat.beginResult(response);
            engine.executeRead(batch, offset, logTime, response);
            BatchFormat.endResult(response, resultOffset);
            offset += Envelope.getLength(batch, offset);
        }
    }

    private void publishProgress(long index) {
        long stateBytes = engine.getMemoryUsage().getStateBytes();
        progress = new Progress(index, engine.getPosition(), logTime, stateBytes, engine.getSegmentCount(), digests);
    }
}
