package io.cinnabar.backup;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** Writes an archive without a cluster. Each entry is one second after the previous one. */
final class ArchiveFixture implements AutoCloseable {
    static final UUID CLUSTER_ID = new UUID(1, 2);
    static final long START_TIME = 1_600_000_000_000L;

    final ArchiveDirectory directory;
    final ArchiveLog log;
    private final CheckpointStore store =
            CheckpointStore.open(new MemoryFileSystem(1), StoreSettings.DEFAULT, Runnable::run);
    private final Checkpoint checkpoint = store.acquire();
    private final BackupSource source = new BackupSource(store, checkpoint);

    /** Starts with one entry, and a base at it. */
    ArchiveFixture(Path path) throws IOException {
        directory = new ArchiveDirectory(path);
        directory.requireCluster(CLUSTER_ID);
        log = new ArchiveLog(directory.openFiles(), CLUSTER_ID, /* usesTls= */ false);
        appendSweep();
        writeBase();
    }

    long getLogTime() {
        return source.getPoint().logTime();
    }

    /** Returns the end of a restore that has all entries so far. */
    ArchiveRestore.End getEnd() {
        return new ArchiveRestore.End(Long.MAX_VALUE, getLogTime() + 1);
    }

    void appendSweep() throws IOException {
        appendEntry(EntryType.SWEEP, SweepEntry.encode(0));
    }

    void appendCommand(Operation<?> command) throws IOException {
        long sequence = source.getPoint().index();
        ByteWriter envelope = new ByteWriter();
        command.encode(envelope, 1, sequence, getLogTime() + 5000);
        CommandBatch.Builder batch = new CommandBatch.Builder();
        batch.add(envelope.getArray(), 0, envelope.getLength(), 1);
        appendEntry(EntryType.COMMANDS, batch.build(1, sequence));
    }

    ArchiveDirectory.Base writeBase() throws IOException {
        Path file = directory.resolveBase(source.getPoint().index(), getLogTime());
        BackupWriter.write(source, CLUSTER_ID, /* isUnauthenticated= */ true, file, (_, _) -> {});
        return directory.listBases().getLast();
    }

    /** Appends two sweeps in a segment of their own, and returns its file. */
    Path appendSegment() throws IOException {
        log.endSegment();
        appendSweep();
        appendSweep();
        log.endSegment();
        return getLastSegment();
    }

    /** Appends an entry as an archiver that was restarted after {@code enable-tls}. No other append may follow. */
    void appendEntryOverTls() throws IOException {
        try (ArchiveLog restarted = new ArchiveLog(directory.openFiles(), CLUSTER_ID, /* usesTls= */ true)) {
            restarted.appendEntries(List.of(new LogEntry(
                    source.getPoint().index() + 1, 1, getLogTime() + 1000, EntryType.SWEEP, SweepEntry.encode(0))));
        }
    }

    Path getLastSegment() {
        return directory
                .path()
                .resolve(ArchiveSegment.listSegments(directory.openFiles())
                        .getLast()
                        .getName());
    }

    @Override
    public void close() {
        log.close();
        source.close();
        checkpoint.close();
        store.close();
    }

    private void appendEntry(EntryType type, byte[] payload) throws IOException {
        long index = source.getPoint().index() + 1;
        LogEntry entry = new LogEntry(index, 1, START_TIME + 1000 * index, type, payload);
        source.replayEntry(entry, /* isCommitted= */ true);
        log.appendEntries(List.of(entry));
        directory.writeStatus(index, entry.logTime());
    }
}
