package io.cinnabar.server.replica;

import io.cinnabar.engine.segment.MemoryUsage;

/** Makes each {@link MemoryForecast}. Confined to the core thread. */
final class MemoryForecaster {
    private static final long RATE_WINDOW_NANOS = 1_000_000_000;

    /** At this many commands a second for each segment, a snapshot copies half of the heads under skewed load. */
    private static final double HALF_COPIED_RATE = 3;

    /** The reserve must exist before a burst of load does. */
    private static final double MIN_COPIED_SHARE = 0.5;

    private long windowStartNanos;
    private long windowStartPosition = -1;
    private double commandsPerSecond;

    MemoryForecast forecastRecovery(MemoryUsage usage, long expectedStateBytes) {
        windowStartPosition = -1;
        // Indexes and spare capacity add at least an eighth.
        long expectedBytes = expectedStateBytes + expectedStateBytes / 8;
        return new MemoryForecast(true, Math.max(0, expectedBytes - usage.allocatedBytes()), 0);
    }

    MemoryForecast forecastServing(MemoryUsage usage, int segmentCount, long position, long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (windowStartPosition < 0 || elapsedNanos >= RATE_WINDOW_NANOS) {
            commandsPerSecond = windowStartPosition < 0
                    ? 0
                    : 1e9 * (double) (position - windowStartPosition) / (double) elapsedNanos;
            windowStartNanos = nowNanos;
            windowStartPosition = position;
        }
        double segmentRate = commandsPerSecond / Math.max(1, segmentCount);
        double copiedShare = Math.max(MIN_COPIED_SHARE, segmentRate / (segmentRate + HALF_COPIED_RATE));
        long expectedBytes = (long) (copiedShare * (double) usage.mutableBytes());
        return new MemoryForecast(false, 0, Math.max(0, expectedBytes - usage.copiedBytes()));
    }
}
