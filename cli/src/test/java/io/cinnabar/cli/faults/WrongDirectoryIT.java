package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.localcluster.LocalCluster;
import io.cinnabar.localcluster.LocalClusterOptions;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A replica is started with a directory or a peer that is not its own. */
class WrongDirectoryIT extends ClusterUnderLoad {
    @Test
    void foreignOrLockedDirectoryIsRefusedAndUnchanged() throws IOException {
        startCluster(3);
        try (LocalCluster otherCluster = LocalCluster.format(LocalClusterOptions.ofReplicaCount(3))) {
            cluster.killReplicas(List.of(2));
            assertStartIsRefused(
                    otherCluster.getReplica(2).getDataDirectory(),
                    cluster.getClientSettings().clusterId().toString(),
                    ClientSettings.load(otherCluster.getClientPropertiesFile())
                            .clusterId()
                            .toString());
        }

        cluster.killReplicas(List.of(3));
        assertStartIsRefused(cluster.getProcesses().getReplica(3).getDataDirectory(), "replicaId=2", "replicaId=3");
        cluster.recoverAll();

        cluster.pauseReplicas(List.of(2));
        Polling.sleepMillis(500);
        assertStartIsRefused(cluster.getProcesses().getReplica(2).getDataDirectory(), "lock");
        cluster.recoverAll();
        load.stopAndAudit();
    }

    @Test
    void peerOfAnotherClusterIsRefused() throws IOException {
        startCluster(3);
        try (LocalCluster otherCluster = LocalCluster.format(LocalClusterOptions.ofReplicaCount(3));
                CinnabarClient otherClient =
                        CinnabarClient.connect(ClientSettings.load(otherCluster.getClientPropertiesFile()))) {
            // If replica 2 were accepted as a peer, the only running replica of the other cluster would have a
            // majority.
            List<ReplicaAddress> addresses = new ArrayList<>(otherCluster.getAddresses());
            addresses.set(1, cluster.getProcesses().getAddresses().get(1));
            ReplicaProcess foreignReplica = otherCluster.getReplica(1);
            foreignReplica.start(
                    "--replicas",
                    addresses.stream().map(ReplicaAddress::toString).collect(Collectors.joining(",")));
            String clusterId = cluster.getClientSettings().clusterId().toString();
            Polling.waitUntil(
                    "the foreign replica logs clusterId=" + clusterId,
                    () -> foreignReplica.readLogTail().contains(clusterId));

            load.stopAndAudit();

            ReplicaStatus status =
                    otherClient.administer(1, AdminRequest.GET_STATUS).join();
            assertThat(status.term()).isZero();
            assertThat(status.commitIndex()).isZero();
        }
    }

    private void assertStartIsRefused(Path dataDirectory, String... expectedTexts) throws IOException {
        Map<Path, String> filesBefore = describeFiles(dataDirectory);
        List<String> command = List.of(
                Installation.installLauncher().toString(),
                "start",
                cluster.getProcesses().getDirectory().resolve("replica-2").toString(),
                "--exit-with-parent",
                "--data-directory",
                dataDirectory.toString());
        try (ReplicaProcess process =
                new ReplicaProcess(command, dataDirectory, Files.createTempFile(directory, "refused", ".log"))) {
            process.start();
            Polling.waitUntil("the process exits", () -> !process.isRunning());
            assertThat(process.getUnexpectedExitStatus().orElseThrow()).isNotZero();
            assertThat(process.readLogTail()).contains(dataDirectory.toString()).contains(expectedTexts);
        }
        assertThat(describeFiles(dataDirectory)).isEqualTo(filesBefore);
    }

    /** Omits the empty lock file, which a start creates before it can read anything. */
    private static Map<Path, String> describeFiles(Path dataDirectory) throws IOException {
        Map<Path, String> descriptions = new TreeMap<>();
        try (Stream<Path> files = Files.list(dataDirectory)) {
            for (Path file : files.filter(path -> !path.endsWith("lock")).toList()) {
                descriptions.put(
                        file, Files.getLastModifiedTime(file) + " " + Arrays.hashCode(Files.readAllBytes(file)));
            }
        }
        return descriptions;
    }
}
