package io.cinnabar.benchmark.metrics;

/** A measured period, widened to whole intervals of a {@link Timeline}, and the load that was offered in it. */
public record Window(long startNanos, long endNanos, double offeredRate) {
    public Window {
        startNanos = Math.floorDiv(startNanos, Timeline.INTERVAL_NANOS) * Timeline.INTERVAL_NANOS;
        endNanos = Math.ceilDiv(endNanos, Timeline.INTERVAL_NANOS) * Timeline.INTERVAL_NANOS;
    }

    public Window scaleRate(double factor) {
        return new Window(startNanos, endNanos, factor * offeredRate);
    }

    public double toRate(long count) {
        return count / EpochClock.toSeconds(endNanos - startNanos);
    }
}
