package io.cinnabar.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.protocol.wire.TokenProof;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.transport.security.Credential;
import io.cinnabar.transport.security.SecurityFiles;
import io.cinnabar.transport.security.ServerSecurity;
import io.cinnabar.transport.security.TokenIdentity;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the holder of another member's key learns from a client, and what it can do with that and the tokens file. */
class TokenProofTests {
    @TempDir
    Path directory;

    private ClusterConfiguration cluster;
    private ClientSettings settings;

    @BeforeEach
    void formatCluster() throws Exception {
        cluster = ClusterFormatter.format(
                directory,
                List.of(7010, 7020, 7030).stream()
                        .map(port -> ReplicaAddress.parse("127.0.0.1:" + port))
                        .toList(),
                true);
        settings = ClientSettings.load(directory.resolve("client-sell.properties"));
    }

    @Test
    void aListenerGetsAProofThatNoOtherReplicaAccepts() throws Exception {
        String received = receiveToken(readCredential(3));

        assertThat(received).doesNotContain(settings.token().substring(0, "v2.sell.".length() + 8));
        assertThat(TokenProof.parse(received).hasSigned(readCredential(3).certificate()))
                .isTrue();
        assertThat(TokenProof.parse(received).hasSigned(readCredential(1).certificate()))
                .isFalse();
    }

    @Test
    void onlyTheTokensOwnKeyAndOwnerAreAccepted() throws Exception {
        TokenProof proof = TokenProof.create(settings.token(), readCredential(1).certificate());
        TokenProof other = TokenProof.create(
                "v2.sell." + TokenProof.generateSecret(), readCredential(1).certificate());
        List<TokenProof> proofs = List.of(
                proof,
                new TokenProof(proof.owner(), proof.tokenHash(), other.publicKey(), other.signature()),
                new TokenProof("v2.admin", proof.tokenHash(), proof.publicKey(), proof.signature()));
        CredentialIssuer.open(directory).rotateToken("sell");

        try (ServerSecurity security =
                ServerSecurity.load(CredentialIssuer.resolveSecurityDirectory(directory, 1), cluster, 1, 0)) {
            assertThat(proofs)
                    .map(candidate -> security.getAuthenticator()
                            .findRole(new TokenIdentity(
                                    candidate.tokenHash(), candidate.owner(), candidate.computeKeyHash())))
                    .containsExactly(Role.SELL, null, null);
        }
    }

    private Credential readCredential(int replicaId) throws Exception {
        return Credential.parse(Files.readString(CredentialIssuer.resolveSecurityDirectory(directory, replicaId)
                .resolve(SecurityFiles.REPLICA_CREDENTIAL)));
    }

    /** Returns the token field of the hello that a client sends to a listener with {@code credential}. */
    private String receiveToken(Credential credential) throws Exception {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        store.setKeyEntry("key", credential.key(), new char[0], new Certificate[] {credential.certificate()});
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, new char[0]);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        try (ServerSocket listener =
                        context.getServerSocketFactory().createServerSocket(0, 1, InetAddress.getLoopbackAddress());
                CinnabarClient _ = CinnabarClient.connect(settings.toBuilder()
                        .addresses(List.of("127.0.0.1:" + listener.getLocalPort()))
                        .build());
                Socket socket = listener.accept()) {
            int length = new ByteReader(socket.getInputStream().readNBytes(Frame.HEADER_BYTES)).readInt();
            return ClientHello.decode(socket.getInputStream().readNBytes(length))
                    .token();
        }
    }
}
