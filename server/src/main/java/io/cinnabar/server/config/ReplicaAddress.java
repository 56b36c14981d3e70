package io.cinnabar.server.config;

import java.net.InetSocketAddress;
import java.net.URI;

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
        URI uri = URI.create("cinnabar://" + text.strip());
        if (uri.getHost() == null || uri.getPort() < 0) {
            throw new IllegalArgumentException("expected HOST:PORT, but address='%s'".formatted(text));
        }
        return new ReplicaAddress(uri.getHost(), uri.getPort());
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
