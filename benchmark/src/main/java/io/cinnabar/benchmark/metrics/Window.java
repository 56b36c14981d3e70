package io.cinnabar.benchmark.metrics;

import java.util.List;
import java.util.Objects;

/**
 * A measured period, widened to whole intervals of a {@link Timeline}, and the load that was offered in it.
 *
 * @param bursts disjoint parts of the period, whose own rates replace {@code offeredRate}
 */
public record Window(long startNanos, long endNanos, double offeredRate, List<Window> bursts) {
    public Window {
        startNanos = Math.floorDiv(startNanos, Timeline.INTERVAL_NANOS) * Timeline.INTERVAL_NANOS;
        endNanos = Math.ceilDiv(endNanos, Timeline.INTERVAL_NANOS) * Timeline.INTERVAL_NANOS;
        // The result files of release 0.1 lack this field.
        bursts = List.copyOf(Objects.requireNonNullElse(bursts, List.of()));
    }

    public Window(long startNanos, long endNanos, double offeredRate) {
        this(startNanos, endNanos, offeredRate, List.of());
    }

    public Window withBursts(List<Window> newBursts) {
        return new Window(startNanos, endNanos, offeredRate, newBursts);
    }

    public Window scaleRate(double factor) {
        return new Window(
                startNanos,
                endNanos,
                factor * offeredRate,
                bursts.stream().map(burst -> burst.scaleRate(factor)).toList());
    }

    /** Returns the mean rate that was offered from {@code fromNanos} to {@code toNanos}, bursts included. */
    public double computeOfferedRate(long fromNanos, long toNanos) {
        double rate = offeredRate;
        for (Window burst : bursts) {
            long overlapNanos = Math.min(toNanos, burst.endNanos) - Math.max(fromNanos, burst.startNanos);
            if (overlapNanos > 0) {
                rate += (burst.offeredRate - offeredRate) * overlapNanos / (toNanos - fromNanos);
            }
        }
        return rate;
    }

    public double toRate(long count) {
        return count / EpochClock.toSeconds(endNanos - startNanos);
    }
}
