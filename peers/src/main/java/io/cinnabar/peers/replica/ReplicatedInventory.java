package io.cinnabar.peers.replica;

import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.server.replica.MaintenanceSettings;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/** The inventory, driven by a peer's log. Confined to the thread that applies it, except {@link #getProgress}. */
public final class ReplicatedInventory {
    private static final int PREFETCH_COUNT = 32;
    private static final long SWEEP_INTERVAL_MILLIS =
            MaintenanceSettings.DEFAULT.sweepMillis() / SweepEntry.BUCKET_COUNT;

    private final ByteWriter response = new ByteWriter();
    private SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create());
    private long position;
    private long logTime;
    private List<StateDigest> digests = List.of();
    private volatile Progress progress = new Progress(0, 0, 0, 0, 0, digests);

    /** The state after the entry at {@code index}, which is in the library's own unit. */
    public record Progress(
            long index, long position, long logTime, long stateBytes, int segmentCount, List<StateDigest> digests) {}

    /** A copy-on-write snapshot, which any thread may write once while commands go on. */
    public record OpenSnapshot(Progress progress, Snapshot segments) {
        public void writeAndClose(DataOutput output) throws IOException {
            try (segments) {
                output.writeLong(progress.index());
                output.writeLong(progress.position());
                output.writeLong(progress.logTime());
                SynchronousEngine.writeSnapshot(segments, output);
            }
        }
    }

    /**
     * Applies a batch, and returns its response, which is valid until the next call.
     *
     * @param isResponseNeeded false on a follower, which then skips reads
     */
    public ByteWriter applyBatch(byte[] batch, long index, long leaderTime, boolean isResponseNeeded) {
        advanceLogTime(leaderTime, index);
        response.truncate(0);
        response.writeLong(BatchFormat.getBatchId(batch));
        switch (BatchFormat.getKind(batch)) {
            case COMMANDS -> executeCommands(batch, index);
            case READS -> {
                if (isResponseNeeded) {
                    executeReads(batch);
                }
            }
            case DIGEST -> digests = List.of(new StateDigest(index, position, engine.computeDigest()));
            case CHECKPOINT, LEADER_CHECKPOINT -> {} // The caller asks its library for the snapshot.
        }
        publishProgress(index);
        return response;
    }

    public Progress getProgress() {
        return progress;
    }

    public OpenSnapshot openSnapshot() {
        return new OpenSnapshot(progress, engine.openSnapshot());
    }

    /** Replaces the state by what {@link OpenSnapshot#writeAndClose} wrote. */
    public void restore(DataInput input) throws IOException {
        engine.close();
        engine = new SynchronousEngine(InventoryStateMachine.create());
        long index = input.readLong();
        position = input.readLong();
        logTime = input.readLong();
        engine.restore(input);
        publishProgress(index);
    }

    /** Sweeps as often as Cinnabar does. The log time picks the bucket, so sweeps need no entries. */
    private void advanceLogTime(long leaderTime, long index) {
        long period = leaderTime / SWEEP_INTERVAL_MILLIS;
        boolean isSweepDue = period > logTime / SWEEP_INTERVAL_MILLIS;
        logTime = Math.max(logTime, leaderTime);
        if (isSweepDue) {
            engine.sweep((int) (period % SweepEntry.BUCKET_COUNT), logTime, index);
        }
    }

    private void executeCommands(byte[] batch, long index) {
        int count = BatchFormat.getCount(batch);
        int offset = BatchFormat.HEADER_BYTES;
        for (int commandIndex = 0; commandIndex < count; commandIndex++) {
            if (commandIndex % PREFETCH_COUNT == 0) {
                engine.prefetch(batch, offset, Math.min(PREFETCH_COUNT, count - commandIndex), true);
            }
            // Command index 0 is the sweep's, whose generation no command may share.
            engine.executeCommand(batch, offset, logTime, index, commandIndex + 1, response);
            offset += Envelope.getLength(batch, offset);
        }
        position += count;
    }

    private void executeReads(byte[] batch) {
        int offset = BatchFormat.HEADER_BYTES;
        for (int readIndex = 0; readIndex < BatchFormat.getCount(batch); readIndex++) {
            engine.executeRead(batch, offset, logTime, response);
            offset += Envelope.getLength(batch, offset);
        }
    }

    private void publishProgress(long index) {
        long stateBytes = engine.getMemoryUsage().getStateBytes();
        progress = new Progress(index, position, logTime, stateBytes, engine.getSegmentCount(), digests);
    }
}
