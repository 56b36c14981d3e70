package io.cinnabar.peers.aeron;

import io.aeron.archive.Archive;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ClusterBackup;
import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.peers.replica.PortLayout;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a lost disk in the fastest way that Aeron Cluster offers: {@link ClusterBackup} copies the leader's latest
 * snapshot. Left alone, the replica would replay the log from its first entry.
 */
final class BackupRestore {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupRestore.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private BackupRestore() {}

    /** Fills the archive and the cluster directory. The replica's media driver must run, and its archive must not. */
    static void restoreFromCluster(AeronSettings settings) throws IOException {
        LOGGER.info("copying the snapshot");
        ClusterBackup.Context context = createBackupContext(settings);
        // A sync for each block would stop the stream each time, and nothing counts on the copy until it is complete.
        try (Archive _ = Archive.launch(settings.createArchiveContext().fileSyncLevel(0));
                ClusterBackup _ = ClusterBackup.launch(context)) {
            EpochClock.waitUntil(
                    "the backup records the live log",
                    TIMEOUT,
                    POLL_INTERVAL,
                    () -> ClusterBackup.State.get(context.stateCounter()) == ClusterBackup.State.BACKING_UP);
        }
        syncFiles(settings.getArchiveDirectory().toPath());
        LOGGER.info("copied the snapshot");
    }

    private static void syncFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList()) {
                try (FileChannel channel = FileChannel.open(path)) {
                    channel.force(true);
                }
            }
        }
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
                .sourceType(ClusterBackup.SourceType.LEADER)
                .initialReplayStart(ClusterBackup.Configuration.ReplayStart.LATEST_SNAPSHOT)
                .clusterBackupResponseTimeoutNs(TimeUnit.SECONDS.toNanos(1))
                .errorHandler(AeronReplica::logError);
    }
}
