package io.cinnabar.backup;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.details.MemoryDetailsStore;
import io.cinnabar.engine.details.RecordStore;
import io.cinnabar.engine.event.EventRecorder;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.BookingTable;
import io.cinnabar.inventory.state.StoredDeparture;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.log.OpenedLog;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state to back up: a checkpoint and the log entries replayed on it. Only a replay holds the state in memory. */
final class BackupSource implements AutoCloseable {
    interface CommandConsumer {
        void acceptCommand(byte[] array, int offset, EventBlock events);
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(BackupSource.class);
    private static final int READ_BYTES = 4 << 20;

    private final Checkpoint checkpoint;
    private final StoredState stored;
    private final RecordStore replayedDetails;
    private final ByteWriter buffer = new ByteWriter();
    private @Nullable SynchronousEngine engine;
    private LogPoint point;
    private long completeLogTime;
    private int stateFormatVersion;

    BackupSource(CheckpointStore store, Checkpoint checkpoint) {
        this(new SingleCheckpoint(store, checkpoint), Long.MAX_VALUE);
    }

    /** @param committedLogTime the entries of {@code stored} after this time are not known to be committed */
    BackupSource(StoredState stored, long committedLogTime) {
        this(stored, committedLogTime, new MemoryDetailsStore());
    }

    /** @param replayedDetails receives the details of the replayed entries */
    BackupSource(StoredState stored, long committedLogTime, RecordStore replayedDetails) {
        this.replayedDetails = replayedDetails;
        this.stored = stored;
        checkpoint = stored.getCheckpoint();
        point = checkpoint.getPoint();
        stateFormatVersion = Math.max(SoftwareVersion.FORMAT_VERSIONS.min(), checkpoint.getFormatVersion());
        completeLogTime = Math.min(point.logTime(), committedLogTime);
    }

    int getFormatVersion() {
        return stateFormatVersion;
    }

    LogPoint getPoint() {
        return point;
    }

    /** Returns the time of the last committed entry. A later one may be from a deposed leader, and proves nothing. */
    long getCompleteLogTime() {
        return completeLogTime;
    }

    /** Returns the size of the checkpoint, which a replay changes. */
    long estimateBytes() {
        return checkpoint.getImageBytes()
                + checkpoint.getDetailsRuns().stream()
                        .mapToLong(DetailsRun::getDetailsBytes)
                        .sum();
    }

    /**
     * Replays the entries after the checkpoint, up to a gap or damage. That includes those above the recorded commit
     * index, because a command is acknowledged before the log records that it is committed.
     *
     * @throws DamagedFileException if an image of the checkpoint is damaged or unreadable
     */
    void replayLog(OpenedLog opened) {
        String damage = opened.damage();
        List<LogEntry> entries;
        do {
            try {
                entries = readEntriesAfter(opened, point.index());
            } catch (DamagedFileException e) {
                damage = e.getMessage();
                break;
            }
            for (LogEntry entry : entries) {
                replayEntry(entry, entry.index() <= opened.committedIndex());
            }
        } while (!entries.isEmpty());
        if (damage != null || point.index() < opened.getLastIndex()) {
            LOGGER.warn(
                    "the log is readable only up to index={}: {}",
                    point.index(),
                    damage == null ? "it has a gap" : damage);
        }
    }

    /** Returns some of the entries that directly follow {@code index}, or none at a gap or at the end. */
    static List<LogEntry> readEntriesAfter(OpenedLog opened, long index) {
        return index < opened.committedIndex()
                ? opened.log()
                        .read(index + 1, opened.committedIndex(), READ_BYTES)
                        .decode()
                : opened.tail().stream().filter(entry -> entry.index() > index).toList();
    }

    /** Replaces the content of {@code target}. */
    void loadPartition(int partitionNumber, Partition target) {
        if (engine == null) {
            stored.loadPartition(partitionNumber, target);
            return;
        }
        try (ImageVersion version =
                engine.getState().getPartition(partitionNumber).getImage().capture(point.index())) {
            target.load(version);
        }
    }

    /** As {@link StoredState#readRecords}. */
    int readRecords(long[] ids, int fromIndex, int maxBytes, ByteWriter target) {
        if (ids[fromIndex] <= checkpoint.getPoint().position()) {
            return stored.readRecords(ids, fromIndex, maxBytes, target);
        }
        int index = fromIndex;
        while (index < ids.length && target.getLength() < maxBytes && replayedDetails.readRecord(ids[index], target)) {
            index++;
        }
        return index;
    }

