package io.cinnabar.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.transport.security.ServerSecurity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFormatterTests {
    @TempDir
    Path root;

    @Test
    void containerHostNameGetsACertificateThatLoads(@TempDir Path directory) throws IOException {
        ClusterConfiguration cluster =
                new ClusterConfiguration(UUID.randomUUID(), List.of(ReplicaAddress.parse("shop_cinnabar_1:7100")));

        CredentialIssuer.format(directory, cluster, true);

        try (ServerSecurity security =
                ServerSecurity.load(CredentialIssuer.resolveSecurityDirectory(directory, 1), cluster, 1, 0)) {
            assertThat(security.isTlsEnabled()).isTrue();
        }
    }

    @Test
    void replicasWithOverlappingPortsAreRefusedBeforeAnyFileIsWritten() throws IOException {
        assertThatThrownBy(() -> format("127.0.0.1:7100", "127.0.0.1:7105", "localhost:7103"))
                .hasMessageContaining("address=127.0.0.1:7105 and address=localhost:7103 overlap");
        assertThat(root).isEmptyDirectory();

        Path cluster = format("127.0.0.1:7100", "127.0.0.1:7103", "127.0.0.2:7101");

        assertThatThrownBy(() -> ReplicaReplacer.replace(
                        cluster, 3, ReplicaAddress.parse("127.0.0.1:7105"), root.resolve("successor")))
                .hasMessageContaining("overlap");
        assertThat(root.resolve("successor")).doesNotExist();
    }

    @Test
    void replaceUpdatesSettingsThroughSymbolicLinks() throws IOException {
        Path cluster = format("127.0.0.1:7100", "127.0.0.1:7103", "127.0.0.1:7106");
        Path linkedDirectory = Files.move(cluster.resolve("replica-1"), root.resolve("first"));
        Files.createSymbolicLink(cluster.resolve("replica-1"), linkedDirectory);
        Path linkedFile = Files.move(cluster.resolve("replica-2/cinnabar.properties"), root.resolve("second"));
        Files.createSymbolicLink(cluster.resolve("replica-2/cinnabar.properties"), linkedFile);
        Files.createSymbolicLink(cluster.resolve("current"), cluster);
        Path link = Files.createSymbolicLink(root.resolve("production"), cluster);

        ReplicaReplacer.replace(link, 3, ReplicaAddress.parse("127.0.0.1:7200"), root.resolve("successor"));

        assertThat(List.of(
                        cluster.resolve("client.properties"),
                        linkedDirectory.resolve("cinnabar.properties"),
                        linkedFile))
                .allSatisfy(file -> assertThat(file).content().contains("127.0.0.1:7200"));
    }

    private Path format(String... addresses) throws IOException {
        Path cluster = root.resolve("cluster");
        ClusterFormatter.format(
                cluster, Stream.of(addresses).map(ReplicaAddress::parse).toList(), false);
        return cluster;
    }

    @Test
    void otherUsersCanReadNoDataOrCredential() throws IOException {
        Path cluster = root.resolve("cluster");
        ClusterFormatter.format(cluster, List.of(new ReplicaAddress("127.0.0.1", 7100)), true);
        ReplicaReplacer.replace(cluster, 1, new ReplicaAddress("127.0.0.1", 7200), cluster.resolve("successor"));

        try (Stream<Path> walk = Files.walk(cluster)) {
            List<Path> paths = walk.toList();
            assertThat(paths)
                    .contains(
                            cluster.resolve("replica-1/data/metadata-2"),
                            cluster.resolve("successor/security/replica.pem"));
            for (Path path : paths) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                        .as("the mode of %s", path)
                        .isEqualTo(Files.isDirectory(path) ? "rwx------" : "rw-------");
            }
        }
    }
}
