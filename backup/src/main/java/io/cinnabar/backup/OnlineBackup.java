package io.cinnabar.backup;

import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.client.admin.ClusterAdministrator.CheckpointRound;
import io.cinnabar.client.admin.MemberStatus;
import io.cinnabar.protocol.admin.MembershipStatus;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.replica.storage.StoredLineages;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.DirectoryLockedException;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.ReadOnlyFileSystem;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.OpenedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** Takes a backup from the data directory of a replica, which may be running. */
public record OnlineBackup(UUID clusterId, boolean isUnauthenticated, int replicaId, Path dataDirectory) {
    /**
     * Backs up every command that was acknowledged before this call, in a state that a majority agrees on. If it finds a
     * damaged file of details, it has the replica repair that, and begins again.
     */
    public BackupHeader copyNewCheckpoint(ClusterAdministrator administrator, Path file, BackupProgress progress)
            throws IOException, InterruptedException {
        Set<Long> reportedFileIds = new HashSet<>();
        while (true) {
            try {
                return copyAgreedCheckpoint(administrator, file, progress);
            } catch (DamagedFileException e) {
                long fileId = CheckpointStore.parseDetailsFileId(e.getPath());
                if (fileId < 0
                        || !reportedFileIds.add(fileId)
                        || !administrator.repairDetails(replicaId, Math.toIntExact(fileId))) {
                    throw e;
                }
            }
        }
    }

    private BackupHeader copyAgreedCheckpoint(ClusterAdministrator administrator, Path file, BackupProgress progress)
            throws IOException, InterruptedException {
        try (CheckpointCandidates<PinnedCheckpoint> candidates = new CheckpointCandidates<>()) {
            PinnedCheckpoint agreed =
                    administrator.waitForAgreedCheckpoint(replicaId, round -> findAgreed(round, candidates));
            candidates.closeOthers(agreed);
            try (BackupSource source = agreed.createSource()) {
                return BackupWriter.write(source, clusterId, isUnauthenticated, file, progress);
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** Backs up what this replica has stored, without a cluster: its last checkpoint and the log after it. */
    public BackupHeader copyStoredCheckpoint(Path file, BackupProgress progress) throws IOException {
        requireOneHistory();
        try (PinnedCheckpoint pinned = new PinnedCheckpoint(dataDirectory);
                BackupSource source = pinned.createSource()) {
            OpenedLog opened = pinned.openLog(dataDirectory);
            try (Log _ = opened.log()) {
                source.replayLog(opened);
            }
            if (source.getPoint().index() == 0) {
                throw new IOException(
                        "dataDirectory=%s has neither a checkpoint nor a log from index=1".formatted(dataDirectory));
            }
            return BackupWriter.write(source, clusterId, isUnauthenticated, file, progress);
        }
    }

    private void requireOneHistory() {
        if (StoredLineages.mayHaveAbandonedFiles(new DiskFileSystem(dataDirectory))) {
            try (ReadOnlyFileSystem files = ReadOnlyFileSystem.openLocked(dataDirectory)) {
                StoredLineages.requireOneHistory(files);
            } catch (DirectoryLockedException _) {
                // The running replica is writing its metadata, and its start has made this check.
            }
        }
    }

    private void requireNewCheckpoint(LogPoint point, ReplicaStatus leader) throws IOException {
        if (point.index() <= leader.commitIndex() || point.term() < leader.term()) {
            throw new IOException(
                    ("dataDirectory=%s is not the one that replicaId=%d runs on: its checkpoint has index=%d and term=%d,"
                                    + " but the cluster had reached index=%d and term=%d")
                            .formatted(
                                    dataDirectory,
                                    replicaId,
                                    point.index(),
                                    point.term(),
                                    leader.commitIndex(),
                                    leader.term()));
        }
    }

    /** Pins the replica's checkpoint if that is new. */
    private Optional<PinnedCheckpoint> findAgreed(
            CheckpointRound round, CheckpointCandidates<PinnedCheckpoint> candidates) {
        if (round.findStatus(replicaId)
                .filter(status -> round.isStored(status) && status.checkpointIndex() > candidates.getLastIndex())
                .isPresent()) {
            try {
                PinnedCheckpoint pinned = new PinnedCheckpoint(dataDirectory);
                candidates.add(pinned);
                requireNewCheckpoint(pinned.getPoint(), round.leader());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        // Learners that are down must not keep the voters from agreeing.
        List<Integer> voterIds = MembershipStatus.findNewest(
                        List.of(round.leader()), round.members().size())
                .voterIds();
        return Optional.ofNullable(candidates.findAgreed(round.members().stream()
                .filter(member -> voterIds.contains(member.replicaId()))
                .map(MemberStatus::status)
                .map(status -> status == null ? List.<StateDigest>of() : status.digests())
                .toList()));
    }
}
