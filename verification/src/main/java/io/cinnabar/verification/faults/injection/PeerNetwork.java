package io.cinnabar.verification.faults.injection;

import io.cinnabar.server.config.ReplicaAddress;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * A loopback TCP proxy for each ordered pair of replicas. A blocked direction delivers nothing, not even the end of the
 * stream, and delivers what it holds once it is healed, so a partition also yields delayed messages. Thread-safe.
 */
public final class PeerNetwork implements AutoCloseable {
    private static final int BUFFER_BYTES = 32 * 1024;
    private static final int BLOCKED_POLL_MILLIS = 5;

    private record Link(int senderId, int receiverId) {
        Link reverseDirection() {
            return new Link(/* senderId= */ receiverId, /* receiverId= */ senderId);
        }
    }

    /** The bandwidth that all links to one replica share. */
    private static final class Throttle {
        private final long bytesPerSecond;
        private long freeNanos = System.nanoTime();

        Throttle(long bytesPerSecond) {
            this.bytesPerSecond = bytesPerSecond;
        }

        /** Returns the delay until {@code byteCount} more bytes have been transmitted. */
        synchronized long reserveNanos(int byteCount) {
            long nowNanos = System.nanoTime();
            long delayNanos = Math.max(0, freeNanos - nowNanos) + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
            freeNanos = nowNanos + delayNanos;
            return delayNanos;
        }
    }

    private final Map<Link, ServerSocket> listeners = new HashMap<>();
    private final Set<Link> blockedLinks = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Throttle> throttles = new ConcurrentHashMap<>();

    /** Element 0 of {@code addresses} is replica 1. */
    public PeerNetwork(List<ReplicaAddress> addresses) {
        for (int dialerId = 1; dialerId <= addresses.size(); dialerId++) {
            for (int targetId = 1; targetId <= addresses.size(); targetId++) {
                if (dialerId != targetId) {
                    startListener(
                            new Link(dialerId, targetId),
                            addresses.get(targetId - 1).resolvePeerAddress());
                }
            }
        }
    }

    /** Returns the value of {@code --peer-proxy} for {@code replicaId}. */
    public String formatProxies(int replicaId) {
        return listeners.entrySet().stream()
                .filter(entry -> entry.getKey().senderId == replicaId)
                .map(entry -> entry.getKey().receiverId + "=127.0.0.1:"
                        + entry.getValue().getLocalPort())
                .collect(Collectors.joining(","));
    }

    public void blockOneWay(Collection<Integer> senderIds, Collection<Integer> receiverIds) {
        senderIds.forEach(
                senderId -> receiverIds.forEach(receiverId -> blockedLinks.add(new Link(senderId, receiverId))));
    }

    public void blockBothWays(Collection<Integer> firstSide, Collection<Integer> secondSide) {
        blockOneWay(firstSide, secondSide);
        blockOneWay(secondSide, firstSide);
    }

    public void limitBandwidth(int receiverId, long bytesPerSecond) {
        throttles.put(receiverId, new Throttle(bytesPerSecond));
    }

    public void healAll() {
        blockedLinks.clear();
        throttles.clear();
    }

    /** Open connections end with their replicas. */
    @Override
    public void close() {
        healAll();
        listeners.values().forEach(PeerNetwork::closeSocket);
    }

    private void startListener(Link link, InetSocketAddress target) {
        try {
            ServerSocket listener = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
            listeners.put(link, listener);
            Thread.startVirtualThread(() -> acceptConnections(listener, link, target));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void acceptConnections(ServerSocket listener, Link link, InetSocketAddress target) {
        try {
            while (true) {
                Socket dialer = listener.accept();
                Thread.startVirtualThread(() -> relayConnection(dialer, link, target));
            }
        } catch (IOException e) {
            if (!listener.isClosed()) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private void relayConnection(Socket dialer, Link link, InetSocketAddress target) {
        try (dialer;
                Socket acceptor = new Socket(target.getAddress(), target.getPort())) {
            Thread.startVirtualThread(() -> relayBytes(acceptor, dialer, link.reverseDirection()));
            relayBytes(dialer, acceptor, link);
        } catch (IOException e) {
            // The target is down, which the dialer learns from the closed connection.
        }
    }

    private void relayBytes(Socket sender, Socket receiver, Link link) {
        try {
            receiver.setTcpNoDelay(true);
            byte[] buffer = new byte[BUFFER_BYTES];
            int byteCount;
            while ((byteCount = sender.getInputStream().read(buffer)) >= 0) {
                waitUntilUnblocked(link);
                Throttle throttle = throttles.get(link.receiverId);
                if (throttle != null) {
                    TimeUnit.NANOSECONDS.sleep(throttle.reserveNanos(byteCount));
                }
                receiver.getOutputStream().write(buffer, 0, byteCount);
            }
        } catch (IOException | InterruptedException e) {
            // A replica has closed the connection or died.
        } finally {
            waitUntilUnblocked(link);
            closeSocket(receiver);
        }
    }

    private void waitUntilUnblocked(Link link) {
        while (blockedLinks.contains(link)) {
            Polling.sleepMillis(BLOCKED_POLL_MILLIS);
        }
    }

    private static void closeSocket(Closeable socket) {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
