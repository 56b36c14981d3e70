package io.cinnabar.cluster;

import io.cinnabar.protocol.wire.Addresses;
import java.net.InetSocketAddress;
import java.util.Locale;

/** Where a replica listens: clients on {@code port}, peers on the next port, and HTTP on the one after. */
public record ReplicaAddress(String host, int port) {
    /** The number of consecutive ports that a replica uses. */
    public static final int PORT_COUNT = 3;

    public ReplicaAddress {
        if (port < 1 || port > 0x10000 - PORT_COUNT) {
            throw new IllegalArgumentException("port=%d is outside 1..%d".formatted(port, 0x10000 - PORT_COUNT));
        }
    }

    public static ReplicaAddress parse(String text) {
        InetSocketAddress address = Addresses.parseAddress(text.strip());
        return new ReplicaAddress(address.getHostString(), address.getPort());
    }

    /** Parses HOST:PORT, or HOST alone. */
    public static ReplicaAddress parse(String text, int defaultPort) {
        boolean hasPort = text.lastIndexOf(':') > text.lastIndexOf(']');
        return parse(hasPort ? text : text.strip() + ":" + defaultPort);
    }

    public void requireDisjointPorts(ReplicaAddress other) {
        if (overlaps(other)) {
            throw new IllegalArgumentException(
                    "the ports of address=%s and address=%s overlap: each replica uses %d consecutive ports"
                            .formatted(other, this, PORT_COUNT));
        }
    }

    /** Returns whether both use a port of one host. It looks up no name, since the machines may not exist yet. */
    private boolean overlaps(ReplicaAddress other) {
        return normalizeHost().equals(other.normalizeHost()) && Math.abs(port - other.port) < PORT_COUNT;
    }

    private String normalizeHost() {
        return host.equalsIgnoreCase("localhost") ? "127.0.0.1" : host.toLowerCase(Locale.ROOT);
    }

    public InetSocketAddress resolveClientAddress() {
        return new InetSocketAddress(host, port);
    }

    public InetSocketAddress resolvePeerAddress() {
        return new InetSocketAddress(host, port + 1);
    }

    /** Returns the peer address without looking up the host, for a caller that does so at each connection. */
    public InetSocketAddress getPeerAddress() {
        return InetSocketAddress.createUnresolved(host, port + 1);
    }

    public InetSocketAddress resolveHttpAddress() {
        return new InetSocketAddress(host, port + 2);
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
