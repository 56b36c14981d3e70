package io.cinnabar.migration;

import io.cinnabar.backup.MergedLog;
import io.cinnabar.engine.EntryFormats;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.log.ScannedLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state after the last entry of release 0.1 in several directories, in memory. Its methods block. */
final class MergedConversion implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MergedConversion.class);

    private final InventoryConversion conversion;
    private final @Nullable String loss;
    private long committedLogTime;
    private int formatVersion = FormatVersion.V7;

    /** Changes no file. */
    MergedConversion(List<FileSystem> directories, List<ScannedLog> logs, int maxTableBytes) {
        List<OldCheckpoint> states = new ArrayList<>();
        for (FileSystem files : directories) {
            if (files.exists(OldManifest.NAME)) {
                tryRead(() -> states.add(new OldCheckpoint(files)));
            }
        }
        MergedLog log =
                new MergedLog(logs, states.stream().map(OldState::getPoint).toList());
        OldState start = states.stream()
                .sorted(Comparator.comparingLong(state -> -state.getPoint().index()))
                .filter(state -> tryRead(state::verifyExtents))
                .map(OldState.class::cast)
                .findFirst()
                .orElse(OldState.EMPTY);
        conversion = new InventoryConversion(start, maxTableBytes);
        committedLogTime = start.getPoint().logTime();
        try {
            conversion.importOnce();
            loss = log.replayEntries(start.getPoint().index(), entry -> tryReplayEntry(entry, log.getCommitIndex()));
        } catch (RuntimeException e) {
            conversion.close();
            throw e instanceof MalformedMessageException
                    ? new StorageException("the state is not a seat inventory: " + e.getMessage(), e)
                    : e;
        }
    }

    LogPoint getPoint() {
        return conversion.getPoint();
    }

    long getCommittedLogTime() {
        return committedLogTime;
    }

    /** Describes the entries that no directory has, or returns null. */
    @Nullable
    String getLoss() {
        return loss;
    }

    void requireEndedRetries(long nowMillis) {
        conversion.requireEndedRetries(nowMillis);
    }

    void storeCheckpoint(FileSystem target) {
        try (CheckpointStore store = CheckpointStore.open(target, StoreSettings.DEFAULT, Runnable::run)) {
            conversion.storeCheckpoint(store, formatVersion);
        }
    }

    @Override
    public void close() {
        conversion.close();
    }

    private boolean tryReplayEntry(LogEntry entry, long commitIndex) {
        int version = EntryFormats.getVersion(entry);
        if (version != EntryFormats.NO_VERSION && !EntryFormats.needsConversion(entry)) {
            formatVersion = version;
            return false;
        }
        conversion.replayEntry(entry);
        committedLogTime = entry.index() <= commitIndex ? entry.logTime() : committedLogTime;
        return true;
    }

    private static boolean tryRead(Runnable read) {
        try {
            read.run();
            return true;
        } catch (DamagedFileException e) {
            LOGGER.warn("a checkpoint is damaged: {}", e.getMessage());
            return false;
        }
    }
}
