package io.cinnabar.migration;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.checkpoint.ImageWriter;
import io.cinnabar.engine.deduplication.ResultStore;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.StorageException;
import java.time.Instant;
import java.util.zip.CRC32C;

/**
 * Imports an {@link OldState}, replays old entries on it, and stores the outcome. The old details stay in their files
 * until then. Not thread-safe.
 */
final class InventoryConversion implements AutoCloseable {
    /** A details store that buffers more has failed to write, and would otherwise go on buffering. */
    private static final int MAX_BUFFERED_RUN_COUNT = 32;

    private final OldState oldState;
    private final ReplayDetails replayDetails;
    private final SynchronousEngine engine;
    private final CapacityGuard guard;
    private final ByteWriter result = new ByteWriter();
    private final byte[] detailsBuffer = new byte[Limits.MAX_DETAILS_BYTES];
    private LogPoint point;
    private long lastDetailsId;
    private boolean isImported;

    /** Takes ownership of {@code oldState}, and reads it on first use. */
    InventoryConversion(OldState oldState, int maxTableBytes) {
        this.oldState = oldState;
        point = oldState.getPoint();
        replayDetails = new ReplayDetails(oldState.getEndAddress());
        engine = new SynchronousEngine(InventoryStateMachine.create(), replayDetails);
        guard = new CapacityGuard(engine.getState(), maxTableBytes);
    }

    /** Executes the next entry, and ignores one that the state has passed. */
    void replayEntry(LogEntry entry) {
        importOnce();
        if (entry.index() <= point.index()) {
            return;
        }
        long position = point.position();
        if (entry.type() == EntryType.COMMANDS) {
            replayCommands(entry);
            position += CommandBatch.getCount(entry.payload());
        } else if (entry.type() == EntryType.SWEEP) {
            engine.setFormatVersion(SweepEntry.getFormatVersion(entry.payload()));
            engine.sweep(SweepEntry.getPartitionNumber(entry.payload()), entry.logTime());
        }
        point = new LogPoint(entry.index(), entry.term(), entry.logTime(), position);
    }

    LogPoint getPoint() {
        return point;
    }

    /** @throws StorageException if release 0.1 would still answer a retry from a stored result at {@code nowMillis} */
    void requireEndedRetries(long nowMillis) {
        importOnce();
        long[] retentionEnd = {0};
        for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
            ResultStore.forEachResult(engine.getState().getSharedSegment(partitionNumber), point.logTime(), stored -> {
                retentionEnd[0] = Math.max(retentionEnd[0], stored.retentionEnd());
            });
        }
        if (retentionEnd[0] >= nowMillis) {
            throw new StorageException(
                    ("release 0.1 would answer retries until time=%s, but this release would execute them again."
                                    + " Nothing was changed: wait until then or, if no application will retry a request,"
                                    + " confirm with --retries-ended")
                            .formatted(Instant.ofEpochMilli(retentionEnd[0])));
        }
    }

    /** The bytes follow {@code formatVersion}, that of the next entry, as a peer of release 0.2 may have converted there. */
    void storeCheckpoint(CheckpointStore store, int formatVersion) {
        importOnce();
        lastDetailsId = 0;
        try (Checkpoint empty = Checkpoint.createEmpty();
                FileDetailsStore details = new FileDetailsStore(store, empty, Runnable::run, _ -> {});
                SynchronousEngine target = new SynchronousEngine(InventoryStateMachine.create(), details)) {
            long maxBufferedBytes =
                    (long) MAX_BUFFERED_RUN_COUNT * store.getSettings().runBytes();
            CanonicalCopier copier = new CanonicalCopier(
                    engine.getState(), target.getState(), point.logTime(), formatVersion, (id, length) -> {
                        if (details.getBufferedBytes() > maxBufferedBytes) {
                            throw new StorageException("writes of details keep failing, as on a full disk");
                        }
                        return copyDetails(id, length, details);
                    });
            for (long key : copier.listKeys()) {
                copier.copyDeparture(key);
            }
            for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
                copier.copyResults(partitionNumber);
            }
            try (Snapshot snapshot = target.openSnapshot()) {
                ImageWriter.writeCheckpoint(store, point, snapshot, details);
            }
        }
    }

    @Override
    public void close() {
        engine.close();
        replayDetails.close();
        oldState.close();
    }

    void importOnce() {
        if (!isImported) {
            isImported = true;
            SegmentImporter importer = new SegmentImporter(engine.getState(), point.logTime());
            oldState.readSegments(segment -> {
                importer.importSegment(segment);
                guard.addSegment(segment);
            });
        }
    }

    private void replayCommands(LogEntry entry) {
        engine.setFormatVersion(CommandBatch.getFormatVersion(entry.payload()));
        CommandBatch.forEachCommand(entry.payload(), (array, offset) -> {
            result.truncate(0);
            engine.setPosition(replayDetails.getNextId() - 1);
            engine.executeCommand(array, offset, entry.logTime(), result);
            if (!guard.addCommand(array, offset, new ByteReader(result.getArray(), 0, result.getLength()))) {
                throw new StorageException(
                        ("release 0.1 may have refused a command at index=%d for lack of capacity in segmentKey=%x."
                                        + " Nothing was changed: start release 0.1 again, stop all clients, and run `cinnabar checkpoint`")
                                .formatted(entry.index(), Envelope.getSegmentKey(array, offset, 0)));
            }
        });
    }

    /** Numbers the details from 1. Each came from a command of its own, so no id exceeds the position. */
    private long copyDetails(long id, int length, FileDetailsStore target) {
        if (id < oldState.getEndAddress()) {
            oldState.readDetails(id, detailsBuffer, length);
        } else {
            replayDetails.read(id, detailsBuffer, 0, length).join();
        }
        CRC32C checksum = new CRC32C();
        checksum.update(detailsBuffer, 0, length);
        target.append(++lastDetailsId, detailsBuffer, 0, length, (int) checksum.getValue());
        return lastDetailsId;
    }
}
