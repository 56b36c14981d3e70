package io.cinnabar.recovery;

import io.cinnabar.storage.LogEntry;
import java.time.Duration;

/**
 * The sizes and timeouts of recovery. The components are those that a simulation scales down.
 *
 * @param chunkBytes the target size of one response, to which the buffers are proportional
 * @param shortLogBytes a log up to this size is replayed on a loaded state, however small the state
 * @param maxBacklogEntries a replica with more committed entries to dispatch serves neither clients nor its state
 * @param progressIntervalNanos how often a transfer makes what it has received reusable after a crash
 * @param maxSnapshotRetainedBytes a source ends its oldest lease once its undo logs exceed this and half its images
 */
public record RecoverySettings(
        RouteChoice route,
        int chunkBytes,
        long shortLogBytes,
        long maxBacklogEntries,
        long progressIntervalNanos,
        long maxSnapshotRetainedBytes) {
    /** The bulk streams used for each source. */
    public static final int STREAM_COUNT = 4;

    /** The most requests in flight to one source. */
    public static final int MAX_WINDOW = 16;

    /** The time between repeated status requests, and between lease renewals. */
    public static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

    /** The least time after which a peer that does not answer is not waited for. */
    public static final long RESPONSE_TIMEOUT_NANOS = Duration.ofMillis(400).toNanos();

    /** How long to wait for a snapshot marker before asking one peer for its current state, and between retries. */
    public static final long MARKER_TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();

    /** How long a source keeps log and snapshot after the last sign of the recovering replica. */
    public static final long LEASE_NANOS = Duration.ofSeconds(3).toNanos();

    /** A transfer or a pull without progress for at least this long is abandoned, and a lease on the log lapses. */
    public static final long MAX_STALL_NANOS = Duration.ofSeconds(20).toNanos();

    private static final int PULL_BUFFER_CHUNKS = 256;

    public RecoverySettings {
        if (chunkBytes < 1 || chunkBytes > LogEntry.MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(
                    "chunkBytes=%d is outside 1..%d".formatted(chunkBytes, LogEntry.MAX_PAYLOAD_BYTES));
        }
    }

    /** Returns the production settings. */
    public static RecoverySettings createDefault(RouteChoice route) {
        return create(route, 448 << 10);
    }

    /** Returns the production settings, scaled to {@code chunkBytes}. */
    public static RecoverySettings create(RouteChoice route, int chunkBytes) {
        return new RecoverySettings(
                route,
                chunkBytes,
                /* shortLogBytes= */ (long) PULL_BUFFER_CHUNKS * chunkBytes,
                /* maxBacklogEntries= */ 5_000,
                /* progressIntervalNanos= */ Duration.ofSeconds(2).toNanos(),
                /* maxSnapshotRetainedBytes= */ 2L << 30);
    }

    /** Returns the bytes that one source can have in flight, which is also how far execution reads ahead. */
    public long getWindowBytes() {
        return (long) MAX_WINDOW * chunkBytes;
    }

    /** Returns {@link #shortLogBytes} for a replica that has yet to load its state. */
    public long getShortColdLogBytes() {
        return shortLogBytes / 4;
    }

    /** Returns the missed log up to which a pull delays voting too little to be worth a gap. */
    public long getMaxUnskippedBytes() {
        return shortLogBytes / 8;
    }

    /** Returns the most bytes of pulled entries that wait for execution or for the log. */
    public long getPullBufferBytes() {
        return (long) PULL_BUFFER_CHUNKS * chunkBytes;
    }
}
