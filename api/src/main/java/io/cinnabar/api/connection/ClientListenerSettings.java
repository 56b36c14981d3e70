package io.cinnabar.api.connection;

import java.time.Duration;

/**
 * The resources that clients may use.
 *
 * @param maxBufferedBytes for the incomplete requests and unsent responses of all connections; above it, those that
 *     hold the most are closed
 * @param stallTimeout how long a connection may have unsent responses and accept none of their bytes
 */
public record ClientListenerSettings(
        int threadCount,
        int maxConnectionCount,
        long maxBufferedBytes,
        Duration handshakeTimeout,
        Duration stallTimeout) {
    public static final ClientListenerSettings DEFAULT = new ClientListenerSettings(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4),
            32 * 1024,
            // G1 rounds a large array up to whole regions, so these bytes can occupy twice as much of the heap.
            Runtime.getRuntime().maxMemory() / 8,
            Duration.ofSeconds(10),
            Duration.ofSeconds(30));
}
