package io.cinnabar.peers.client;

import java.time.Duration;
import java.time.temporal.ChronoUnit;

/**
 * How a session forms batches.
 *
 * @param linger the least time between two batches that are not full
 * @param maxInFlightCount the most batches without a response; requests beyond them wait and form larger batches
 */
public record BatchingSettings(int maxCommandCount, Duration linger, int maxInFlightCount) {
    /** Sends each command by itself. */
    public static final BatchingSettings DISABLED = new BatchingSettings(1, Duration.ZERO, 2048);

    /** Returns the property {@code peers.lingerMicros}. Longer batches execute faster, and add their time to latency. */
    public static Duration getLinger(long defaultMicros) {
        return Duration.of(Long.getLong("peers.lingerMicros", defaultMicros), ChronoUnit.MICROS);
    }
}
