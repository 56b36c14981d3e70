package io.cinnabar.benchmark.retention;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.LinearFit;
import io.cinnabar.benchmark.report.LoadSummary;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.workload.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The {@code retention} scenario. It reports the state at the end of each tenth of the days, and its growth in the last third. */
public final class RetentionBenchmark {
    private static final int ROW_COUNT = 10;

    private RetentionBenchmark() {}

    public static Report run(RetentionSettings settings, Consumer<String> progress) {
        Violations violations = new Violations();
        SplittableRandom random = new SplittableRandom(settings.seed());
        List<DailySales> engines = Stream.generate(() -> new DailySales(settings, random.split(), violations))
                .limit(settings.engineCount())
                .toList();
        try {
            return runDays(settings, engines, progress)
                    .putAll(LoadSummary.describeVerification(
                            sum(engines, DailySales::getVerifiedBookingCount), violations));
        } finally {
            engines.forEach(DailySales::close);
        }
    }

    private static Report runDays(RetentionSettings settings, List<DailySales> engines, Consumer<String> progress) {
        long startNanos = EpochClock.getNanos();
        LinearFit bytesByCommand = new LinearFit();
        List<Report> rows = new ArrayList<>();
        for (int day = 1; day <= settings.dayCount(); day++) {
            engines.parallelStream().forEach(DailySales::runDay);
            long commandCount = sum(engines, DailySales::getCommandCount);
            long stateBytes = sum(engines, sales -> sales.getMemoryUsage().getStateBytes());
            if (day > settings.dayCount() - settings.dayCount() / 3) {
                bytesByCommand.addPoint((double) commandCount, (double) stateBytes);
            }
            if (day % Math.max(1, settings.dayCount() / ROW_COUNT) == 0) {
                rows.add(new Report()
                        .put("day", day)
                        .put("commands", commandCount)
                        .put("state_bytes", stateBytes)
                        .put(
                                "allocated_bytes",
                                sum(engines, sales -> sales.getMemoryUsage().allocatedBytes())));
                progress.accept(rows.getLast().getFields().toString());
            }
        }
        long commandCount = sum(engines, DailySales::getCommandCount);
        long acceptedCount = sum(engines, DailySales::getAcceptedCount);
        double seconds = EpochClock.toSeconds(EpochClock.getNanos() - startNanos);
        return new Report()
                .putValue("scenario", "retention")
                .put("seed", settings.seed())
                .put("commands", commandCount)
                .put("commands_per_second", Math.round((double) commandCount / seconds))
                .putValue(Report.VALID, LoadSummary.isValid(acceptedCount, commandCount))
                .putShare("state_changing_share", acceptedCount, commandCount)
                .put("state_bytes", sum(engines, sales -> sales.getMemoryUsage().getStateBytes()))
                .put("state_growth_bytes_per_command", bytesByCommand.getSlope())
                .put(
                        "retries_within_window",
                        sum(engines, sales -> sales.getRetries().getTimelyCount()))
                .put(
                        "retries_after_expiry",
                        sum(engines, sales -> sales.getRetries().getLateCount()))
                .put(
                        "oldest_retry_days",
                        engines.stream()
                                .mapToLong(
                                        sales -> sales.getRetries().getMaxAge().toDays())
                                .max()
                                .orElseThrow())
                .putRows("periods", rows);
    }

    private static long sum(List<DailySales> engines, ToLongFunction<DailySales> measure) {
        return engines.stream().mapToLong(measure).sum();
    }
}
