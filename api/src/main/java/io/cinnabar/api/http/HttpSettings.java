package io.cinnabar.api.http;

import java.time.Duration;

/**
 * The resources that HTTP clients may use.
 *
 * @param threadCount for the connections, and separately for the {@link ReadThreads} and for the definitions of commands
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
    /** The results of reads that are queued for one thread of each kind take about a tenth of this. */
    private static final long HEAP_BYTES_PER_THREAD = 240L * 1024 * 1024;

    /** Exceeds the 60 s for which nginx keeps an idle connection, so that it never reuses one that is being closed. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(75);

    public static final HttpSettings DEFAULT = createForMachine(
            Runtime.getRuntime().availableProcessors(), Runtime.getRuntime().maxMemory());

    static HttpSettings createForMachine(int coreCount, long maxHeapBytes) {
        return new HttpSettings(
                Math.clamp(Math.min(coreCount / 2, maxHeapBytes / HEAP_BYTES_PER_THREAD), 1, 6),
                16 * 1024,
                Math.min(32L * 1024 * 1024, maxHeapBytes / 16),
                maxHeapBytes / 16,
                IDLE_TIMEOUT,
                Duration.ofSeconds(10));
    }
}