    @Override
    public void close() {
        stored.close();
        if (engine != null) {
            engine.close();
        }
    }

    /** Executes a command that is in no log, after the last entry. */
    void executeCommand(Command<?> command) {
        SynchronousEngine target = prepareEngine(stateFormatVersion);
        ByteWriter request = new ByteWriter();
        command.encode(request, point.logTime(), point.position(), point.logTime());
        buffer.truncate(0);
        target.executeCommand(request.getArray(), 0, point.logTime(), buffer);
        point = new LogPoint(point.index(), point.term(), point.logTime(), target.getPosition());
    }

    /** Reclaims what has ended by the time of the last entry, such as retired departures. */
    void sweepAll() {
        prepareEngine(stateFormatVersion).sweepAll(point.logTime());
    }

    void replayEntry(LogEntry entry, boolean isCommitted) {
        replayEntry(entry, isCommitted, (_, _, _) -> {});
    }

    private void replayEntry(LogEntry entry, boolean isCommitted, SynchronousEngine.ResultConsumer consumer) {
        completeLogTime = isCommitted ? entry.logTime() : completeLogTime;
        byte[] payload = entry.payload();
        long position = point.position();
        if (entry.type() == EntryType.COMMANDS) {
            SynchronousEngine target = prepareEngine(CommandBatch.getFormatVersion(payload));
            target.executeBatch(payload, entry.logTime(), consumer);
            position = target.getPosition();
        } else if (entry.type() == EntryType.SWEEP) {
            prepareEngine(SweepEntry.getFormatVersion(payload))
                    .sweep(SweepEntry.getPartitionNumber(payload), entry.logTime());
        }
        point = new LogPoint(entry.index(), entry.term(), entry.logTime(), position);
    }

    /** Replays a committed entry, and passes each command's envelope and events. Their cursors are meaningless. */
    void replayWithEvents(LogEntry entry, EventRecorder.Filter filter, CommandConsumer consumer) {
        EventRecorder recorder = new EventRecorder(filter);
        recorder.beginEntry(entry.logTime());
        loadEngine().setEventRecorder(recorder);
        replayEntry(
                entry,
                /* isCommitted= */ true,
                (array, offset, _) -> {
                    consumer.acceptCommand(array, offset, recorder.takeBlock());
                    recorder.beginEntry(entry.logTime());
                });
    }

    /** Passes each departure's share of each booking, in a draft that is valid during the call. */
    void forEachShare(Consumer<BookingDraft> consumer) {
        StoredDeparture departure = new StoredDeparture();
        BookingDraft booking = new BookingDraft();
        forEachPartition(partition -> partition.forEachSegment(segment -> {
            BookingTable bookings =
                    departure.bind(segment, 0, FormatVersion.CURRENT).getBookings();
            bookings.forEachShare(share -> {
                bookings.read(share, booking);
                consumer.accept(booking);
            });
        }));
    }

    void forEachPartition(Consumer<Partition> consumer) {
        try (Partition partition = new Partition(0)) {
            for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
                loadPartition(partitionNumber, partition);
                consumer.accept(partition);
            }
        }
    }

    /** A directory without a checkpoint may have a log of release 0.1, which only the migration replays. */
    private SynchronousEngine prepareEngine(int formatVersion) {
        if (FormatVersion.needsConversion(formatVersion)) {
            throw new StorageException(
                    "the log has formatVersion=%d of release 0.1: back it up with `cinnabar salvage`, without any converted directory"
                            .formatted(formatVersion));
        }
        stateFormatVersion = Math.max(stateFormatVersion, formatVersion);
        SynchronousEngine loaded = loadEngine();
        loaded.setFormatVersion(formatVersion);
        return loaded;
    }

    private SynchronousEngine loadEngine() {
        if (engine == null) {
            engine = new SynchronousEngine(InventoryStateMachine.create(), replayedDetails);
            engine.setPosition(point.position());
            for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
                stored.loadPartition(partitionNumber, engine.getState().getPartition(partitionNumber));
            }
        }
        return engine;
    }
}
