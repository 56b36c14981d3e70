package io.cinnabar.client;

/**
 * How long a replica may stay silent before another one is tried. It follows the measured latency as in RFC 6298, with
 * a doubled mean, so that a cluster that is slow under load does not also receive every request twice.
 */
final class AttemptTimeout {
    private final long minNanos;
    private final long maxNanos;
    private long meanNanos;
    private long deviationNanos;

    AttemptTimeout(ClientSettings settings) {
        minNanos = settings.minAttemptTimeout().toNanos();
        maxNanos = Math.max(minNanos, settings.requestTimeout().toNanos() / 4);
    }

    void recordLatency(long latencyNanos) {
        deviationNanos += (Math.abs(latencyNanos - meanNanos) - deviationNanos) / 4;
        meanNanos += (latencyNanos - meanNanos) / 8;
    }

    long getMeanNanos() {
        return meanNanos;
    }

    long getNanos() {
        return Math.min(maxNanos, Math.max(minNanos, 2 * meanNanos + 4 * deviationNanos));
    }
}
