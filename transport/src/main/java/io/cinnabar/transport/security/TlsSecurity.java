package io.cinnabar.transport.security;

import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.admin.ReplicaHealth;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** TLS and tokens from a directory whose files may be replaced while the replica runs. */
final class TlsSecurity implements ServerSecurity {
    private static final Logger LOGGER = LoggerFactory.getLogger(TlsSecurity.class);
    private static final long RELOAD_INTERVAL_MILLIS = 500;

    private final UUID clusterId;
    private final long generation;
    private final Reloadable<TlsContexts> contexts;
    private final TokenRegistry tokens;
    private final CompletableFuture<Boolean> isRetired = new CompletableFuture<>();
    private final @Nullable Predecessors predecessors;
    private final ScheduledExecutorService reloader = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("security-reload").daemon().factory());

    private TlsSecurity(Path directory, ReplicaSubject subject) throws IOException {
        this.clusterId = subject.clusterId();
        this.generation = subject.generation();
        this.contexts = new Reloadable<>(
                List.of(
                        directory.resolve(SecurityFiles.REPLICA_CREDENTIAL),
                        directory.resolve(SecurityFiles.CA_CERTIFICATE)),
                texts -> TlsContexts.create(
                        Credential.parse(texts.getFirst()), Credential.parseCertificate(texts.getLast()), subject));
        this.tokens = new TokenRegistry(directory);
        List<ReplicaAddress> formerAddresses = Predecessors.readAddresses(directory);
        this.predecessors = formerAddresses.isEmpty()
                ? null
                : new Predecessors(
                        formerAddresses,
                        channel -> contexts.getValue().forDialledPeers().newHandler(channel.alloc()));
    }

    static ServerSecurity start(Path directory, ReplicaSubject subject) throws IOException {
        TlsSecurity security = new TlsSecurity(directory, subject);
        security.reloader.scheduleWithFixedDelay(
                security::reloadFiles, RELOAD_INTERVAL_MILLIS, RELOAD_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        security.reloader.scheduleWithFixedDelay(security::warnOfExpiry, 0, 1, TimeUnit.HOURS);
        return security;
    }

    @Override
    public boolean isTlsEnabled() {
        return true;
    }

    @Override
    public long getGeneration() {
        return generation;
    }

    @Override
    public long getCertificateExpiryMillis() {
        return contexts.getValue().expiryMillis();
    }

    @Override
    public Authenticator getAuthenticator() {
        return tokens.getAuthenticator();
    }

    @Override
    public RevokedTokens getRevokedTokens() {
        return tokens.getRevokedTokens();
    }

    @Override
    public void secureClientChannel(Channel channel) {
        addHandler(channel, contexts.getValue().forClients());
    }

    @Override
    public void secureHttpChannel(Channel channel) {
        addHandler(channel, contexts.getValue().forHttp());
    }

    @Override
    public void securePeerChannel(Channel channel, boolean isDialled) {
        TlsContexts current = contexts.getValue();
        SslHandler handler = addHandler(channel, isDialled ? current.forDialledPeers() : current.forAcceptedPeers());
        var _ = handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()
                    && handler.engine().getSession().getPeerCertificates()[0] instanceof X509Certificate certificate
                    && Predecessors.isReplacedBy(clusterId, certificate)) {
                isRetired.complete(true);
            }
        });
    }

    @Override
    public void setRetirementListener(Runnable listener) {
        var _ = isRetired.thenRun(listener);
    }

    @Override
    public boolean isReplica(Channel channel, int replicaId, long generation) {
        try {
            return channel.pipeline()
                                    .get(SslHandler.class)
                                    .engine()
                                    .getSession()
                                    .getPeerPrincipal()
                            instanceof X500Principal principal
                    && new ReplicaSubject(clusterId, replicaId, generation).isProvedBy(principal);
        } catch (SSLPeerUnverifiedException noCertificate) {
            return false;
        }
    }

    @Override
    public void close() {
        reloader.shutdownNow();
        if (predecessors != null) {
            predecessors.close();
        }
    }

    private void warnOfExpiry() {
        Instant expiryTime = Instant.ofEpochMilli(getCertificateExpiryMillis());
        if (ReplicaHealth.isCertificateExpiring(expiryTime, Instant.now())) {
            LOGGER.warn("clients that check the certificate cannot connect after expiryTime={}; renew it", expiryTime);
        }
    }

    private void reloadFiles() {
        contexts.reloadIfChanged();
        tokens.reloadIfChanged();
    }

    private static SslHandler addHandler(Channel channel, SslContext context) {
        SslHandler handler = context.newHandler(channel.alloc());
        channel.pipeline().addLast(handler);
        return handler;
    }
}
