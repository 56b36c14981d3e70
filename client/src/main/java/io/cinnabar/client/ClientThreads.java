package io.cinnabar.client;

import io.cinnabar.client.transport.Transport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** I/O threads and TLS contexts that many clients share. Each client uses one of the threads. */
public final class ClientThreads implements AutoCloseable {
    private static final int AFFINITY_GROUP_SIZE = 8;

    private final EventLoopGroup eventLoops;
    private final long firstAffinitySeed = new SplittableRandom().nextLong();
    private final AtomicLong clientCount = new AtomicLong();
    /** By the content of the CA file, which an operator can replace. */
    private final Map<String, SslContext> tlsContexts = new ConcurrentHashMap<>();

    private final Set<ClientDriver> clients = ConcurrentHashMap.newKeySet();

    private ClientThreads(int threadCount) {
        eventLoops = Transport.createEventLoops("cinnabar-client", threadCount);
    }

    public static ClientThreads create(int threadCount) {
        return new ClientThreads(threadCount);
    }

    /** Closes the clients that are still open, and stops the threads. */
    @Override
    public void close() {
        clients.forEach(ClientDriver::close);
        Transport.shutDown(eventLoops);
    }

    void register(ClientDriver client) {
        clients.add(client);
    }

    void unregister(ClientDriver client) {
        clients.remove(client);
    }

    EventLoop assignEventLoop() {
        return eventLoops.next();
    }

    /** Gives small groups of clients the same replica, so that their packets travel together and wake this host once. */
    long assignAffinitySeed() {
        return firstAffinitySeed + clientCount.getAndIncrement() / AFFINITY_GROUP_SIZE;
    }

    SslContext getTlsContext(Path certificateAuthority) {
        return tlsContexts.computeIfAbsent(
                readPem(certificateAuthority), pem -> createTlsContext(certificateAuthority, pem));
    }

    /** Returns a context that trusts only the replicas of the cluster with this CA certificate. */
    public static SslContext createTlsContext(Path certificateAuthority) {
        return createTlsContext(certificateAuthority, readPem(certificateAuthority));
    }

    private static String readPem(Path certificateAuthority) {
        try {
            // Netty's PEM reader refuses the trailing spaces that a copy from a terminal adds.
            return SettingsFiles.readText(certificateAuthority)
                    .lines()
                    .map(String::strip)
                    .collect(Collectors.joining("\n"));
        } catch (IOException | IllegalArgumentException failure) {
            throw createAuthorityError(certificateAuthority, failure);
        }
    }

    private static SslContext createTlsContext(Path certificateAuthority, String pem) {
        try {
            // The CA signs only this cluster's replicas, so the host name adds nothing, and a replica is free to move.
            return SslContextBuilder.forClient()
                    .protocols("TLSv1.3")
                    .trustManager(new ByteArrayInputStream(pem.getBytes(StandardCharsets.UTF_8)))
                    .endpointIdentificationAlgorithm(null)
                    .build();
        } catch (IOException | IllegalArgumentException failure) {
            throw createAuthorityError(certificateAuthority, failure);
        }
    }

    private static IllegalArgumentException createAuthorityError(Path certificateAuthority, Exception failure) {
        return new IllegalArgumentException(
                "cannot use certificateAuthority=%s: %s".formatted(certificateAuthority, failure), failure);
    }
}
