package io.cinnabar.benchmark.report;

import io.cinnabar.benchmark.metrics.Counter;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.Latency;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.metrics.Window;
import java.util.Comparator;
import java.util.List;

/**
 * One trial in the search for the highest rate.
 *
 * @param window has the offered rate of commands
 */
public record RateStep(Window window, double offeredReadRate, long p99LimitNanos) {
    /** Returns the sustained step with the highest rate, or the lowest step if none was sustained. */
    public static RateStep chooseBest(List<RateStep> steps, Timeline timeline) {
        Comparator<RateStep> byRate =
                Comparator.comparingDouble(step -> step.window.offeredRate() + step.offeredReadRate);
        return steps.stream()
                .filter(step -> step.isSustained(timeline))
                .max(byRate)
                .orElseGet(() -> steps.stream().min(byRate).orElseThrow());
    }

    /** Returns the steps as rows, and whether {@code chosen} met the limit. */
    public static Report describeSearch(List<RateStep> steps, RateStep chosen, Timeline timeline) {
        return new Report()
                .putValue("p99_limit_met", chosen.isSustained(timeline))
                .putRows(
                        "steps",
                        steps.stream().map(step -> step.describe(timeline)).toList());
    }

    /** Returns whether p99 was under the limit, where a request that failed or was never sent counts as slow. */
    public boolean isSustained(Timeline timeline) {
        Interval sum = timeline.summarize(window);
        return isFast(sum, Latency.COMMAND, window.offeredRate(), sum.getCompletedCount())
                && isFast(sum, Latency.READ, offeredReadRate, sum.getCount(Counter.READS, Counter.FAILED_READS));
    }

    /** Returns whether the results fell short of the offered requests by more than a stall explains. */
    public boolean isSaturated(Timeline timeline) {
        Interval sum = timeline.summarize(window);
        long resultCount = sum.getCompletedCount() - sum.getFailedCount() + sum.getCount(Counter.READS);
        return window.toRate(resultCount) < 0.9 * (window.offeredRate() + offeredReadRate);
    }

    public Report describe(Timeline timeline) {
        Interval sum = timeline.summarize(window);
        Report report = new Report()
                .put("offered_per_second", Math.round(window.offeredRate()))
                .put("commands_per_second", Math.round(window.toRate(sum.getThroughputCount())))
                .put("p50_ms", sum.getPercentileMillis(Latency.COMMAND, 50))
                .put("p99_ms", sum.getPercentileMillis(Latency.COMMAND, 99))
                .put("failed_commands", sum.getFailedCount());
        if (offeredReadRate > 0) {
            report.put("offered_reads_per_second", Math.round(offeredReadRate))
                    .put("reads_per_second", Math.round(window.toRate(sum.getCount(Counter.READS))))
                    .put("read_p99_ms", sum.getPercentileMillis(Latency.READ, 99));
        }
        return report.putValue("sustained", isSustained(timeline));
    }

    RateStep scaleRates(double factor) {
        return new RateStep(window.scaleRate(factor), factor * offeredReadRate, p99LimitNanos);
    }

    private boolean isFast(Interval sum, Latency latency, double offeredRate, long completedCount) {
        double fastRate = window.toRate(sum.countFasterThan(latency, p99LimitNanos));
        return fastRate >= 0.99 * Math.max(offeredRate, window.toRate(completedCount));
    }
}
