package io.cinnabar.backup;

import io.cinnabar.cluster.CurrentLineage;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.admin.ArchiveRead;
import io.cinnabar.protocol.wire.Lineage;
import io.cinnabar.replica.ReplicaRegistry;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.log.EncodedEntries;
import io.cinnabar.storage.log.Log;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers one replica's {@link ArchiveRead}s, on threads of its own. It retains no log for an archiver, and a checkpoint
 * only while its backup is being read.
 *
 * <pre>
 * LOG           i64 first and i64 last readable index, i32 entry count, the sized entries; without entries, the
 *               replica's {@link Lineage} follows, except from release 0.3
 * BACKUP_START  bool is started; if so, the checkpoint's i64 index, position and digest
 * BACKUP_PART   see {@link BackupStream#takePart}
 * </pre>
 */
public final class ArchiveSource implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveSource.class);

    /** A page begins with the archive's last entry, so it must hold any two. */
    private static final int LOG_PAGE_BYTES = 2 * (LogEntry.HEADER_BYTES + LogEntry.MAX_PAYLOAD_BYTES);

    private static final int MAX_QUEUED_COUNT = 16;

    private final ReplicaStorage storage;
    private final UUID clusterId;
    private final boolean isUnauthenticated;

    /** Its thread starts with the first read. */
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_COUNT),
            Thread.ofPlatform().name("archive").daemon().factory());

    private volatile @Nullable CurrentLineage lineage;
    private volatile boolean isSpaceLow;
    private volatile @Nullable BackupStream backup;
    private long backupSessionId;

    public ArchiveSource(ReplicaStorage storage, UUID clusterId, boolean isUnauthenticated) {
        this.storage = storage;
        this.clusterId = clusterId;
        this.isUnauthenticated = isUnauthenticated;
    }

    public void register(ReplicaRegistry registry) {
        lineage = registry.getReaderHost().getCommittedLog().getLineage();
        registry.addTickListener(_ -> isSpaceLow = registry.isDiskSpaceLow());
        registry.registerReadHandler(ArchiveRead.SEGMENT_KEY, batch -> {
            try {
                executor.execute(() -> answerRead(batch));
            } catch (RejectedExecutionException e) {
                batch.callback().onRefused(Refusal.OVERLOADED);
            }
        });
    }

    /** Call it before the storage is closed. */
    @Override
    public void close() {
        executor.close();
        BackupStream running = backup;
        if (running != null) {
            running.close();
        }
    }

    private void answerRead(RequestBatch batch) {
        ArchiveRead read = ArchiveRead.decodeFrame(batch.envelopes(), 0);
        CurrentLineage current = Objects.requireNonNull(lineage);
        if (current.isStale()) {
            // Its disk may be of an abandoned history.
            batch.callback().onRefused(Refusal.RECOVERING);
            return;
        }
        ByteWriter result = new ByteWriter().writeEnum(ResultCode.EXECUTED);
        try {
            switch (read.kind()) {
                case LOG -> readLog(storage.log(), current.get(), read.index(), result);
                case BACKUP_START -> startBackup(read.sessionId(), result);
                case BACKUP_PART ->
                    BackupStream.takePart(read.sessionId() == backupSessionId ? backup : null, read.index(), result);
            }
        } catch (StorageException e) {
            LOGGER.warn("cannot serve an archive: {}", e.getMessage());
            batch.callback().onRefused(Refusal.RECOVERING);
            return;
        }
        batch.callback()
                .onResults(target ->
                        target.writeInt(result.getLength()).writeBytes(result.getArray(), 0, result.getLength()));
    }

    static void readLog(Log log, Lineage lineage, long fromIndex, ByteWriter result) {
        long lastIndex = log.getLastReadableIndex();
        EncodedEntries entries = fromIndex < 1 || fromIndex > lastIndex
                ? new EncodedEntries(fromIndex, 0, new byte[0])
                : log.read(fromIndex, lastIndex, LOG_PAGE_BYTES);
        result.writeLong(log.getFirstIndex())
                .writeLong(lastIndex)
                .writeInt(entries.entryCount())
                .writeSizedBytes(entries.bytes());
        if (entries.isEmpty()) {
            lineage.encode(result);
        }
    }

    /** One backup runs at a time. */
    private void startBackup(long sessionId, ByteWriter result) {
        BackupStream running = backup;
        if (isSpaceLow || (running != null && running.isRunning())) {
            result.writeBoolean(false);
            return;
        }
        Checkpoint checkpoint = storage.checkpoints().acquire();
        result.writeBoolean(true)
                .writeLong(checkpoint.getPoint().index())
                .writeLong(checkpoint.getPoint().position())
                .writeLong(checkpoint.getDigest());
        backupSessionId = sessionId;
        backup = BackupStream.start(
                output -> {
                    try (checkpoint;
                            BackupSource source = new BackupSource(storage.checkpoints(), checkpoint)) {
                        return BackupWriter.writeBody(source, clusterId, isUnauthenticated, output, (_, _) -> {});
                    }
                },
                () -> isSpaceLow);
    }
}
