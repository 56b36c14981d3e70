package io.cinnabar.peers.aeron;

import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ClusterBackup;
import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.peers.client.ControlBatches;
import io.cinnabar.peers.replica.BatchFormat;
import io.cinnabar.peers.replica.PortLayout;
import io.cinnabar.peers.replica.StatusEndpoint;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a lost disk in the fastest way that Aeron Cluster offers: the cluster takes a snapshot, which stops it
 * meanwhile, and {@link ClusterBackup} copies that. Left alone, the replica would replay the log from its first entry.
 */
final class BackupRestore {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupRestore.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private BackupRestore() {}

    /** Fills the archive and the cluster directory. The replica's media driver and archive must be running. */
    static void restoreFromCluster(AeronSettings settings) {
        takeSnapshot(settings);
        LOGGER.info("copying the snapshot");
        ClusterBackup.Context context = createBackupContext(settings);
        try (ClusterBackup _ = ClusterBackup.launch(context)) {
            EpochClock.waitUntil(
                    "the backup records the live log",
                    TIMEOUT,
                    POLL_INTERVAL,
                    () -> ClusterBackup.State.get(context.stateCounter()) == ClusterBackup.State.BACKING_UP);
        }
        LOGGER.info("copied the snapshot");
    }

    private static void takeSnapshot(AeronSettings settings) {
        PortLayout ports = settings.arguments().ports();
        long minIndex = StatusEndpoint.fetchStatuses(ports).stream()
                .mapToLong(ReplicaStatus::commitIndex)
                .max()
                .orElse(0);
        try (AeronConnection connection = new AeronConnection(settings.getAeronDirectoryName(), ports)) {
            ControlBatches.appendEntry(connection, BatchFormat.Kind.CHECKPOINT);
        }
        EpochClock.waitUntil(
                "every running replica has the snapshot",
                TIMEOUT,
                POLL_INTERVAL,
                () -> StatusEndpoint.fetchStatuses(ports).stream()
                        .allMatch(status -> status.checkpointIndex() > minIndex));
    }

    private static ClusterBackup.Context createBackupContext(AeronSettings settings) {
        PortLayout ports = settings.arguments().ports();
        String otherEndpoints = ports.streamReplicaIds()
                .filter(id -> id != settings.arguments().replicaId())
                .mapToObj(id -> AeronSettings.Port.CONSENSUS.getEndpoint(ports, id))
                .collect(Collectors.joining(","));
        return new ClusterBackup.Context()
                .aeronDirectoryName(settings.getAeronDirectoryName())
                .archiveContext(settings.createArchiveClientContext())
                .clusterArchiveContext(new AeronArchive.Context()
                        .controlRequestChannel("aeron:udp")
                        .controlResponseChannel(AeronSettings.EPHEMERAL_CHANNEL))
                .clusterDir(settings.getClusterDirectory())
                .markFileDir(settings.getMarkFileDirectory("backup"))
                .clusterConsensusEndpoints(otherEndpoints)
                .consensusChannel(
                        "aeron:udp?term-length=64k|endpoint=" + settings.getEndpoint(AeronSettings.Port.CONSENSUS))
                .catchupEndpoint(PortLayout.HOST + ":0")
                .initialReplayStart(ClusterBackup.Configuration.ReplayStart.LATEST_SNAPSHOT)
                .clusterBackupResponseTimeoutNs(TimeUnit.SECONDS.toNanos(1))
                .errorHandler(AeronReplica::logError);
    }
}
