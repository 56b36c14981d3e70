package io.cinnabar.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.server.config.ClusterFormatter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EnableTlsTests {
    @Test
    void onlyAnInterruptedCommandCanBeRepeated(@TempDir Path directory) throws IOException {
        ClusterFormatter.format(directory, List.of(new ReplicaAddress("127.0.0.1", 7100)), false);
        CredentialIssuer issuer = CredentialIssuer.open(directory);
        Path obstacle = Files.createDirectory(directory.resolve("client-sell.properties"));
        assertThatThrownBy(issuer::enableTls).isInstanceOf(IOException.class);
        Files.delete(obstacle);

        issuer.enableTls();

        assertThat(issuer.listTokens()).hasSize(4);
        assertThatThrownBy(issuer::enableTls).hasMessageContaining("already has a CA");
    }
}
