package io.cinnabar.backup;

import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.file.StorageException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The latest state that the remains of several replicas yield together. Its methods block. */
public final class Salvage implements AutoCloseable {
    private final BackupSource source;
    private final MissingDetails missingDetails;
    private final @Nullable String logLoss;

    /**
     * Replays the merged logs on the newest usable checkpoint, up to the first entry that none has.
     *
     * @throws StorageException if the inputs contradict each other, or yield no state
     */
    public Salvage(StoppedDirectories directories) {
        this(directories, Long.MAX_VALUE);
    }

    /** @param committedLogTime the checkpoint's entries after this time are not known to be committed */
    public Salvage(StoppedDirectories directories, long committedLogTime) {
        List<Checkpoint> checkpoints = directories.getCheckpoints();
        MergedLog log = new MergedLog(
                directories.getLogs(),
                checkpoints.stream().map(Checkpoint::getPoint).toList());
        MergedCheckpoint checkpoint = new MergedCheckpoint(checkpoints);
        source = new BackupSource(checkpoint, committedLogTime);
        try {
            logLoss = log.replayEntries(source.getPoint().index(), entry -> {
                source.replayEntry(entry, entry.index() <= log.getCommitIndex());
                return true;
            });
            if (source.getPoint().index() == 0) {
                throw new StorageException("no directory has a usable checkpoint, or a log from index=1");
            }
            missingDetails = new MissingDetails(source, checkpoint);
            missingDetails.recoverFromLog(log);
        } catch (RuntimeException e) {
            source.close();
            throw e;
        }
    }

    /** Describes what the replicas are known to have stored, and the backup would lack. */
    public List<String> listLosses() {
        List<String> losses = new ArrayList<>();
        LogPoint point = source.getPoint();
        if (logLoss != null) {
            losses.add("the changes after logTime=%s: %s".formatted(Instant.ofEpochMilli(point.logTime()), logLoss));
        }
        for (BookingReference reference : missingDetails.listBookings()) {
            losses.add("the details of the booking with reference=%s, which keeps its seats".formatted(reference));
        }
        return losses;
    }

    /** Writes the backup, whatever {@link #listLosses} reports. Call it at most once. */
    public BackupHeader writeBackup(UUID clusterId, boolean isUnauthenticated, Path file, BackupProgress progress)
            throws IOException {
        missingDetails.eraseDetails();
        return BackupWriter.write(source, clusterId, isUnauthenticated, file, progress);
    }

    @Override
    public void close() {
        source.close();
    }
}
