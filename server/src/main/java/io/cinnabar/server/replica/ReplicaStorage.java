package io.cinnabar.server.replica;

import io.cinnabar.consensus.RaftMetadata;
import io.cinnabar.consensus.RestartState;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.storage.log.OpenedLog;
import io.cinnabar.storage.metadata.DataDirectory;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The opened files of a replica, and what they say about its last run. */
public record ReplicaStorage(DataDirectory directory, CheckpointStore checkpoints, Log log, RestartState restartState)
        implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStorage.class);

    /** Creates the files of a replica of a new cluster, which is the only kind that votes with an empty log. */
    public static void format(FileSystem fileSystem, DirectoryIdentity identity) {
        DataDirectory.format(fileSystem, identity);
        try (DataDirectory directory = DataDirectory.open(fileSystem, identity)) {
            directory.writeMetadata(RaftMetadata.createFormatted(identity.replicaCount()));
        }
    }

    /** Lets a stopped replica vote whatever its disk has lost; see {@link RaftMetadata#forceVoting}. */
    public static void forceVoting(FileSystem fileSystem, DirectoryIdentity identity) {
        try (DataDirectory directory = DataDirectory.open(fileSystem, identity)) {
            if (directory.getCondition() == DataDirectory.Condition.EMPTY) {
                Log.format(fileSystem);
            }
            directory.writeMetadata(RaftMetadata.forceVoting(directory.getMetadata(), identity.replicaCount()));
        }
    }

    /**
     * Returns a stopped replica with a gap to its checkpoint, which <b>loses its whole log</b>. Its log would otherwise
     * win elections although no remaining disk can close the gap. Returns false, with nothing changed, without a gap.
     */
    public static boolean discardGap(FileSystem fileSystem, DirectoryIdentity identity) {
        try (DataDirectory _ = DataDirectory.open(fileSystem, identity);
                CheckpointStore checkpoints = CheckpointStore.open(fileSystem, StoreSettings.DEFAULT, _ -> {})) {
            LogPoint checkpoint = checkpoints.getPoint();
            OpenedLog opened = Log.open(fileSystem, LogSettings.DEFAULT, checkpoint);
            try (Log log = opened.log()) {
                if (opened.gapEnd().index() == 0) {
                    return false;
                }
                log.reset(0, checkpoint.index(), checkpoint.term());
                log.start(Runnable::run, Runnable::run, _ -> {});
                return true;
            }
        }
    }

    /** Opens the data directory, with blocking I/O. */
    public static ReplicaStorage open(
            FileSystem fileSystem, DirectoryIdentity identity, ReplicaSettings settings, Executor background) {
        DataDirectory directory = DataDirectory.open(fileSystem, identity);
        try {
            CheckpointStore checkpoints = CheckpointStore.open(fileSystem, settings.store(), background);
            OpenedLog log = Log.open(fileSystem, settings.log(), checkpoints.getPoint());
            return new ReplicaStorage(directory, checkpoints, log.log(), examineFiles(directory, checkpoints, log));
        } catch (RuntimeException e) {
            directory.close();
            throw e;
        }
    }

    private static RestartState examineFiles(DataDirectory directory, CheckpointStore checkpoints, OpenedLog log) {
        List<String> damages = Stream.of(directory.getDamage(), checkpoints.getDamage(), log.damage())
                .filter(Objects::nonNull)
                .map(damage -> damage instanceof Exception exception ? exception.getMessage() : damage.toString())
                .toList();
        DataDirectory.Condition condition = directory.getCondition();
        if (condition != DataDirectory.Condition.EMPTY) {
            damages.forEach(damage -> LOGGER.warn("damaged data will be repaired from peers: {}", damage));
        }
        LOGGER.info(
                "opened the data directory: condition={} checkpointIndex={} committedIndex={} lastIndex={}",
                condition,
                checkpoints.getPoint().index(),
                log.committedIndex(),
                log.getLastIndex());
        return new RestartState(
                directory.getMetadata(),
                condition == DataDirectory.Condition.COPY,
                !damages.isEmpty(),
                log.committedIndex(),
                log.committedTerm(),
                log.committedLogTime(),
                log.tail(),
                log.gapEnd());
    }

    @Override
    public void close() {
        log.close();
        checkpoints.close();
        directory.close();
    }
}
