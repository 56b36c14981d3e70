package io.cinnabar.migration;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.PayloadCodec;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.checkpoint.ImageWriter;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.replica.storage.Migration;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.StorageException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.zip.CRC32C;

/**
 * Imports an {@link OldState}, replays old entries on it, and stores the outcome. The old details stay in their files
 * until then. Thread-safe: {@link #close} cancels a running call, and waits for it.
 */
final class InventoryConversion implements Migration.Conversion {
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
    private volatile boolean isCancelled;
    private boolean isClosed;

    /** Takes ownership of {@code oldState}, and reads it on first use. */
    InventoryConversion(OldState oldState, int maxTableBytes) {
        this.oldState = oldState;
        point = oldState.getPoint();
        replayDetails = new ReplayDetails(oldState.getEndAddress());
        engine = new SynchronousEngine(InventoryStateMachine.create(), replayDetails);
        guard = new CapacityGuard(engine.getState(), maxTableBytes);
    }

    @Override
    public synchronized void replayEntry(LogEntry entry) {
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

    /** Throws if replaying the next entries could be uncertain. It does not replay them, as they may never commit. */
    synchronized void requireRoomFor(List<LogEntry> entries) {
        importOnce();
        List<byte[]> payloads = entries.stream()
                .filter(entry -> entry.type() == EntryType.COMMANDS)
                .map(entry -> PayloadCodec.unpack(entry).payload())
                .toList();
        if (!guard.hasCapacityFor(payloads)) {
            throw new Migration.UncertainReplayException(
                    "release 0.1 may have refused a command after index=%d for lack of room".formatted(point.index()));
        }
    }

    @Override
    public synchronized void storeCheckpoint(CheckpointStore store, int formatVersion) {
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
                requireNotCancelled();
                copier.copyDeparture(key);
            }
            for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
                requireNotCancelled();
                copier.copyResults(partitionNumber);
            }
            try (Snapshot snapshot = target.openSnapshot()) {
                ImageWriter.writeCheckpoint(store, point, snapshot, details);
            }
        }
    }

    @Override
    public void close() {
        isCancelled = true;
        synchronized (this) {
            if (!isClosed) {
                isClosed = true;
                engine.close();
                replayDetails.close();
                oldState.close();
            }
        }
    }

    private void importOnce() {
        requireNotCancelled();
        if (!isImported) {
            isImported = true;
            SegmentImporter importer = new SegmentImporter(engine.getState(), point.logTime());
            oldState.readSegments(segment -> {
                requireNotCancelled();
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
                throw new Migration.UncertainReplayException(
                        "release 0.1 may have refused a command at index=%d for lack of room in segmentKey=%x"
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

    private void requireNotCancelled() {
        if (isCancelled) {
            throw new CancellationException("the conversion is closed");
        }
    }
}
