package io.cinnabar.benchmark.report;

import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.metrics.Window;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * One generator's result, with what is needed to merge it exactly with those of the other shards.
 *
 * @param loadShare this shard's share of the offered load
 * @param steps the trials of a search over fixed rates; empty for other scenarios
 * @param topCommandCounts the commands of this shard's 100 busiest departures, out of {@code commandCount}
 */
public record ShardResult(
        int version,
        int shardIndex,
        int shardCount,
        double loadShare,
        Map<String, Object> fields,
        Window window,
        List<RateStep> steps,
        List<Long> topCommandCounts,
        long commandCount,
        Map<Long, Interval.Encoded> intervals) {
    public static final int VERSION = 1;
    public static final int TOP_DEPARTURE_COUNT = 100;
    public static final String OVERLOAD_SCENARIO = "overload";
    public static final String VIOLATION_COUNT = "violation_count";
    public static final String VERIFIED_BOOKINGS = "verified_bookings";
    public static final String PRELOADED_BOOKINGS = "preloaded_bookings";
    public static final String CHANGED_BYTES = "changed_bytes";
    public static final String MISSED_LOG_BYTES = "missed_log_bytes";
    public static final String RUNS = "runs";
    public static final String WORST_RUN = "worst_run";
    public static final String RESTART_SCENARIO = "restart";

    public ShardResult {
        if (version != VERSION) {
            throw new IllegalArgumentException("result version=%d, expected %d".formatted(version, VERSION));
        }
    }

    public static ShardResult read(Path file) {
        try {
            return JsonMapper.shared().readValue(file, ShardResult.class);
        } catch (JacksonException e) {
            throw new IllegalArgumentException("file=%s is absent or not a benchmark result".formatted(file), e);
        }
    }

    public void write(Path file) {
        JsonMapper.shared().writeValue(file, this);
    }

    /** Returns shard 0's report, with the fields about the load computed anew from every shard's timeline. */
    public static Report merge(List<ShardResult> results) {
        List<ShardResult> shards = results.stream()
                .sorted(Comparator.comparingInt(ShardResult::shardIndex))
                .toList();
        ShardResult first = shards.getFirst();
        List<Integer> indexes = shards.stream().map(ShardResult::shardIndex).toList();
        if (!indexes.equals(IntStream.range(0, first.shardCount).boxed().toList())) {
            throw new IllegalArgumentException(
                    "expected one result for each of shardCount=%d shards, but got shardIndexes=%s"
                            .formatted(first.shardCount, indexes));
        }
        Timeline timeline = new Timeline();
        for (ShardResult shard : shards) {
            shard.intervals.forEach((startNanos, encoded) -> timeline.add(startNanos, Interval.decode(encoded)));
        }
        Report report = Report.copyOf(first.fields);
        Window window = first.window.scaleRate(1 / first.loadShare);
        boolean isOverload = OVERLOAD_SCENARIO.equals(first.fields.get("scenario"));
        if (isOverload && !first.steps.isEmpty()) {
            double peakRate = first.steps.stream()
                    .mapToDouble(step -> timeline.getThroughput(step.window()))
                    .max()
                    .orElseThrow();
            report.putAll(LoadSummary.describeOverload(timeline, window, peakRate));
        } else if (!first.steps.isEmpty()) {
            List<RateStep> steps = first.steps.stream()
                    .map(step -> step.scaleRates(1 / first.loadShare))
                    .toList();
            RateStep best = RateStep.chooseBest(steps, timeline);
            report.putAll(RateStep.describeSearch(steps, best, timeline));
            window = best.window();
        }
        if (first.fields.containsKey(WORST_RUN)) {
            report.put(CHANGED_BYTES, sumOutageField(shards, CHANGED_BYTES))
                    .put(MISSED_LOG_BYTES, sumOutageField(shards, MISSED_LOG_BYTES));
        }
        boolean areFailuresExpected = isOverload || RESTART_SCENARIO.equals(first.fields.get("scenario"));
        report.putAll(LoadSummary.describeWindow(timeline, window, areFailuresExpected));
        if (first.fields.containsKey(PRELOADED_BOOKINGS)) {
            report.put(PRELOADED_BOOKINGS, sumField(shards, PRELOADED_BOOKINGS));
        }
        return report.putAll(mergeSkew(shards))
                .putValue(
                        Report.VERIFIED,
                        shards.stream().allMatch(shard -> shard.getReport().isTrue(Report.VERIFIED)))
                .put(VIOLATION_COUNT, sumField(shards, VIOLATION_COUNT))
                .put(VERIFIED_BOOKINGS, sumField(shards, VERIFIED_BOOKINGS))
                .put("connections", sumField(shards, "connections"));
    }

    private Report getReport() {
        return Report.copyOf(fields);
    }

    private static long sumField(List<ShardResult> shards, String name) {
        return shards.stream()
                .mapToLong(shard -> (long) shard.getReport().getNumber(name))
                .sum();
    }

    /** Adds a field of shard 0's worst rejoin, and the same field of the other shards' rows for that outage. */
    private static long sumOutageField(List<ShardResult> shards, String name) {
        Report first = shards.getFirst().getReport();
        int runIndex = (int) first.getNumber(WORST_RUN);
        return (long) first.getNumber(name)
                + shards.stream()
                        .skip(1)
                        .mapToLong(shard ->
                                (long) shard.getReport().getRow(RUNS, runIndex).getNumber(name))
                        .sum();
    }

    private static Report mergeSkew(List<ShardResult> shards) {
        return LoadSummary.describeSkew(
                shards.stream()
                        .flatMap(shard -> shard.topCommandCounts.stream())
                        .sorted(Comparator.reverseOrder())
                        .toList(),
                shards.stream().mapToLong(ShardResult::commandCount).sum());
    }
}
