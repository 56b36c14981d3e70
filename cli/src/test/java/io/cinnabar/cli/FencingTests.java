package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cinnabar.api.http.HttpSettings;
import io.cinnabar.cli.server.StartCommand;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.server.Server;
import io.cinnabar.server.config.ClusterFormatter;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Replaces replica 5 of five whose directories have left the cluster directory, as if for other machines. */
class FencingTests {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String PREDECESSOR = "replica-5";
    private static final String SUCCESSOR = "successor";

    @TempDir
    Path root;

    private final Map<String, Server> servers = new HashMap<>();
    private final List<ReplicaAddress> addresses = EmbeddedCluster.findFreeAddresses(6);
    private final String newAddress = addresses.getLast().toString();
    private CinnabarClient client;

    @BeforeEach
    void startCluster() throws IOException {
        ClusterFormatter.format(root.resolve("cluster"), addresses.subList(0, 5), false);
        for (int replicaId = 1; replicaId <= 5; replicaId++) {
            String name = "replica-" + replicaId;
            Files.move(root.resolve("cluster").resolve(name), root.resolve(name));
            startServer(name);
        }
        client = CinnabarClient.connect(ClientSettings.load(root.resolve("cluster/client.properties")).toBuilder()
                .requestTimeout(TIMEOUT)
                .build());
        SoldSeats.sell(client, 0, 5);
        for (int replicaId = 1; replicaId <= 5; replicaId++) {
            waitUntilVoting(replicaId);
        }
    }

    @AfterEach
    void stopCluster() {
        client.close();
        servers.values().forEach(Server::close);
    }

    @Test
    void runningPredecessorStopsAndNeverStartsAgain() throws IOException {
        Server predecessor = Objects.requireNonNull(servers.get(PREDECESSOR));

        startSuccessor();

        assertStopsAsReplaced(predecessor);
        SoldSeats.sell(client, 5, 10);
        stopServers(servers.keySet().toArray(String[]::new));
        assertThatThrownBy(() -> startServer(PREDECESSOR))
                .hasMessageContaining("replaced by the machine at address=" + newAddress);
    }

    @Test
    void replicaThatWasDownLearnsOfTheReplacementAndRemembersIt() throws IOException {
        stopServers("replica-4", PREDECESSOR);
        startSuccessor();
        waitUntilVoting(5);
        stopServers(SUCCESSOR);
        startServer("replica-4");
        waitUntilVoting(4);
        stopServers(servers.keySet().toArray(String[]::new));

        startServer("replica-4").startHttp(HttpSettings.DEFAULT).join();

        assertStopsAsReplaced(startServer(PREDECESSOR));
        URI uri = URI.create("http://127.0.0.1:%d/v1/cluster"
                .formatted(addresses.get(3).resolveHttpAddress().getPort()));
        try (InputStream body = uri.toURL().openStream()) {
            assertThat(new String(body.readAllBytes(), StandardCharsets.UTF_8)).contains(newAddress);
        }
        try (CinnabarClient newClient = CinnabarClient.connect(ClientSettings.builder()
                .addresses(List.of(addresses.get(3).toString()))
                .discoverMembers(false)
                .build())) {
            assertThat(newClient.getMembers().join()).endsWith(newAddress);
        }
    }

    private void startSuccessor() throws IOException {
        Invocation.run(
                        "replace",
                        root.resolve("cluster").toString(),
                        "--replica=5",
                        "--address=" + newAddress,
                        "--output=" + root.resolve(SUCCESSOR))
                .assertExitCode(0);
        startServer(SUCCESSOR);
    }

    private void assertStopsAsReplaced(Server server) {
        assertThat(server.getFailure())
                .succeedsWithin(TIMEOUT)
                .asString()
                .contains("replaced by the machine at address=" + newAddress);
    }

    private Server startServer(String name) throws IOException {
        Server server = CommandLine.populateCommand(
                        new StartCommand(), root.resolve(name).toString(), "--workers", "1")
                .startServer();
        servers.put(name, server);
        return server;
    }

    private void stopServers(String... names) {
        for (String name : names) {
            Objects.requireNonNull(servers.remove(name)).close();
        }
    }

    private void waitUntilVoting(int replicaId) {
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> client.administer(replicaId, AdminRequest.GET_STATUS)
                        .join()
                        .isVoting());
    }
}
