package io.cinnabar.localcluster;

import io.cinnabar.cluster.ReplicaAddress;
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
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A loopback TCP proxy for each ordered pair of replicas. A blocked direction delivers nothing, not even the end of the
 * stream, and delivers what it holds once it is healed, so a partition also yields delayed messages. Thread-safe.
 */
public final class PeerNetwork implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 * 1024;
    private static final long BLOCKED_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** The end of a link that stands for the clients of {@link SiteNetwork#HOME_SITE}. */
    private static final int CLIENT_ID = 0;

    /** One direction between two sites. */
    private record SiteLink(String receiverSite, long delayNanos, Throttle throttle, LongAdder peerBytes) {}

    private record Link(int senderId, int receiverId) {
        Link reverseDirection() {
            return new Link(/* senderId= */ receiverId, /* receiverId= */ senderId);
        }
    }

    /** A bandwidth that all connections of one or more links share. */
    private static final class Throttle {
        /** Unused bandwidth accumulates for this long, so that a thread that wakes late does not lower the rate. */
        private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

        private final long bytesPerSecond;
        private long freeNanos = System.nanoTime();

        Throttle(long bytesPerSecond) {
            this.bytesPerSecond = bytesPerSecond;
        }

        /** Returns the delay until {@code byteCount} more bytes have been transmitted. */
        synchronized long reserveNanos(int byteCount) {
            long nowNanos = System.nanoTime();
            long delayNanos = Math.max(-MAX_CREDIT_NANOS, freeNanos - nowNanos)
                    + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
            freeNanos = nowNanos + delayNanos;
            return delayNanos;
        }
    }

    private final Map<Link, ServerSocket> listeners = new HashMap<>();
    private final Set<Link> blockedLinks = ConcurrentHashMap.newKeySet();
    private final Map<Link, Throttle> throttles = new ConcurrentHashMap<>();
    private final List<ReplicaAddress> addresses;

    /** Constant once a listener runs. */
    private final Map<Link, SiteLink> siteLinks = new HashMap<>();

    /** Element 0 of {@code addresses} is replica 1. */
    PeerNetwork(List<ReplicaAddress> addresses, @Nullable SiteNetwork sites) {
        this.addresses = addresses;
        if (sites != null) {
            connectSites(sites);
        }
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

    private void connectSites(SiteNetwork sites) {
        Map<List<String>, SiteLink> linksBySites = new HashMap<>();
        IntFunction<String> siteFinder = id -> id == CLIENT_ID ? SiteNetwork.HOME_SITE : sites.getSiteName(id);
        for (int senderId = CLIENT_ID; senderId <= addresses.size(); senderId++) {
            for (int receiverId = CLIENT_ID; receiverId <= addresses.size(); receiverId++) {
                String from = siteFinder.apply(senderId);
                String to = siteFinder.apply(receiverId);
                if (!from.equals(to)) {
                    long delayNanos = sites.getRoundTrip(from, to).toNanos() / 2;
                    siteLinks.put(
                            new Link(senderId, receiverId),
                            linksBySites.computeIfAbsent(
                                    List.of(from, to),
                                    _ -> new SiteLink(
                                            to, delayNanos, new Throttle(sites.bytesPerSecond()), new LongAdder())));
                }
            }
        }
        for (Link link : siteLinks.keySet()) {
            if (link.senderId == CLIENT_ID) {
                startListener(link, addresses.get(link.receiverId - 1).resolveClientAddress());
            }
        }
    }

    /** Returns where the clients of {@link SiteNetwork#HOME_SITE} reach each replica: a remote one through a proxy. */
    public List<String> listClientAddresses() {
        return IntStream.rangeClosed(1, addresses.size())
                .mapToObj(replicaId -> {
                    ServerSocket listener = listeners.get(new Link(CLIENT_ID, replicaId));
                    return listener == null
                            ? addresses.get(replicaId - 1).toString()
                            : "127.0.0.1:" + listener.getLocalPort();
                })
                .toList();
    }

    /** Returns what the replicas of a site have been sent by those of the other sites. */
    public long countPeerBytesInto(String siteName) {
        return siteLinks.values().stream()
                .distinct()
                .filter(link -> link.receiverSite().equals(siteName))
                .mapToLong(link -> link.peerBytes().sum())
                .sum();
    }

    /** Returns the value of {@code --peer-proxy} for {@code replicaId}. */
    String formatProxies(int replicaId) {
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

    /** Limits the sum of all links to {@code receiverId}. */
    public void limitBandwidth(int receiverId, long bytesPerSecond) {
        Throttle throttle = new Throttle(bytesPerSecond);
        listeners.keySet().stream()
                .filter(link -> link.receiverId == receiverId)
                .forEach(link -> throttles.put(link, throttle));
    }

    /** Limits the sum of all connections from {@code senderId} to {@code receiverId}, in that direction. */
    public void limitPath(int senderId, int receiverId, long bytesPerSecond) {
        throttles.put(new Link(senderId, receiverId), new Throttle(bytesPerSecond));
    }

    /** Is {@link #limitPath} for every ordered pair of replicas. */
    public void limitEveryPath(long bytesPerSecond) {
        listeners.keySet().forEach(link -> limitPath(link.senderId, link.receiverId, bytesPerSecond));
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
        SiteLink siteLink = siteLinks.get(link);
        DelayLine delayLine = null;
        try {
            receiver.setTcpNoDelay(true);
            delayLine = siteLink == null ? null : new DelayLine(receiver.getOutputStream(), siteLink.delayNanos());
            byte[] buffer = new byte[BUFFER_BYTES];
            int byteCount;
            while ((byteCount = sender.getInputStream().read(buffer)) >= 0) {
                waitUntilUnblocked(link);
                Throttle throttle = throttles.get(link);
                if (throttle != null) {
                    TimeUnit.NANOSECONDS.sleep(throttle.reserveNanos(byteCount));
                }
                if (siteLink == null || delayLine == null) {
                    receiver.getOutputStream().write(buffer, 0, byteCount);
                } else {
                    siteLink.peerBytes()
                            .add(link.senderId == CLIENT_ID || link.receiverId == CLIENT_ID ? 0 : byteCount);
                    TimeUnit.NANOSECONDS.sleep(siteLink.throttle().reserveNanos(byteCount));
                    delayLine.write(buffer, byteCount);
                }
            }
        } catch (IOException | InterruptedException e) {
            // A replica has closed the connection or died.
        } finally {
            waitUntilUnblocked(link);
            if (delayLine != null) {
                delayLine.finish();
            }
            closeSocket(receiver);
        }
    }

    private void waitUntilUnblocked(Link link) {
        while (blockedLinks.contains(link)) {
            LockSupport.parkNanos(BLOCKED_POLL_NANOS);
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
