package io.cinnabar.replica.storage;

import io.cinnabar.cluster.Membership;
import io.cinnabar.consensus.RaftMetadata;
import io.cinnabar.consensus.RestartState;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.VersionRange;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.ReadOnlyFileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.storage.log.OpenedLog;
import io.cinnabar.storage.metadata.DataDirectory;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The opened files of a replica, and what they say about its last run.
 *
 * @param hasDamagedFile whether a file is corrupt or missing; a directory that was rolled back as a whole has none
 */
public record ReplicaStorage(
        DataDirectory directory,
        CheckpointStore checkpoints,
        Log log,
        DeferredWrites deferredWrites,
        RestartState restartState,
        boolean hasDamagedFile)
        implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStorage.class);

    /** Creates the files of a replica of a new cluster, which is the only kind that votes with an empty log. */
    public static void format(FileSystem fileSystem, DirectoryIdentity identity) {
        format(fileSystem, identity, SoftwareVersion.FORMAT_VERSIONS);
    }

    /** Is {@link #format(FileSystem, DirectoryIdentity)} by a release with other format versions. */
    public static void format(FileSystem fileSystem, DirectoryIdentity identity, VersionRange release) {
        DataDirectory.format(fileSystem, identity, release);
        try (DataDirectory directory = DataDirectory.open(fileSystem, identity, release)) {
            directory.writeMetadata(RaftMetadata.createFormatted(identity.replicaCount()));
        }
    }

    /** Lets a stopped replica vote whatever its disk has lost, unless its log is damaged; see {@link RaftMetadata#forceVoting}. */
    public static void forceVoting(FileSystem fileSystem, DirectoryIdentity identity, long wallMillis) {
        try (DataDirectory directory = DataDirectory.open(fileSystem, identity)) {
            UnconvertedData.requireAbsent(fileSystem, directory);
            StoredLineages.requireOneHistory(fileSystem);
            if (CheckpointStore.isDiverged(fileSystem)) {
                throw new StorageException(
                        "the replica's state differed from the majority's, so its checkpoint could sell a seat twice: move file=%s out of its directory, and force the vote again"
                                .formatted(fileSystem.getPath(CheckpointStore.MANIFEST_NAME)));
            }
            try (CheckpointStore checkpoints =
                    CheckpointStore.open(new ReadOnlyFileSystem(fileSystem), StoreSettings.DEFAULT, Runnable::run)) {
                openLog(fileSystem, LogSettings.DEFAULT, checkpoints.getPoint(), /* isForced= */ true)
                        .log()
                        .close();
            }
            if (directory.getCondition() == DataDirectory.Condition.EMPTY) {
                Log.format(fileSystem);
            }
            distrustCheckpoint(fileSystem);
            directory.writeForcedMetadata(RaftMetadata.forceVoting(
                    StoredRaftMetadata.readMetadata(directory), identity.replicaCount(), wallMillis));
        }
    }

    /** Returns the membership that a stopped replica has stored. That of an empty disk is the initial one. */
    public static Membership readMembership(FileSystem fileSystem, DirectoryIdentity identity) {
        try (DataDirectory directory = DataDirectory.open(fileSystem, identity)) {
            UnconvertedData.requireAbsent(fileSystem, directory);
            return RaftMetadata.readMembership(StoredRaftMetadata.readMetadata(directory), identity.replicaCount());
        }
    }

    private static boolean isForced(DataDirectory directory, DirectoryIdentity identity) {
        return directory.getCondition() != DataDirectory.Condition.COPY
                && !directory.needsConversion()
                && RaftMetadata.isForced(StoredRaftMetadata.readMetadata(directory), identity.replicaCount());
    }

    private static OpenedLog openLog(FileSystem fileSystem, LogSettings settings, LogPoint point, boolean isForced) {
        OpenedLog opened = point.index() > 0
                ? Log.open(fileSystem, settings, point)
                : Log.openWithoutCheckpoint(fileSystem, settings);
        if (isForced) {
            ForcedLogCheck.requireIntactLog(fileSystem, point, opened);
        }
        return opened;
    }

    /**
     * Makes the next start drop the progress of a transfer, which is of the abandoned history, and find any damage at
     * once. Damage that is found later would take the forced vote away again.
     */
    private static void distrustCheckpoint(FileSystem fileSystem) {
        CheckpointStore.markSuspect(fileSystem);
    }

    /** Opens the data directory, with blocking I/O. Unless this throws, releases that cannot mix with this one refuse it afterwards. */
    public static ReplicaStorage open(
            FileSystem fileSystem,
            DirectoryIdentity identity,
            ReplicaSettings settings,
            Supplier<StateMachine> stateMachines,
            Executor background) {
        return open(fileSystem, identity, SoftwareVersion.FORMAT_VERSIONS, settings, stateMachines, background);
    }

    /** Opens the data directory as a release with other format versions does. */
    public static ReplicaStorage open(
            FileSystem fileSystem,
            DirectoryIdentity identity,
            VersionRange release,
            ReplicaSettings settings,
            Supplier<StateMachine> stateMachines,
            Executor background) {
        DataDirectory directory = openWithOneHistory(fileSystem, identity, release);
        // A start on a full disk is repeated, so a failure must leave nothing open.
        Deque<Runnable> closeActions = new ArrayDeque<>(List.of(directory::close));
        try {
            UnconvertedData.requireAbsent(fileSystem, directory);
            if (directory.getCondition() == DataDirectory.Condition.COPY
                    && fileSystem.exists(CheckpointStore.MANIFEST_NAME)) {
                // A restore over existing files can mix their ages, and a transfer reuses details without reading them.
                CheckpointStore.markSuspect(fileSystem);
            }
            replaceLostManifest(fileSystem, settings.log());
            SpaceRecovery.freeSpaceIfFull(fileSystem, settings, stateMachines);
            // No command reads details, so their damage says nothing about the log of a directory that is no copy.
            CheckpointStore checkpoints =
                    directory.getCondition() == DataDirectory.Condition.INTACT && !isForced(directory, identity)
                            ? CheckpointStore.openWithDamagedDetails(fileSystem, settings.store(), background)
                            : CheckpointStore.open(fileSystem, settings.store(), background);
            closeActions.push(checkpoints::close);
            LogPoint point = checkpoints.getPoint();
            OpenedLog log = openLog(fileSystem, settings.log(), point, isForced(directory, identity));
            closeActions.push(log.log()::close);
            if (directory.isOutdated()) {
                directory.raiseVersion();
            }
            try (Checkpoint checkpoint = checkpoints.acquire()) {
                // The identity file may be lost, or restored from before a finalization.
                directory.getClusterVersion().raiseTo(checkpoint.getFormatVersion());
            }
            if (isForced(directory, identity)) {
                discardDamagedCheckpointIfLogged(checkpoints, log);
            }
            return examineFiles(directory, checkpoints, point, log);
        } catch (RuntimeException e) {
            closeActions.forEach(Runnable::run);
            throw e;
        }
    }

    /** Moves abandoned data away first. No part of a directory with files of two histories can be trusted either. */
    private static DataDirectory openWithOneHistory(
            FileSystem fileSystem, DirectoryIdentity identity, VersionRange release) {
        AbandonedData.moveMarkedFiles(fileSystem);
        DataDirectory directory = DataDirectory.open(fileSystem, identity, release);
        try {
            if (directory.getCondition() == DataDirectory.Condition.INTACT
                    || !DataDirectory.hasSeveralGenerations(fileSystem)
                    || !StoredLineages.hasMixedHistories(fileSystem)) {
                return directory;
            }
            AbandonedData.createMarker(fileSystem);
        } catch (RuntimeException e) {
            directory.close();
            throw e;
        }
        directory.close();
        return openWithOneHistory(fileSystem, identity, release);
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

    /** Describes why the start took the directory for a copy, or returns null if it did not. */
    public @Nullable String describeCopy() {
        return restartState.isCopy()
                ? "Its disk is not trusted until it has caught up: %s."
                        .formatted(Objects.requireNonNullElse(directory.getCopyCause(), "assume-rollback is set"))
                : null;
    }

    /** Returns this storage as that of a copy, unless the operator has forced its vote. */
    public ReplicaStorage assumeRollback(DirectoryIdentity identity) {
        return isForced(directory, identity)
                ? this
                : new ReplicaStorage(
                        directory, checkpoints, log, deferredWrites, restartState.markAsCopy(), hasDamagedFile);
    }

    /** Returns whether the log starts after the first entry, and neither a checkpoint nor a gap accounts for that. */
    public boolean isCheckpointLost(long gapIndex) {
        return checkpoints.getPoint().index() == 0 && gapIndex == 0 && log.getFirstIndex() > 1;
    }

    /** Returns whether the directory was damaged or rolled back when it was opened, and not merely empty. */
    public boolean hasFoundDamage() {
        return restartState.isDamaged() && directory.getCondition() != DataDirectory.Condition.EMPTY;
    }

    /** Is true after the first start on an erased disk was interrupted, since it writes the metadata before the log. */
    public boolean isStaleAndEmpty(int replicaCount) {
        return RaftMetadata.isMarkedStale(restartState.metadata(), replicaCount)
                && restartState.baseIndex() == 0
                && restartState.tail().isEmpty()
                && checkpoints.getDamage() == null;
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

    private static ReplicaStorage examineFiles(
            DataDirectory directory, CheckpointStore checkpoints, LogPoint checkpoint, OpenedLog log) {
        DamagedFileException checkpointDamage = checkpoints.getDamage();
        directory.examineLog(log, log.isDamaged() || checkpointDamage != null);
        directory.markRunning();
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
        String rollback = directory.getRollback();
        if (rollback != null) {
            LOGGER.warn("the replica votes only after it has caught up: {}", rollback);
        }
        LOGGER.info(
                "opened the data directory: condition={} checkpointIndex={} committedIndex={} lastIndex={}",
                condition,
                checkpoint.index(),
                log.committedIndex(),
                log.getLastIndex());
        RestartState restartState = new RestartState(
                StoredRaftMetadata.readMetadata(directory),
                condition == DataDirectory.Condition.COPY,
                !damages.isEmpty() || rollback != null,
                log.committedIndex(),
                log.committedTerm(),
                log.committedLogTime(),
                log.tail(),
                log.gapEnd());
        boolean hasDamagedFile = !damages.isEmpty() && condition != DataDirectory.Condition.EMPTY;
        return new ReplicaStorage(
                directory, checkpoints, log.log(), new DeferredWrites(log.log()), restartState, hasDamagedFile);
    }

    @Override
    public void close() {
        log.close();
        checkpoints.close();
        directory.close();
    }
}
