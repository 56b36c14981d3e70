package io.cinnabar.transport;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;

/**
 * The resources and timeouts of the connections between replicas.
 *
 * @param maxQueuedBytes for each connection; a message that would exceed it is dropped
 * @param silenceTimeout how long a connection may deliver nothing, not even a heartbeat, before it is replaced
 * @param dialAddresses by replica id, where to dial a peer instead of at its own peer port, as through a proxy
 */
public record PeerSettings(
        int bulkThreadCount,
        int maxQueuedBytes,
        Duration silenceTimeout,
        Map<Integer, InetSocketAddress> dialAddresses) {
    public static final PeerSettings DEFAULT = new PeerSettings(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8),
            32 * 1024 * 1024,
            Duration.ofSeconds(3),
            Map.of());

    public PeerSettings {
        dialAddresses = Map.copyOf(dialAddresses);
    }

    public PeerSettings withDialAddresses(Map<Integer, InetSocketAddress> addresses) {
        return new PeerSettings(bulkThreadCount, maxQueuedBytes, silenceTimeout, addresses);
    }
}
