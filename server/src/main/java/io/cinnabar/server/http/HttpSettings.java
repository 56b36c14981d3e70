package io.cinnabar.server.http;

import java.time.Duration;

/**
 * The resources that HTTP clients may use.
 *
 * @param threadCount for the connections, and separately for the {@link ReadThreads}
 * @param maxBufferedBytes for the large request bodies of all connections, and separately for their unsent responses
 * @param maxWorkingBytes for the {@link WorkingMemory} of all requests
 * @param idleTimeout how long a connection may take to send the header of its next request
 * @param transferTimeout how long a client may take to send a body, or to accept a response; and how long a read
 *     may wait for its start
 */
public record HttpSettings(
        int threadCount,
        int maxConnectionCount,
        long maxBufferedBytes,
        long maxWorkingBytes,
        Duration idleTimeout,
        Duration transferTimeout) {
    public static final HttpSettings DEFAULT = new HttpSettings(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4),
            16 * 1024,
            32L * 1024 * 1024,
            Runtime.getRuntime().maxMemory() / 16,
            Duration.ofSeconds(60),
            Duration.ofSeconds(10));
}
