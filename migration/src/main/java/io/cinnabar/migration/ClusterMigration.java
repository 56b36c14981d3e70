package io.cinnabar.migration;

import io.cinnabar.backup.StoppedDirectories;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.metadata.DataDirectory;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Gives the stopped directories of a cluster of release 0.1 one converted checkpoint. It can be repeated after a crash:
 * all directories are marked before any has the checkpoint, and all have it before any mark is removed. No release starts
 * on a marked directory.
 *
 * @param nowMillis the time until which applications have stopped retrying; results that outlast it refuse the migration
 * @param maxTableBytes see {@link CapacityGuard}
 */
public record ClusterMigration(boolean acceptsDataLoss, long nowMillis, int maxTableBytes) {
    public ClusterMigration(boolean acceptsDataLoss, long nowMillis) {
        this(acceptsDataLoss, nowMillis, CapacityGuard.MAX_TABLE_BYTES);
    }

    /** Returns the number of directories that needed a conversion. Blocks. */
    public int convertDirectories(SequencedMap<FileSystem, DirectoryIdentity> identities) {
        List<FileSystem> fileSystems = List.copyOf(identities.keySet());
        List<DataDirectory> locks = new ArrayList<>();
        try {
            identities.forEach((files, identity) -> locks.add(DataDirectory.open(files, identity)));
            try (StoppedDirectories contents = new StoppedDirectories(fileSystems)) {
                List<MigratedDirectory> directories = new ArrayList<>();
                identities.forEach((files, identity) -> {
                    int index = directories.size();
                    LogPoint point = contents.getCheckpoints().get(index).getPoint();
                    directories.add(new MigratedDirectory(
                            files,
                            identity,
                            locks.get(index),
                            contents.getLogs().get(index),
                            point));
                });
                List<MigratedDirectory> unconverted = directories.stream()
                        .filter(MigratedDirectory::isUnconverted)
                        .toList();
                installCheckpoint(
                        directories,
                        unconverted.stream()
                                .filter(directory -> !directory.hasFinalCheckpoint())
                                .toList());
                unconverted.forEach(MigratedDirectory::finishConversion);
                return unconverted.size();
            }
        } finally {
            locks.forEach(DataDirectory::close);
        }
    }

    private void installCheckpoint(List<MigratedDirectory> directories, List<MigratedDirectory> targets) {
        if (targets.isEmpty()) {
            return;
        }
        Optional<MigratedDirectory> source = directories.stream()
                .filter(MigratedDirectory::hasFinalCheckpoint)
                .max(Comparator.comparingLong(
                        directory -> directory.checkpoint().index()));
        if (source.isPresent()) {
            // That checkpoint is committed, so this is a state transfer, which needs no majority.
            transferCheckpoint(source.get(), targets);
            return;
        }
        requireMajority(directories);
        List<MigratedDirectory> interrupted = targets.stream()
                .filter(target -> target.checkpoint().index() > 0)
                .toList();
        if (interrupted.isEmpty()) {
            convertState(directories, targets);
        } else if (interrupted.stream()
                        .map(MigratedDirectory::checkpoint)
                        .distinct()
                        .count()
                > 1) {
            throw new StorageException(
                    "the directories are from different interrupted migrations: repeat the last one");
        } else {
            transferCheckpoint(interrupted.getFirst(), targets);
        }
    }

    private void convertState(List<MigratedDirectory> directories, List<MigratedDirectory> targets) {
        try (MergedConversion conversion = new MergedConversion(
                directories.stream().map(MigratedDirectory::files).toList(),
                directories.stream().map(MigratedDirectory::log).toList(),
                maxTableBytes)) {
            LogPoint point = conversion.getPoint();
            String loss = conversion.getLoss();
            if (loss != null && point.index() == 0) {
                throw new StorageException("no directory has a usable checkpoint, and " + loss);
            }
            if (loss != null) {
                requireAcceptedLoss(loss);
            }
            conversion.requireEndedRetries(nowMillis);
            targets.forEach(MigratedDirectory::beginConversion);
            if (point.index() > 0) {
                CheckpointFiles.deleteCheckpoint(targets.getFirst().files());
                conversion.storeCheckpoint(targets.getFirst().files());
                copyCheckpoint(targets.getFirst(), targets);
                targets.forEach(
                        loss == null ? target -> target.resetLogIfObsolete(point) : target -> target.resetLog(point));
            }
        }
    }

    /** Drops the entries of release 0.1 after the checkpoint: no replica could execute them if they were committed. */
    private static void transferCheckpoint(MigratedDirectory source, List<MigratedDirectory> targets) {
        targets.forEach(MigratedDirectory::beginConversion);
        copyCheckpoint(source, targets);
        targets.forEach(target -> target.resetLogIfObsolete(source.checkpoint()));
    }

    private static void copyCheckpoint(MigratedDirectory source, List<MigratedDirectory> targets) {
        targets.stream()
                .filter(target -> !target.equals(source))
                .forEach(target -> CheckpointFiles.copyCheckpoint(source.files(), target.files()));
    }

    private void requireMajority(List<MigratedDirectory> directories) {
        int replicaCount = directories.getFirst().identity().replicaCount();
        List<Integer> replicaIds = directories.stream()
                .filter(MigratedDirectory::hasItsLastEntries)
                .map(directory -> directory.identity().replicaId())
                .distinct()
                .sorted()
                .toList();
        if (!ReplicaSet.createRange(replicaCount).hasMajority(replicaIds::contains)) {
            requireAcceptedLoss(
                    ("only replicaIds=%s of replicaCount=%d are intact here, and a minority may lack acknowledged sales."
                                    + " If the other replicas are already converted, erase these data directories instead")
                            .formatted(replicaIds, replicaCount));
        }
    }

    private void requireAcceptedLoss(String loss) {
        if (!acceptsDataLoss) {
            throw new StorageException(loss + ". Nothing was changed: add the other replicas' directories or, if they"
                    + " are lost, confirm with --accept-data-loss");
        }
    }
}
