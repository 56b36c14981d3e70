package io.cinnabar.peers.client;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.peers.replica.BatchFormat;
import io.cinnabar.protocol.ByteWriter;
import java.time.Duration;

/** Appends the entries that make every replica compute a digest or take a snapshot. */
public final class ControlBatches {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

    private final BatchConnection connection;
    private final byte[] batch;
    private long sentEpoch = -1;
    private boolean isAnswered;

    private ControlBatches(BatchConnection connection, BatchFormat.Kind kind) {
        this.connection = connection;
        ByteWriter writer = new ByteWriter();
        BatchFormat.begin(writer, 0, kind);
        batch = writer.toByteArray();
    }

    /** Blocks until the leader has applied an empty batch of {@code kind}. */
    public static void appendEntry(BatchConnection connection, BatchFormat.Kind kind) {
        EpochClock.waitUntil(
                "the leader applies kind=" + kind, TIMEOUT, POLL_INTERVAL, new ControlBatches(connection, kind)::poll);
    }

    private boolean poll() {
        connection.pollResponses(_ -> isAnswered = true);
        long epoch = connection.getEpoch();
        if (!isAnswered && epoch != sentEpoch && connection.trySend(batch)) {
            sentEpoch = epoch;
        }
        return isAnswered;
    }
}
