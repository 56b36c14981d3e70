package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.Latency;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.localcluster.ReplicaProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@code latency} and {@code soak} scenarios: a constant rate, with a row of latency, memory and disk use for each
 * {@code period}.
 */
public record SteadyLoad(String name, Duration duration, Duration period) implements Scenario {
    @Override
    public String getName() {
        return name;
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        CpuMeter cpuMeter = new CpuMeter(run.getSystem());
        long startNanos = run.getWarmUpEndNanos();
        long endNanos = startNanos + duration.toNanos();
        List<Report> rows = new ArrayList<>();
        GrowthMeter growthMeter = new GrowthMeter(run, endNanos - duration.toNanos() / 3);
        for (long nanos = startNanos; nanos < endNanos; nanos += period.toNanos()) {
            long periodEndNanos = Math.min(endNanos, nanos + period.toNanos());
            growthMeter.sampleUntil(periodEndNanos);
            Report row = new Report().put("seconds", EpochClock.toSeconds(periodEndNanos - startNanos));
            rows.add(row.putAll(describePeriod(run, run.waitForWindow(nanos, periodEndNanos))));
            run.log("%s", row.getFields());
        }
        return new Measurement(
                run.waitForWindow(startNanos, endNanos),
                cpuMeter.describeUsage().putAll(growthMeter.describeGrowth()).putRows("periods", rows));
    }

    private static Report describePeriod(BenchmarkRun run, Window window) {
        Interval sum = run.getTimeline().summarize(window);
        Report row = new Report()
                .put("commands_per_second", Math.round(window.toRate(sum.getThroughputCount())))
                .put("p99_ms", sum.getPercentileMillis(Latency.COMMAND, 99))
                .put("max_ms", sum.getPercentileMillis(Latency.COMMAND, 100))
                .put("state_bytes", run.getObserver().fetchLeaderStatus().stateBytes())
                .put("resident_bytes", run.getResidentBytes());
        run.getSystem().getProcesses().stream()
                .mapToLong(ReplicaProcess::getDiskBytes)
                .max()
                .ifPresent(diskBytes -> row.put("disk_bytes", diskBytes));
        return row;
    }
}
