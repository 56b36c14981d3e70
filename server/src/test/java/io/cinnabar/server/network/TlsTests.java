package io.cinnabar.server.network;

import static io.cinnabar.protocol.SoftwareVersion.FORMAT_VERSIONS;
import static io.cinnabar.server.network.Failures.assertNotApplied;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.CinnabarException.Reason;
import io.cinnabar.client.transport.FramedConnection;
import io.cinnabar.client.transport.Transport;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.Member;
import io.cinnabar.protocol.wire.PeerHello;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.transport.PeerSettings;
import io.cinnabar.transport.security.ServerSecurity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Who is accepted when TLS is on, and how that changes while a replica runs. */
@Timeout(60)
final class TlsTests {
    private TestCluster cluster;
    private FakeHandler handler;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 3, true);
        handler = cluster.startListeners().getFirst();
    }

    @AfterEach
    void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void eachRolePermitsExactlyItsRequests() throws IOException {
        Echo administrative = Echo.createCommand(Echo.ADMINISTRATIVE_VALUE);
        CinnabarClient reader = cluster.connect(cluster.directory.resolve("client-read.properties"));
        CinnabarClient seller = cluster.connect(cluster.directory.resolve("client-sell.properties"));
        assertNotApplied(reader.submitTo(1, Echo.createCommand(1)), Reason.FORBIDDEN);
        assertNotApplied(seller.submitTo(1, administrative), Reason.FORBIDDEN);
        assertNotApplied(seller.administer(1, AdminRequest.CHECKPOINT), Reason.FORBIDDEN);
        assertThat(handler.batches).isEmpty();
        assertThat(handler.adminRequests).isEmpty();

        assertThat(reader.submit(Echo.createRead(1)).join()).isEqualTo(1);
        assertThat(reader.administer(3, AdminRequest.GET_STATUS).join().replicaId())
                .isEqualTo(3);
        assertThat(seller.submit(new Echo(true, 2, 300_000)).join()).isEqualTo(2);
        CinnabarClient admin = cluster.connect(cluster.loadClientSettings());
        assertThat(admin.submit(administrative).join()).isEqualTo(Echo.ADMINISTRATIVE_VALUE);
        admin.administer(1, AdminRequest.CHECKPOINT).join();
        assertThat(handler.adminRequests).containsExactly(AdminRequest.CHECKPOINT);
    }

    @Test
    void refusesAClientWithoutAValidTokenOrWithoutTls() throws IOException {
        Echo read = Echo.createRead(1);
        assertNotApplied(
                cluster.connect(cluster.loadClientSettings().token(null)).submit(read), Reason.UNAUTHENTICATED);
        assertNotApplied(
                cluster.connect(cluster.loadClientSettings().token("wrong")).submit(read), Reason.UNAUTHENTICATED);
        CinnabarClient plain = cluster.connect(cluster.loadClientSettings()
                .token(null)
                .certificateAuthority(null)
                .requestTimeout(Duration.ofSeconds(5)));
        assertNotApplied(plain.submit(read), Reason.UNAUTHENTICATED);
        assertThat(handler.batches).isEmpty();
    }

    @Test
    void clientRefusesACertificateOfAnotherAuthority(@TempDir Path otherDirectory) throws IOException {
        cluster.closeLater(new TestCluster(otherDirectory, 1, true));
        CinnabarClient client =
                cluster.connect(cluster.loadClientSettings().certificateAuthority(otherDirectory.resolve("ca.pem")));
        assertNotApplied(client.submit(Echo.createRead(1)), Reason.UNAUTHENTICATED);
    }

    @Test
    void tokensAreIssuedAndRevokedWithoutARestart() throws IOException {
        CinnabarClient unaffected = cluster.connect(cluster.loadClientSettings());
        CinnabarClient kiosk = cluster.connect(cluster.issuer.issueToken("kiosk", Role.SELL));
        await().ignoreExceptions()
                .until(() -> kiosk.submitTo(1, Echo.createCommand(1)).join() == 1);

        cluster.issuer.revokeToken("kiosk");
        await().untilAsserted(() -> assertNotApplied(kiosk.submit(Echo.createRead(1)), Reason.UNAUTHENTICATED));
        assertThat(unaffected.submitTo(1, Echo.createCommand(2)).join()).isEqualTo(2);
    }

    @Test
    void certificateRotatesWithoutARestartAndSurvivesAnInvalidFile() throws Exception {
        Certificate original = fetchCertificate();
        Path securityDirectory = cluster.issuer.issueCertificate(1);
        await().until(() -> !fetchCertificate().equals(original));

        Certificate rotated = fetchCertificate();
        Files.writeString(securityDirectory.resolve("replica.pem"), "truncated");
        // The new token shows that a reload has run since the file was damaged.
        CinnabarClient witness = cluster.connect(cluster.issuer.issueToken("witness", Role.READ));
        await().ignoreExceptions()
                .until(() -> witness.submitTo(1, Echo.createRead(1)).join() == 1);
        assertThat(fetchCertificate()).isEqualTo(rotated);
    }

    @Test
    void peerPortAcceptsOnlyTheCertificateOfTheClaimedReplica(@TempDir Path otherDirectory) throws Exception {
        RecordingListener listener = new RecordingListener();
        cluster.startTransport(1, PeerSettings.DEFAULT, listener);
        // The same cluster id and subjects, signed by another CA.
        CredentialIssuer.format(otherDirectory, cluster.configuration, true);
        Path foreignCredential =
                CredentialIssuer.resolveSecurityDirectory(otherDirectory, 2).resolve("replica.pem");
        SslContext foreign = createClientContext()
                .keyManager(foreignCredential.toFile(), foreignCredential.toFile())
                .build();
        SslContext anonymous = createClientContext().build();
        ServerSecurity second = cluster.loadSecurity(2);
        ServerSecurity third = cluster.loadSecurity(3);

        assertThat(tryDialAsReplicaTwo(channel -> {})).isFalse();
        assertThat(tryDialAsReplicaTwo(channel -> channel.pipeline().addLast(anonymous.newHandler(channel.alloc()))))
                .isFalse();
        assertThat(tryDialAsReplicaTwo(channel -> channel.pipeline().addLast(foreign.newHandler(channel.alloc()))))
                .isFalse();
        assertThat(tryDialAsReplicaTwo(channel -> third.securePeerChannel(channel, true)))
                .isFalse();
        List<Member> asSuccessor = new ArrayList<>(cluster.listMembers());
        asSuccessor.set(1, new Member(1, asSuccessor.get(1).address()));
        assertThat(tryDialAsReplicaTwo(channel -> second.securePeerChannel(channel, true), asSuccessor))
                .isFalse();
        assertThat(listener.connectedPeers).isEmpty();
        assertThat(listener.disconnections).isEmpty();
        assertThat(tryDialAsReplicaTwo(channel -> second.securePeerChannel(channel, true)))
                .isTrue();
    }

    private SslContextBuilder createClientContext() {
        return SslContextBuilder.forClient()
                .trustManager(cluster.directory.resolve("ca.pem").toFile())
                .endpointIdentificationAlgorithm(null);
    }

    private boolean tryDialAsReplicaTwo(Consumer<Channel> addTls) {
        return tryDialAsReplicaTwo(addTls, cluster.listMembers());
    }

    /** Returns whether replica 1 answers the hello. */
    private boolean tryDialAsReplicaTwo(Consumer<Channel> addTls, List<Member> members) {
        CompletableFuture<Boolean> isAccepted = new CompletableFuture<>();
        EventLoopGroup eventLoops = Transport.createEventLoops("test", 1);
        Transport.connect(
                cluster.configuration.getAddress(1).resolvePeerAddress(),
                eventLoops.next(),
                new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        addTls.accept(channel);
                        channel.closeFuture().addListener(closed -> isAccepted.complete(false));
                        channel.pipeline().addLast(new FramedConnection(channel) {
                            @Override
                            public void channelActive(ChannelHandlerContext context) {
                                writeFrame(
                                        FrameType.PEER_HELLO,
                                        0,
                                        new PeerHello(
                                                        cluster.configuration.clusterId(),
                                                        2,
                                                        1,
                                                        0,
                                                        7,
                                                        members,
                                                        FORMAT_VERSIONS)
                                                .encode());
                            }

                            @Override
                            protected void handleFrame(FrameType type, int frameId, byte[] payload) {
                                isAccepted.complete(type == FrameType.PEER_HELLO);
                            }
                        });
                    }
                });
        try {
            return isAccepted.join();
        } finally {
            Transport.shutDown(eventLoops);
        }
    }

    /** Connects as an HTTPS client would: with the JDK's TLS, checking the host name. */
    private Certificate fetchCertificate() throws Exception {
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        try (InputStream input = Files.newInputStream(cluster.directory.resolve("ca.pem"))) {
            trustStore.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trustStore);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        try (SSLSocket socket = (SSLSocket) context.getSocketFactory()
                .createSocket("127.0.0.1", cluster.configuration.getAddress(1).port())) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            socket.setSSLParameters(parameters);
            socket.startHandshake();
            assertThat(socket.getSession().getProtocol()).isEqualTo("TLSv1.3");
            return socket.getSession().getPeerCertificates()[0];
        }
    }
}
