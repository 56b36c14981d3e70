package io.cinnabar.server.security;

import io.cinnabar.cluster.ReplicaAddress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.cert.CertPathBuilderException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocket;

/** Finds the addresses at which a process with the credentials of a cluster directory may run. It needs no token. */
public final class ReplicaProbe {
    private static final int TIMEOUT_MILLIS = 3000;

    private final SocketFactory sockets;

    public ReplicaProbe(Path clusterDirectory) throws IOException {
        sockets = AuthoritySockets.createFactory(clusterDirectory);
    }

    /** Counts whatever accepts a connection, such as a paused replica, unless it shows a certificate of another CA. */
    public List<ReplicaAddress> listAnsweringAddresses(Set<ReplicaAddress> addresses) {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Map<ReplicaAddress, CompletableFuture<Boolean>> probes = addresses.stream()
                    .collect(Collectors.toMap(
                            address -> address,
                            address -> CompletableFuture.supplyAsync(() -> isAnswering(address), executor)));
            return addresses.stream()
                    .filter(address ->
                            Objects.requireNonNull(probes.get(address)).join())
                    .toList();
        }
    }

    private boolean isAnswering(ReplicaAddress address) {
        return isAnswering(address.resolveClientAddress()) || isAnswering(address.resolvePeerAddress());
    }

    private boolean isAnswering(InetSocketAddress address) {
        boolean isConnected = false;
        try (Socket socket = sockets.createSocket()) {
            socket.connect(address, TIMEOUT_MILLIS);
            isConnected = true;
            socket.setSoTimeout(TIMEOUT_MILLIS);
            ((SSLSocket) socket).startHandshake();
            return true;
        } catch (IOException failure) {
            return isConnected
                    && Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                            .noneMatch(CertPathBuilderException.class::isInstance);
        }
    }
}
