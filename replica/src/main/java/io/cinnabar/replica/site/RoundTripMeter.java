package io.cinnabar.replica.site;

import java.util.concurrent.TimeUnit;

/** The shortest of a peer's recent round trips: its distance, without queues and pauses. It outlasts the peer's silence. */
final class RoundTripMeter {
    /** Bounds the timeouts that are derived from a round trip. */
    static final int MAX_MILLIS = 500;

    /** The minimum covers one to two periods, so it follows a longer route. */
    static final int PERIOD_SAMPLE_COUNT = 25;

    private static final int UNKNOWN = Integer.MAX_VALUE;

    private int sampleCount;
    private int periodMinMillis = UNKNOWN;
    private int previousMinMillis = UNKNOWN;

    /** A negative sample answers a request of an earlier process. */
    void recordSample(long sampleNanos) {
        if (sampleNanos < 0) {
            return;
        }
        if (++sampleCount > PERIOD_SAMPLE_COUNT) {
            sampleCount = 1;
            previousMinMillis = periodMinMillis;
            periodMinMillis = UNKNOWN;
        }
        int sampleMillis = (int) Math.min(TimeUnit.NANOSECONDS.toMillis(sampleNanos), MAX_MILLIS);
        periodMinMillis = Math.min(periodMinMillis, sampleMillis);
    }

    boolean hasSample() {
        return sampleCount > 0;
    }

    /** Returns 0 without a sample. */
    int getMillis() {
        return hasSample() ? Math.min(periodMinMillis, previousMinMillis) : 0;
    }
}
