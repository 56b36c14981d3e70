package io.cinnabar.server.backup;

import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.client.admin.MemberStatus;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.OpenedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/** Takes a backup from the data directory of a replica, which may be running. */
public record OnlineBackup(UUID clusterId, boolean isUnauthenticated, int replicaId, Path dataDirectory) {
    /** A later checkpoint, which the peers have not finished, can replace the agreed one before that is pinned. */
    private static final int MAX_ATTEMPT_COUNT = 5;

    /** Backs up every command that was acknowledged before this call, in a state that a majority agrees on. */
    public BackupHeader copyNewCheckpoint(ClusterAdministrator administrator, Path file, BackupProgress progress)
            throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            ReplicaStatus leader = administrator.storeAgreedCheckpoint(replicaId);
            try (PinnedCheckpoint pinned = new PinnedCheckpoint(dataDirectory);
                    BackupSource source = pinned.createSource()) {
                requireNewCheckpoint(source.getPoint(), leader);
                if (isAgreed(pinned.getCheckpoint(), administrator.getStatuses())) {
                    return BackupWriter.write(source, clusterId, isUnauthenticated, file, progress);
                }
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw new IOException(
                            "no majority of the replicas reports the digest of the checkpoint at index=%d in %s"
                                    .formatted(source.getPoint().index(), dataDirectory));
                }
            }
        }
    }

    /** Backs up what this replica has stored, without a cluster: its last checkpoint and the log after it. */
    public BackupHeader copyStoredCheckpoint(Path file, BackupProgress progress) throws IOException {
        if (OldDirectoryConverter.isNeeded(dataDirectory)) {
            try (OldDirectoryConverter converter = new OldDirectoryConverter(
                    dataDirectory, Objects.requireNonNull(file.toAbsolutePath().getParent()))) {
                return converter.copyState(this, file, progress);
            }
        }
        try (PinnedCheckpoint pinned = new PinnedCheckpoint(dataDirectory);
                BackupSource source = pinned.createSource()) {
            OpenedLog opened = pinned.openLog(dataDirectory);
            try (Log _ = opened.log()) {
                source.replayLog(opened, source.getPoint().logTime());
            }
            if (source.getPoint().index() == 0) {
                throw new IOException(
                        "dataDirectory=%s has neither a checkpoint nor a log from index=1".formatted(dataDirectory));
            }
            return BackupWriter.write(source, clusterId, isUnauthenticated, file, progress);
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

    private static boolean isAgreed(Checkpoint checkpoint, List<MemberStatus> members) {
        StateDigest digest = new StateDigest(
                checkpoint.getPoint().index(), checkpoint.getPoint().position(), checkpoint.getDigest());
        long agreeingCount = members.stream()
                .map(MemberStatus::status)
                .filter(status -> status != null && status.digests().contains(digest))
                .count();
        return agreeingCount > members.size() / 2;
    }
}
