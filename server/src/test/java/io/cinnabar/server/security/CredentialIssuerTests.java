package io.cinnabar.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.ClientSettings;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.transport.security.Credential;
import io.cinnabar.transport.security.ServerSecurity;
import io.cinnabar.transport.security.TokenEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only reads and writes files: the addresses off loopback are reserved for documentation and are never dialled. */
final class CredentialIssuerTests {
    private static final ClusterConfiguration LOOPBACK =
            createConfiguration("127.0.0.1:7000", "localhost:7010", "[::1]:7020");
    private static final ClusterConfiguration REMOTE =
            createConfiguration("127.0.0.1:7000", "192.0.2.2:7000", "[2001:db8::3]:7000");

    @TempDir
    Path directory;

    @Test
    void loopbackClusterIsPlainAndCannotMoveOffLoopbackWithoutTls() throws IOException {
        CredentialIssuer.format(directory, LOOPBACK, false);
        assertThat(ClientSettings.load(directory.resolve("client.properties")).token())
                .isNull();
        assertThat(isTlsEnabled(1, LOOPBACK, 1)).isFalse();
        assertThatThrownBy(() -> isTlsEnabled(1, REMOTE, 1)).hasMessageContaining("192.0.2.2:7000 is not on loopback");

        new CredentialIssuer(directory, LOOPBACK).enableTls();
        assertThat(isTlsEnabled(1, REMOTE, 1)).isTrue();
    }

    @Test
    void anyOtherAddressTurnsTlsOnAndSecretsStayPrivate() throws IOException {
        CredentialIssuer.format(directory, REMOTE, false);
        assertThat(isTlsEnabled(3, REMOTE, 3)).isTrue();
        Path adminProperties = directory.resolve("client.properties");
        ClientSettings settings = ClientSettings.load(adminProperties);
        assertThat(settings.toString()).doesNotContain(settings.token());
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
                assertThat(Files.readString(file).contains(settings.token())).isEqualTo(file.equals(adminProperties));
            }
        }
    }

    @Test
    void replicaRefusesAnotherReplicasCertificateAndAMissingOne() throws IOException {
        CredentialIssuer.format(directory, LOOPBACK, true);
        assertThatThrownBy(() -> isTlsEnabled(2, LOOPBACK, 1)).hasMessageContainingAll("CN=replica-1", "CN=replica-2");
        Files.delete(CredentialIssuer.resolveSecurityDirectory(directory, 1).resolve("replica.pem"));
        assertThatThrownBy(() -> isTlsEnabled(1, LOOPBACK, 1)).hasMessageContaining("replica.pem");
    }

    @Test
    void keyOfAnotherCertificateIsRefused() throws IOException, GeneralSecurityException {
        CredentialIssuer.format(directory, LOOPBACK, true);
        PrivateKey otherKey =
                CertificateAuthority.generate(LOOPBACK.clusterId()).credential().key();
        for (String name : List.of("replica-1/security/replica.pem", "authority/authority.pem")) {
            Path file = directory.resolve(name);
            Files.writeString(
                    file, new Credential(otherKey, Credential.parseCertificate(Files.readString(file))).encode());
        }

        assertThatThrownBy(() -> isTlsEnabled(1, LOOPBACK, 1)).hasMessageContaining("does not match");
        assertThatThrownBy(() -> CredentialIssuer.open(directory).issueCertificate(2))
                .hasMessageContaining("does not match");
    }

    @Test
    void refusesInvalidChanges() throws IOException {
        CredentialIssuer.format(directory, LOOPBACK, true);
        CredentialIssuer issuer = new CredentialIssuer(directory, LOOPBACK);
        assertThatThrownBy(issuer::enableTls).hasMessageContaining("already has a CA");
        assertThatThrownBy(() -> issuer.issueToken("sell", Role.ADMIN)).hasMessageContaining("already exists");
        assertThatThrownBy(() -> issuer.issueToken("../outside", Role.READ)).hasMessageContaining("name='../outside'");
        assertThatThrownBy(() -> issuer.revokeToken("absent")).hasMessageContaining("name='absent'");
        assertThat(issuer.listTokens())
                .extracting(TokenEntry::role)
                .containsExactly(Role.READ, Role.DETAILS, Role.SELL, Role.ADMIN);
    }

    private boolean isTlsEnabled(int directoryId, ClusterConfiguration configuration, int replicaId)
            throws IOException {
        Path securityDirectory = CredentialIssuer.resolveSecurityDirectory(directory, directoryId);
        try (ServerSecurity security = ServerSecurity.load(securityDirectory, configuration, replicaId, 0)) {
            return security.isTlsEnabled();
        }
    }

    private static ClusterConfiguration createConfiguration(String... addresses) {
        List<ReplicaAddress> parsed =
                Arrays.stream(addresses).map(ReplicaAddress::parse).toList();
        return new ClusterConfiguration(new UUID(1, 2), parsed);
    }
}
