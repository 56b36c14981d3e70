package io.cinnabar.replica.storage;

import io.cinnabar.consensus.RaftMetadata;
import io.cinnabar.consensus.RestartState;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.SkipPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.storage.log.OpenedLog;
import io.cinnabar.storage.metadata.DataDirectory;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The opened files of a replica, and what they say about its last run. */
public record ReplicaStorage(
        DataDirectory directory, CheckpointStore checkpoints, Migration migration, Log log, RestartState restartState)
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
    public static void forceVoting(FileSystem fileSystem, DirectoryIdentity identity, long wallMillis) {
        try (DataDirectory directory = DataDirectory.open(fileSystem, identity)) {
            if (directory.needsConversion()) {
                throw new StorageException(
                        "directory=%s is from an earlier release: start the replica once to upgrade it, and stop it again"
                                .formatted(fileSystem.getDirectoryPath()));
            }
            if (CheckpointStore.isDiverged(fileSystem)) {
                throw new StorageException(
                        "the replica's state differed from the majority's, so its checkpoint could sell a seat twice: move file=%s out of its directory, and force the vote again"
                                .formatted(fileSystem.getPath(CheckpointStore.MANIFEST_NAME)));
            }
            if (directory.getCondition() == DataDirectory.Condition.EMPTY) {
                Log.format(fileSystem);
            }
            distrustCheckpoint(fileSystem);
            directory.writeMetadata(
                    RaftMetadata.forceVoting(directory.getMetadata(), identity.replicaCount(), wallMillis));
        }
    }

    /**
     * Returns a stopped replica with a gap to its checkpoint, which <b>loses its whole log</b>. Its log would otherwise
     * win elections although no remaining disk can close the gap. A forced replica whose log is damaged after its
     * checkpoint loses the entries from that damage on. Returns false, with nothing changed, for any other replica.
     */
    public static boolean discardGap(
            FileSystem fileSystem, DirectoryIdentity identity, Function<FileSystem, Migration> migrationFactory) {
        return discardGap(fileSystem, identity, migrationFactory, /* isDryRun= */ false)
                .isPresent();
    }

    /**
     * What a discard keeps and loses.
     *
     * @param keptIndex the index to which the replica returns
     * @param minStateIndex the lowest index of a peer's state that the log continues without a discard
     * @param lastIndex the end of the log without a discard
     */
    public record Gap(long keptIndex, long minStateIndex, long lastIndex) {}

    /** Returns what {@link #discardGap} would discard, if anything. Discards nothing. */
    public static Optional<Gap> findGap(
            FileSystem fileSystem, DirectoryIdentity identity, Function<FileSystem, Migration> migrationFactory) {
        return discardGap(fileSystem, identity, migrationFactory, /* isDryRun= */ true);
    }

    private static Optional<Gap> discardGap(
            FileSystem fileSystem,
            DirectoryIdentity identity,
            Function<FileSystem, Migration> migrationFactory,
            boolean isDryRun) {
        try (DataDirectory directory = DataDirectory.open(fileSystem, identity);
                CheckpointStore checkpoints = CheckpointStore.open(fileSystem, StoreSettings.DEFAULT, _ -> {});
                Migration migration = migrationFactory.apply(fileSystem)) {
            LogPoint checkpoint = findUsablePoint(checkpoints, migration, isForced(directory, identity));
            OpenedLog suffix = isForced(directory, identity) ? findSuffixAfterDamage(fileSystem, checkpoint) : null;
            boolean hasDamagedRange = suffix != null;
            OpenedLog opened = hasDamagedRange
                    ? Log.openIntactPrefix(fileSystem, LogSettings.DEFAULT, checkpoint)
                    : Log.open(fileSystem, LogSettings.DEFAULT, checkpoint);
            try (Log log = opened.log()) {
                boolean hasGap = opened.gapEnd().index() > 0;
                // A log that only lacks its checkpoint may continue the state of a peer that discards its gap.
                if (!hasGap
                        && (!hasDamagedRange
                                || (opened.getLastIndex() == 0 && getDamage(checkpoints, migration) != null))) {
                    return Optional.empty();
                }
                Optional<Gap> gap = Optional.of(new Gap(
                        hasGap ? checkpoint.index() : opened.getLastIndex(),
                        Math.max(opened.gapEnd().index(), suffix == null ? 0 : suffix.firstIndex() - 1),
                        (suffix == null ? opened : suffix).getLastIndex()));
                if (isDryRun) {
                    return gap;
                }
                distrustCheckpoint(fileSystem);
                if (directory.getCondition() == DataDirectory.Condition.INTACT) {
                    // The commit index that it records would make the shortened log look damaged.
                    directory.writeMetadata(directory.getMetadata());
                }
                if (hasGap) {
                    log.reset(0, checkpoint.index(), checkpoint.term());
                }
                log.start(Runnable::run, Runnable::run, _ -> {});
                return gap;
            }
        }
    }

    /** Is {@link #getPoint}, but verifies a forced replica's old checkpoint: damage that is found later ends the force. */
    private static LogPoint findUsablePoint(CheckpointStore checkpoints, Migration migration, boolean isForced) {
        if (isForced && checkpoints.getPoint().index() == 0) {
            migration.verifyCheckpoint();
        }
        return getPoint(checkpoints, migration);
    }

    /** Returns the point of the checkpoint that the log continues, which may be of an earlier release. */
    private static LogPoint getPoint(CheckpointStore checkpoints, Migration migration) {
        return checkpoints.getPoint().index() > 0 ? checkpoints.getPoint() : migration.getPoint();
    }

    private static @Nullable DamagedFileException getDamage(CheckpointStore checkpoints, Migration migration) {
        return checkpoints.getPoint().index() > 0 || checkpoints.getDamage() != null
                ? checkpoints.getDamage()
                : migration.getDamage();
    }

    private static boolean isForced(DataDirectory directory, DirectoryIdentity identity) {
        return directory.getCondition() != DataDirectory.Condition.COPY
                && !directory.needsConversion()
                && RaftMetadata.isForced(directory.getMetadata(), identity.replicaCount());
    }

    /** Returns the description of a closed log, or null unless it {@linkplain Log#needsLaterCheckpoint needs a state}. */
    private static @Nullable OpenedLog findSuffixAfterDamage(FileSystem fileSystem, LogPoint checkpoint) {
        OpenedLog opened = Log.openIntactSuffix(fileSystem, LogSettings.DEFAULT, checkpoint);
        try (Log log = opened.log()) {
            return log.needsLaterCheckpoint() ? opened : null;
        }
    }

    /** A forced replica votes with its log, and no peer may have the entries after a damaged one. */
    private static OpenedLog openLog(FileSystem fileSystem, LogSettings settings, LogPoint point, boolean isForced) {
        if (isForced) {
            return Log.openIntactSuffix(fileSystem, settings, point);
        }
        return point.index() > 0
                ? Log.open(fileSystem, settings, point)
                : Log.openWithoutCheckpoint(fileSystem, settings);
    }

    /**
     * Makes the next start drop the progress of a transfer, which is of the abandoned history, and find any damage at
     * once. Damage that is found later would take the forced vote away again.
     */
    private static void distrustCheckpoint(FileSystem fileSystem) {
        CheckpointStore.markSuspect(fileSystem);
    }

    /** Opens the data directory of a state machine without earlier formats, with blocking I/O. */
    public static ReplicaStorage open(
            FileSystem fileSystem,
            DirectoryIdentity identity,
            ReplicaSettings settings,
            Supplier<StateMachine> stateMachines,
            Executor background) {
        return open(fileSystem, identity, settings, stateMachines, background, _ -> Migration.NONE);
    }

    /** Opens the data directory, with blocking I/O. An earlier release refuses it afterwards, unless this throws. */
    public static ReplicaStorage open(
            FileSystem fileSystem,
            DirectoryIdentity identity,
            ReplicaSettings settings,
            Supplier<StateMachine> stateMachines,
            Executor background,
            Function<FileSystem, Migration> migrationFactory) {
        DataDirectory directory = DataDirectory.open(fileSystem, identity);
        try {
            if (directory.getCondition() == DataDirectory.Condition.COPY
                    && fileSystem.exists(CheckpointStore.MANIFEST_NAME)) {
                // A restore over existing files can mix their ages, and a transfer reuses details without reading them.
                CheckpointStore.markSuspect(fileSystem);
            }
            Migration migration = migrationFactory.apply(fileSystem);
            if (!directory.needsConversion() && migration.getPoint().index() == 0) {
                replaceLostManifest(fileSystem, settings.log());
                SpaceRecovery.freeSpaceIfFull(fileSystem, settings, stateMachines);
            }
            CheckpointStore checkpoints = CheckpointStore.open(fileSystem, settings.store(), background);
            boolean hasCheckpoint = checkpoints.getPoint().index() > 0;
            LogPoint point = findUsablePoint(checkpoints, migration, isForced(directory, identity));
            OpenedLog log = openLog(fileSystem, settings.log(), point, isForced(directory, identity));
            if (hasCheckpoint) {
                // A crash may have interrupted their deletion.
                migration.deleteFiles();
            }
            if (directory.isOutdated()) {
                upgradeDirectory(directory, migration, log);
            }
            if (isForced(directory, identity)) {
                discardDamagedCheckpointIfLogged(checkpoints, log);
            }
            DamagedFileException damage = getDamage(checkpoints, migration);
            return new ReplicaStorage(
                    directory,
                    checkpoints,
                    migration,
                    log.log(),
                    examineFiles(directory, point, !hasCheckpoint, damage, log));
        } catch (RuntimeException e) {
            directory.close();
            throw e;
        }
    }

    /**
     * Discards a damaged checkpoint if the verified {@code log} holds every entry from index 1 through its point. The
     * replica would otherwise wait for a transfer, and after a forced vote no peer may have a state.
     */
    private static void discardDamagedCheckpointIfLogged(CheckpointStore checkpoints, OpenedLog log) {
        DamagedFileException damage = checkpoints.getDamage();
        if (damage == null || log.firstIndex() > 1 || log.getLastIndex() == 0) {
            return;
        }
        // A damaged manifest has no known point, and its data files are unusable without it.
        try (Checkpoint damaged = checkpoints.acquireReusable();
                Checkpoint current = checkpoints.acquire()) {
            if (log.getLastIndex() >= damaged.getPoint().index()) {
                LOGGER.warn("the log is replayed from index=1 to replace the checkpoint: {}", damage.getMessage());
                checkpoints.discard(current);
            }
        }
    }

    /** Returns whether the directory was damaged when it was opened, and not merely empty. */
    public boolean hasFoundDamage() {
        return restartState.isDamaged() && directory.getCondition() != DataDirectory.Condition.EMPTY;
    }

    /** Is true after the first start on an erased disk was interrupted, since it writes the metadata before the log. */
    public boolean isStaleAndEmpty(int replicaCount) {
        return RaftMetadata.isMarkedStale(restartState.metadata(), replicaCount)
                && restartState.baseIndex() == 0
                && restartState.tail().isEmpty()
                && getDamage(checkpoints, migration) == null;
    }

    /** The store would delete the data files of a missing manifest as unlisted, but keeps those of a damaged one. */
    private static void replaceLostManifest(FileSystem fileSystem, LogSettings settings) {
        if (fileSystem.exists(CheckpointStore.MANIFEST_NAME)
                || fileSystem.listFiles().stream().noneMatch(CheckpointStore::isDataFile)) {
            return;
        }
        OpenedLog opened = Log.openWithoutCheckpoint(fileSystem, settings);
        opened.log().close();
        if (opened.firstIndex() > 1 && opened.gapEnd().index() == 0) {
            fileSystem.create(CheckpointStore.MANIFEST_NAME).close();
        }
    }

    /** Returns whether the state starts from a checkpoint that only the migration can read. */
    public boolean hasOnlyOldCheckpoint() {
        return checkpoints.getPoint().index() == 0 && migration.getPoint().index() > 0;
    }

    private static void upgradeDirectory(DataDirectory directory, Migration migration, OpenedLog log) {
        try {
            if (directory.needsConversion()) {
                LOGGER.info("checking the log of an earlier release");
                migration.checkLog(log);
            }
            directory.raiseVersion();
        } catch (RuntimeException e) {
            log.log().close();
            throw e;
        }
    }

    private static RestartState examineFiles(
            DataDirectory directory,
            LogPoint checkpoint,
            boolean isOldCheckpoint,
            @Nullable DamagedFileException checkpointDamage,
            OpenedLog log) {
        List<String> damages = Stream.of(
                        directory.getDamage(),
                        checkpointDamage,
                        log.damage(),
                        directory.findOutdatedLog(log.getLastIndex()))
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
                checkpoint.index(),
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
                log.gapEnd(),
                isOldCheckpoint
                        ? new SkipPoint(checkpoint.index(), checkpoint.term(), checkpoint.logTime())
                        : SkipPoint.NONE);
    }

    @Override
    public void close() {
        log.close();
        migration.close();
        checkpoints.close();
        directory.close();
    }
}
