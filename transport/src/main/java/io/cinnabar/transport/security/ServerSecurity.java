package io.cinnabar.transport.security;

import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Secures the connections of one replica, with its current credentials. Thread-safe. */
public sealed interface ServerSecurity extends AutoCloseable permits LoopbackSecurity, TlsSecurity {
    /**
     * Uses TLS if {@code directory} holds a replica certificate, and then follows changes to its files.
     *
     * @throws IOException if the files are invalid, or if there is no certificate and an address is not on loopback
     */
    static ServerSecurity load(Path directory, ClusterConfiguration configuration, int replicaId, long generation)
            throws IOException {
        Path credential = directory.resolve(SecurityFiles.REPLICA_CREDENTIAL);
        if (SecurityFiles.hasCredentials(directory)) {
            return TlsSecurity.start(directory, new ReplicaSubject(configuration.clusterId(), replicaId, generation));
        }
        for (ReplicaAddress address : configuration.addresses()) {
            if (!isLoopback(address.host())) {
                throw new IOException("address=%s is not on loopback and so needs TLS, but %s does not exist"
                        .formatted(address, credential));
            }
        }
        return new LoopbackSecurity(generation, FormerTokensMarker.isPresent(directory));
    }

    /**
     * Starts the slow initialization of TLS on other threads, if {@link #load} will need it. Loading BoringSSL, the JDK's
     * TLS provider and the tables of its curve each take about 0.1 s in a new process.
     */
    static void preload(Path directory) {
        if (Files.exists(directory.resolve(SecurityFiles.REPLICA_CREDENTIAL))) {
            TlsContexts.preload();
        }
    }

    /** Returns false also for a name that does not resolve. */
    static boolean isLoopback(String host) {
        try {
            return Arrays.stream(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
        } catch (UnknownHostException unresolved) {
            return false;
        }
    }

    boolean isTlsEnabled();

    /** Returns whether this replica checks no token, but has a {@link FormerTokensMarker}. */
    default boolean hasFormerTokens() {
        return false;
    }

    /** Calls {@code listener} once, when a peer's certificate shows that its cluster has replaced this one; see {@link Predecessors}. */
    default void setRetirementListener(Runnable listener) {}

    /** Returns this machine's generation. Its certificate may name a later one. */
    long getGeneration();

    /** Returns when the first of the certificates in use expires, or {@code ReplicaHealth.NO_CERTIFICATE}. */
    long getCertificateExpiryMillis();

    /** Returns the same object until the tokens change. */
    Authenticator getAuthenticator();

    RevokedTokens getRevokedTokens();

    /** Adds TLS, if enabled, to an accepted connection of the binary protocol. Call it first. */
    void secureClientChannel(Channel channel);

    /** Adds TLS, if enabled, to an accepted connection of HTTP. Call it first. */
    void secureHttpChannel(Channel channel);

    /** Adds mutual TLS, if enabled, to a connection between replicas. Call it first. */
    void securePeerChannel(Channel channel, boolean isDialled);

    /** Returns whether the other side of a peer connection has proved to be {@code replicaId} of {@code generation}, as far as required. */
    boolean isReplica(Channel channel, int replicaId, long generation);

    @Override
    void close();
}
