package io.cinnabar.benchmark.report;

import io.cinnabar.benchmark.metrics.Counter;
import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.Latency;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.workload.Violations;
import java.util.Arrays;
import java.util.List;

/** The fields that describe the load in a window, whatever the scenario. */
public final class LoadSummary {
    private static final double MIN_STATE_CHANGING_SHARE = 0.9;

    private LoadSummary() {}

    /**
     * Describes {@code window}.
     *
     * @param areFailuresExpected whether commands that were refused or timed out are left out of the test of validity
     */
    public static Report describeWindow(Timeline timeline, Window window, boolean areFailuresExpected) {
        Interval sum = timeline.summarize(window);
        long judgedCount = sum.getCompletedCount() - (areFailuresExpected ? sum.getFailedCount() : 0);
        Report report = new Report()
                .putValue(Report.VALID, isValid(sum.getThroughputCount(), judgedCount))
                .put("measured_seconds", EpochClock.toSeconds(window.endNanos() - window.startNanos()))
                .put(
                        "offered_per_second",
                        Math.round(window.computeOfferedRate(window.startNanos(), window.endNanos())))
                .put("commands_per_second", Math.round(window.toRate(sum.getThroughputCount())))
                .putShare("state_changing_share", sum.getCount(Counter.CHANGED), sum.getCompletedCount())
                .putShare("sold_out_share", sum.getCount(Counter.SOLD_OUT), sum.getCompletedCount())
                .put("not_applied_commands", sum.getCount(Counter.NOT_APPLIED))
                .put("backpressure_commands", sum.getCount(Counter.BACKPRESSURE))
                .put("unknown_commands", sum.getCount(Counter.UNKNOWN))
                .put("p50_ms", sum.getPercentileMillis(Latency.COMMAND, 50))
                .put("p99_ms", sum.getPercentileMillis(Latency.COMMAND, 99))
                .put("p999_ms", sum.getPercentileMillis(Latency.COMMAND, 99.9))
                .put("max_ms", sum.getPercentileMillis(Latency.COMMAND, 100))
                .put("worst_second_share", timeline.getWorstSecondShare(window))
                .put("longest_gap_ms", EpochClock.toMillis(sum.getLongestGapNanos()))
                .put("longest_session_gap_ms", EpochClock.toMillis(sum.getLongestSessionGapNanos()));
        if (sum.getCount(Counter.READS, Counter.FAILED_READS) > 0) {
            report.put("reads_per_second", Math.round(window.toRate(sum.getCount(Counter.READS))))
                    .put("read_p99_ms", sum.getPercentileMillis(Latency.READ, 99))
                    .put("failed_reads", sum.getCount(Counter.FAILED_READS));
        }
        return report.putAll(describeMix(sum));
    }

    /** Compares an overloaded {@code window} with the rate of commands at saturation. */
    public static Report describeOverload(Timeline timeline, Window window, double peakRate) {
        Interval sum = timeline.summarize(window);
        return new Report()
                .put("peak_commands_per_second", Math.round(peakRate))
                .put("peak_share", timeline.getThroughput(window) / Math.max(1, peakRate))
                .put("completed_share", window.toRate(sum.getCompletedCount()) / window.offeredRate())
                .put("result_p99_ms", sum.getRecordedPercentileMillis(Latency.COMMAND, 99))
                .put("refusal_p99_ms", sum.getPercentileMillis(Latency.FAILED_COMMAND, 99));
    }

    /** Describes the achieved skew, given the busiest departures' command counts in descending order. */
    public static Report describeSkew(List<Long> topCounts, long totalCount) {
        Report report = new Report();
        for (int departureCount : List.of(1, 10, 100)) {
            long count = topCounts.stream()
                    .limit(departureCount)
                    .mapToLong(Long::longValue)
                    .sum();
            report.putShare("top_%d_share".formatted(departureCount), count, totalCount);
        }
        return report;
    }

    public static Report describeVerification(long bookingCount, Violations violations) {
        return new Report()
                .put(ShardResult.VERIFIED_BOOKINGS, bookingCount)
                .put(ShardResult.VIOLATION_COUNT, violations.getCount())
                .putValue("violations", violations.getMessages())
                .putValue(Report.VERIFIED, violations.getCount() == 0);
    }

    /** Returns whether enough of {@code commandCount} commands count as throughput. */
    public static boolean isValid(long throughputCount, long commandCount) {
        return commandCount > 0 && throughputCount >= MIN_STATE_CHANGING_SHARE * commandCount;
    }

    public static double computeMedian(double[] values) {
        double[] sorted = Arrays.stream(values).sorted().toArray();
        return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    }

    private static Report describeMix(Interval sum) {
        long holdCount = sum.getCount(Counter.NAMED_HOLDS_SENT, Counter.BEST_AVAILABLE_HOLDS_SENT);
        long sentCount =
                holdCount + sum.getCount(Counter.PURCHASES_SENT, Counter.RELEASES_SENT, Counter.CANCELLATIONS_SENT);
        return new Report()
                .putShare("hold_share", holdCount, sentCount)
                .putShare("purchase_share", sum.getCount(Counter.PURCHASES_SENT), sentCount)
                .putShare("release_share", sum.getCount(Counter.RELEASES_SENT), sentCount)
                .putShare("cancellation_share", sum.getCount(Counter.CANCELLATIONS_SENT), sentCount)
                .putShare("named_hold_share", sum.getCount(Counter.NAMED_HOLDS_SENT), holdCount)
                .putShare("multi_train_share", sum.getCount(Counter.MULTI_TRAIN_HOLDS_SENT), holdCount)
                .putShare(
                        "bytes_per_command",
                        sum.getCount(Counter.SIZE_SAMPLE_BYTES),
                        sum.getCount(Counter.SIZE_SAMPLES));
    }
}
