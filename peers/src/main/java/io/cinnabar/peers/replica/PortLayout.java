package io.cinnabar.peers.replica;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.stream.IntStream;

/** The loopback ports of a local cluster. Each replica has one for its status and several for its library. */
public record PortLayout(int basePort, int replicaCount) {
    public static final String HOST = "127.0.0.1";
    public static final int PORTS_PER_REPLICA = 6;

    public IntStream streamReplicaIds() {
        return IntStream.rangeClosed(1, replicaCount);
    }

    /** Returns one of the library's ports, for a {@code portIndex} below {@code PORTS_PER_REPLICA - 1}. */
    public int getLibraryPort(int replicaId, int portIndex) {
        return getStatusPort(replicaId) + 1 + portIndex;
    }

    InetSocketAddress getStatusAddress(int replicaId) {
        return new InetSocketAddress(InetAddress.ofLiteral(HOST), getStatusPort(replicaId));
    }

    private int getStatusPort(int replicaId) {
        return basePort + (replicaId - 1) * PORTS_PER_REPLICA;
    }
}
