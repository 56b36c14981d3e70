package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.load.LoadGenerator;
import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.Latency;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.workload.GeneratedTimetable;
import io.cinnabar.benchmark.workload.Workload;
import io.cinnabar.benchmark.workload.WorkloadSettings;
import java.time.Duration;

/**
 * The {@code overload} scenario: offers {@code factor} times the saturation rate, beside one light client with trains
 * of its own, which shows whether the others starve it.
 *
 * @param saturationSearch finds the saturation rate
 */
public record Overload(RateSearch saturationSearch, double factor, Duration duration) implements Scenario {
    private static final Duration RAMP_DURATION = Duration.ofSeconds(2);
    private static final int LIGHT_TRAIN_COUNT = 20;
    private static final double LIGHT_RATE = 1000;
    private static final double MAX_PEAK_ERROR = 1.1;

    @Override
    public String getName() {
        return "overload";
    }

    @Override
    public boolean expectsFailures() {
        return true;
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        Window saturation = saturationSearch.measure(run).window();
        double peakRate = getThroughput(run, saturation);
        run.getGenerator().drain();
        long residentBytesBefore = run.getResidentBytes();

        WorkloadSettings lightSettings =
                WorkloadSettings.createStandard(run.getSettings().workload().seed() + 1);
        Workload light = new Workload(
                GeneratedTimetable.generate("BENCH-LIGHT", LIGHT_TRAIN_COUNT, lightSettings), lightSettings, 1);
        run.loadDepartures(light);
        Timeline lightTimeline = new Timeline();
        Window window;
        try (LoadGenerator lightGenerator =
                new LoadGenerator(light, lightTimeline, _ -> run.getSystem().openSession(0))) {
            lightGenerator.setCommandRate(LIGHT_RATE);
            window = offerRate(run, factor * peakRate);
            // The search is bounded by latency. If the cluster did clearly more now, that was not saturation.
            while (getThroughput(run, window) > MAX_PEAK_ERROR * peakRate) {
                peakRate = getThroughput(run, window);
                window = offerRate(run, factor * peakRate);
            }
            run.setRate(0);
            lightGenerator.drain();
        }
        Benchmark.verifyWorkload(run.getSystem(), light);
        light.getViolations().getMessages().forEach(run.getWorkload().getViolations()::add);

        Interval sum = run.getTimeline().summarize(window);
        Interval lightSum = lightTimeline.summarize(window);
        Report fields = new Report()
                .put("peak_commands_per_second", Math.round(peakRate))
                .put("peak_share", getThroughput(run, window) / Math.max(1, peakRate))
                .put("completed_share", window.toRate(sum.getCompletedCount()) / window.offeredRate())
                .put("refusal_p99_ms", sum.getPercentileMillis(Latency.FAILED_COMMAND, 99))
                .put("light_client_share", window.toRate(lightSum.getThroughputCount()) / LIGHT_RATE)
                .put("light_client_p99_ms", lightSum.getPercentileMillis(Latency.COMMAND, 99))
                .put("resident_bytes_before", residentBytesBefore);
        return new Measurement(window, fields);
    }

    private Window offerRate(BenchmarkRun run, double rate) {
        run.log("Offering %,.0f commands/s", rate);
        run.setRate(rate);
        run.getGenerator().setOverloadRate(rate);
        long startNanos = EpochClock.getNanos() + RAMP_DURATION.toNanos();
        return run.waitForWindow(startNanos, startNanos + duration.toNanos());
    }

    private static double getThroughput(BenchmarkRun run, Window window) {
        return window.toRate(run.getTimeline().summarize(window).getThroughputCount());
    }
}
