package io.cinnabar.server.backup;

import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.client.admin.MemberStatus;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.OpenedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** Takes a backup from the data directory of a replica, which may be running. */
public record OnlineBackup(UUID clusterId, boolean isUnauthenticated, int replicaId, Path dataDirectory) {

    /** Backs up every command that was acknowledged before this call, in a state that a majority agrees on. */
    public BackupHeader copyNewCheckpoint(ClusterAdministrator administrator, Path file, BackupProgress progress)
            throws IOException, InterruptedException {
        if (administrator.storeCheckpoint().contains(replicaId)) {
            throw new IOException("replicaId=%d did not store a new checkpoint".formatted(replicaId));
        }
        try (PinnedCheckpoint pinned = new PinnedCheckpoint(dataDirectory);
                BackupSource source = pinned.createSource()) {
            requireAgreement(pinned.getCheckpoint(), administrator.getStatuses());
            return BackupWriter.write(source, clusterId, isUnauthenticated, file, progress);
        }
    }

    /** Backs up what this replica has stored, without a cluster: its last checkpoint and the log after it. */
    public BackupHeader copyStoredCheckpoint(Path file, BackupProgress progress) throws IOException {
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

    private void requireAgreement(Checkpoint checkpoint, List<MemberStatus> members) throws IOException {
        StateDigest digest = new StateDigest(
                checkpoint.getPoint().index(), checkpoint.getPoint().position(), checkpoint.getDigest());
        long agreeingCount = members.stream()
                .map(MemberStatus::status)
                .filter(status -> status != null && status.digests().contains(digest))
                .count();
        if (agreeingCount <= members.size() / 2) {
            throw new IOException("only %d of %d replicas report the digest of the checkpoint at index=%d in %s"
                    .formatted(agreeingCount, members.size(), digest.index(), dataDirectory));
        }
    }
}
