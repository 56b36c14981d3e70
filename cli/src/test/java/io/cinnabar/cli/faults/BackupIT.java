package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.backup.BackupHeader;
import io.cinnabar.backup.OnlineBackup;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.localcluster.LocalCluster;
import io.cinnabar.localcluster.LocalClusterOptions;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
@Timeout(300)
class BackupIT {
    @Test
    void onlineBackupDoesNotWaitForAReplicaThatIsCutOff(@TempDir Path directory)
            throws IOException, InterruptedException {
        Installation.installLauncher();
        try (LocalCluster cluster =
                        LocalCluster.start(LocalClusterOptions.ofReplicaCount(3).withPeerProxies(true));
                CinnabarClient client =
                        CinnabarClient.connect(ClientSettings.load(cluster.getClientPropertiesFile()))) {
            ClusterAdministrator administrator = new ClusterAdministrator(client, Duration.ofHours(1));
            administrator.waitUntilHealthy();
            long commitIndex = administrator.transferLeadership(1).commitIndex();
            cluster.getPeerNetwork().orElseThrow().blockBothWays(List.of(1, 2), List.of(3));

            BackupHeader header = new OnlineBackup(
                            new UUID(1, 2), true, 1, cluster.getDirectory().resolve("replica-1/data"))
                    .copyNewCheckpoint(administrator, directory.resolve("backup"), (_, _) -> {});

            assertThat(header.point().index()).isGreaterThan(commitIndex);
        }
    }

    @Test
    void backupsOfAllReplicasRunTogether(@TempDir Path directory) throws Exception {
        Installation.installLauncher();
        try (LocalCluster cluster = LocalCluster.start(LocalClusterOptions.ofReplicaCount(3));
                CinnabarClient client = CinnabarClient.connect(ClientSettings.load(cluster.getClientPropertiesFile()));
                ExecutorService threads = Executors.newCachedThreadPool()) {
            ClusterAdministrator administrator = new ClusterAdministrator(client, Duration.ofMinutes(2));
            administrator.waitUntilHealthy();
            List<Callable<Void>> tasks = new ArrayList<>();
            for (int replicaId = 1; replicaId <= 3; replicaId++) {
                OnlineBackup backup = new OnlineBackup(
                        new UUID(1, 2),
                        true,
                        replicaId,
                        cluster.getDirectory().resolve("replica-%d/data".formatted(replicaId)));
                Path outputDirectory = Files.createDirectory(directory.resolve("backups-" + replicaId));
                tasks.add(() -> {
                    for (int round = 0; round < 6; round++) {
                        backup.copyNewCheckpoint(
                                administrator, outputDirectory.resolve("backup-" + round), (_, _) -> {});
                    }
                    return null;
                });
            }

            assertThat(threads.invokeAll(tasks))
                    .allSatisfy(task -> assertThat(task).succeedsWithin(Duration.ZERO));
        }
    }

    /** Replica 1 starts each checkpoint first, so its peers are still busy when the second marker arrives, and skip it. */
    @Test
    void backupSucceedsAlthoughOnlyItsReplicaTakesALaterCheckpoint(@TempDir Path directory) throws Exception {
        Installation.installLauncher();
        try (LocalCluster cluster = LocalCluster.start(LocalClusterOptions.ofReplicaCount(3));
                CinnabarClient client = CinnabarClient.connect(ClientSettings.load(cluster.getClientPropertiesFile()));
                ExecutorService threads = Executors.newCachedThreadPool()) {
            ClusterAdministrator administrator = new ClusterAdministrator(client, Duration.ofMinutes(2));
            administrator.waitUntilHealthy();
            long commitIndex = administrator.transferLeadership(1).commitIndex();
            OnlineBackup backup = new OnlineBackup(
                    new UUID(1, 2), true, 1, cluster.getDirectory().resolve("replica-1/data"));

            Future<BackupHeader> header = threads.submit(
                    () -> backup.copyNewCheckpoint(administrator, directory.resolve("backup"), (_, _) -> {}));
            ReplicaStatus status;
            do {
                status = client.administer(1, AdminRequest.GET_STATUS).join();
            } while (!header.isDone() && (status.checkpointIndex() <= commitIndex || status.isCheckpointing()));
            client.administer(1, AdminRequest.CHECKPOINT).join();

            assertThat(header.get().point().index()).isGreaterThan(commitIndex);
        }
    }
}
