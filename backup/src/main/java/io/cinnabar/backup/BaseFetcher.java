package io.cinnabar.backup;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.client.admin.MemberStatus;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.admin.ArchiveRead;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.StateDigest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Takes a base backup over the network, of a checkpoint whose digest a majority reports. Confined to one thread. */
final class BaseFetcher {
    private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMinutes(10);
    private static final long AGREEMENT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final long POLL_MILLIS = 5;
    private static final BackupStream.Status[] STATUSES = BackupStream.Status.values();

    private final CinnabarClient client;
    private final ClusterAdministrator administrator;
    private final ArchiveDirectory directory;
    private int attemptCount;

    BaseFetcher(CinnabarClient client, ArchiveDirectory directory) {
        this.client = client;
        this.directory = directory;
        administrator = new ClusterAdministrator(client, CHECKPOINT_TIMEOUT);
    }

    /** The base has every command that was acknowledged before this call. */
    BackupHeader fetchBase() throws IOException, InterruptedException {
        int replicaId = chooseReplica();
        administrator.waitForAgreedCheckpoint(replicaId, round -> {
            ReplicaStatus status = round.findStatus(replicaId)
                    .orElseThrow(() -> new IllegalStateException("replicaId=%d does not answer".formatted(replicaId)));
            return Optional.of(status).filter(round::isStored);
        });
        long sessionId = UUID.randomUUID().getLeastSignificantBits();
        ByteReader start = client.submitTo(replicaId, new ArchiveRead(ArchiveRead.Kind.BACKUP_START, sessionId, 0))
                .join();
        if (!start.readBoolean()) {
            throw new IOException(
                    "replicaId=%d serves another backup, or its disk is low on space".formatted(replicaId));
        }
        StateDigest digest = new StateDigest(start.readLong(), start.readLong(), start.readLong());
        waitForAgreement(digest);
        Path download = directory.resetDownload();
        BackupHeader header = BackupWriter.writeFile(download, output -> copyParts(replicaId, sessionId, output));
        if (header.digest() != digest.digest()) {
            Files.delete(download);
            throw new IOException(
                    "the backup of replicaId=%d does not have its checkpoint's digest".formatted(replicaId));
        }
        Files.move(
                download,
                directory.resolveBase(header.point().index(), header.point().logTime()));
        directory.openFiles().syncDirectory();
        return header;
    }

    /** Prefers followers, and takes another one after each attempt. */
    private int chooseReplica() throws IOException {
        List<ReplicaStatus> complete = administrator.getStatuses().stream()
                .map(MemberStatus::status)
                .filter(status -> status != null && status.isFullMember())
                .toList();
        List<ReplicaStatus> followers = complete.stream()
                .filter(status -> status.role() != ReplicaStatus.Role.LEADER)
                .toList();
        List<ReplicaStatus> candidates = followers.isEmpty() ? complete : followers;
        if (candidates.isEmpty()) {
            throw new IOException("no replica is a complete copy");
        }
        return candidates.get(Math.floorMod(attemptCount++, candidates.size())).replicaId();
    }

    private void waitForAgreement(StateDigest digest) throws IOException, InterruptedException {
        for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < AGREEMENT_TIMEOUT_NANOS; ) {
            if (ClusterAdministrator.isMajority(
                    administrator.getStatuses(), status -> status.digests().contains(digest))) {
                return;
            }
            Thread.sleep(10 * POLL_MILLIS);
        }
        throw new IOException("no majority reports the digest at index=" + digest.index());
    }

    private BackupHeader copyParts(int replicaId, long sessionId, OutputStream output) throws IOException {
        for (long partIndex = 0; ; ) {
            ByteReader part = client.submitTo(
                            replicaId, new ArchiveRead(ArchiveRead.Kind.BACKUP_PART, sessionId, partIndex))
                    .join();
            switch (part.readEnum(STATUSES)) {
                case PENDING -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS));
                case BODY -> {
                    output.write(part.getArray(), part.getOffset(), part.getRemaining());
                    partIndex++;
                }
                case HEADER -> {
                    return BackupHeader.decode(part.readBytes(part.getRemaining()));
                }
                case FAILED -> throw new IOException("replicaId=%d: %s".formatted(replicaId, part.readString()));
            }
        }
    }
}
