package io.cinnabar.server.security;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.api.http.FreePorts;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.server.Server;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.config.ServerConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TlsMarkerTests {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void loopbackReplicaWithTlsRefusesToStartWithoutItsCredentials(boolean isFormattedWithTls) throws IOException {
        ClusterConfiguration cluster =
                ClusterFormatter.format(directory, List.of(FreePorts.findAddress()), isFormattedWithTls);
        if (!isFormattedWithTls) {
            new CredentialIssuer(directory, cluster).enableTls();
            startServer(cluster).close();
        }
        Path securityDirectory = CredentialIssuer.resolveSecurityDirectory(directory, 1);
        Path movedDirectory = Files.move(securityDirectory, directory.resolve("moved"));

        assertThatThrownBy(() -> startServer(cluster).close()).hasMessageContainingAll("with TLS", "replica.pem");

        Files.move(movedDirectory, securityDirectory);
        startServer(cluster).close();
    }

    private Server startServer(ClusterConfiguration cluster) throws IOException {
        return new Server(
                new ServerConfiguration(
                        cluster,
                        1,
                        ClusterFormatter.resolveReplicaDirectory(directory, 1).resolve(ClusterFormatter.DATA_DIRECTORY),
                        CredentialIssuer.resolveSecurityDirectory(directory, 1),
                        Map.of(),
                        ReplicaSettings.create(
                                EngineSettings.DEFAULT.scheduler(), 1, RouteChoice.AUTO, 1 << 20, 1 << 20),
                        ServerConfiguration.DERIVED_FROM_MACHINE),
                InventoryStateMachine::create);
    }
}
