package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A replica on a machine that nobody has prepared: no AOT cache, and a low limit on open files. */
@Tag("full")
@Timeout(300)
class FirstStartIT {
    private static final int DESCRIPTOR_LIMIT = 512;

    @Test
    void servesWithoutRecordingACacheAndSurvivesTooManyConnections(@TempDir Path directory)
            throws IOException, InterruptedException {
        Path home = directory.resolve("installation");
        Path cluster = directory.resolve("cluster");
        Path replica = ClusterFormatter.resolveReplicaDirectory(cluster, 1);
        List<ReplicaAddress> addresses = EmbeddedCluster.findFreeAddresses(1);
        ClusterFormatter.format(cluster, addresses, false);
        List<String> command = List.of(
                "bash",
                "-c",
                "ulimit -n %d && exec \"$0\" start \"$1\" --exit-with-parent".formatted(DESCRIPTOR_LIMIT),
                Installation.copyLauncher(home).toString(),
                replica.toString());
        List<Socket> sockets = new ArrayList<>();
        try (ReplicaProcess process = new ReplicaProcess(command, replica, directory.resolve("replica.log"));
                CinnabarClient client =
                        CinnabarClient.connect(ClientSettings.load(cluster.resolve("client.properties")))) {
            process.start();
            ClusterAdministrator administrator = new ClusterAdministrator(client, Polling.PROGRESS_TIMEOUT);
            Polling.waitUntil(
                    "the replica serves HTTP", () -> process.readLogTail().contains("serving HTTP"));
            assertThat(administrator.storeCheckpoint()).isEmpty();
            assertThat(home.resolve("lib")).isDirectoryNotContaining("glob:**.aot*");

            while (sockets.size() < DESCRIPTOR_LIMIT) {
                ReplicaAddress address = addresses.getFirst();
                InetSocketAddress target =
                        sockets.size() % 2 == 0 ? address.resolveClientAddress() : address.resolveHttpAddress();
                sockets.add(new Socket(target.getAddress(), target.getPort()));
            }
            Polling.waitUntil(
                    "the replica closes a connection",
                    () -> process.readLogTail().contains("open files"));
            assertThat(administrator.storeCheckpoint()).isEmpty();
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }
}
