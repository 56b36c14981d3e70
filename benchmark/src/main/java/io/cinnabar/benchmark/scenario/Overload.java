package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.load.LoadGenerator;
import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Latency;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.report.LoadSummary;
import io.cinnabar.benchmark.report.ShardResult;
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
    private static final Duration FIXED_RATE_PAUSE = Duration.ofSeconds(8);
    private static final int LIGHT_TRAIN_COUNT = 20;
    private static final double LIGHT_RATE = 1000;
    private static final double MAX_PEAK_ERROR = 1.1;

    @Override
    public String getName() {
        return ShardResult.OVERLOAD_SCENARIO;
    }

    @Override
    public boolean expectsFailures() {
        return true;
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        Measurement saturation = saturationSearch.measure(run);
        run.getGenerator().drain();
        long residentBytesBefore = run.getResidentBytes();
        Measurement overload = run.getSettings().workload().shardIndex() == 0
                ? measureBesideLightClient(run, saturation)
                : overloadCluster(run, saturation);
        overload.fields().put("resident_bytes_before", residentBytesBefore);
        return overload;
    }

    private Measurement measureBesideLightClient(BenchmarkRun run, Measurement saturation) {
        WorkloadSettings lightSettings =
                WorkloadSettings.createStandard(run.getSettings().workload().seed() + 1);
        Workload light = new Workload(
                GeneratedTimetable.generate("BENCH-LIGHT", LIGHT_TRAIN_COUNT, lightSettings), lightSettings, 1);
        run.loadDepartures(light);
        Timeline lightTimeline = new Timeline();
        Measurement overload;
        try (LoadGenerator lightGenerator =
                new LoadGenerator(light, lightTimeline, _ -> run.getSystem().openSession(0))) {
            lightGenerator.setCommandRate(LIGHT_RATE);
            overload = overloadCluster(run, saturation);
            lightGenerator.drain();
        }
        Benchmark.verifyWorkload(run.getSystem(), light);
        light.getViolations().getMessages().forEach(run.getWorkload().getViolations()::add);
        overload.fields()
                .put("light_client_share", lightTimeline.getThroughput(overload.window()) / LIGHT_RATE)
                .put(
                        "light_client_p99_ms",
                        lightTimeline.summarize(overload.window()).getPercentileMillis(Latency.COMMAND, 99));
        return overload;
    }

    private Measurement overloadCluster(BenchmarkRun run, Measurement saturation) {
        Timeline timeline = run.getTimeline();
        double peakRate = timeline.getThroughput(saturation.window());
        Window window;
        if (saturation.steps().isEmpty()) {
            window = offerRate(run, factor * peakRate, EpochClock.getNanos());
            // The search is bounded by latency. If the cluster did clearly more now, that was not saturation.
            while (timeline.getThroughput(window) > MAX_PEAK_ERROR * peakRate) {
                peakRate = timeline.getThroughput(window);
                window = offerRate(run, factor * peakRate, EpochClock.getNanos());
            }
        } else {
            // Shards must agree on the rate and the time, so the last fixed rate counts as saturation.
            Window lastStep = saturation.steps().getLast().window();
            peakRate = Math.max(peakRate, timeline.getThroughput(lastStep));
            window = offerRate(
                    run,
                    factor * saturationSearch.fixedRates().getLast(),
                    lastStep.endNanos() + FIXED_RATE_PAUSE.toNanos());
        }
        run.setRate(0);
        return new Measurement(window, LoadSummary.describeOverload(timeline, window, peakRate), saturation.steps());
    }

    private Window offerRate(BenchmarkRun run, double rate, long rampStartNanos) {
        EpochClock.sleepUntil(rampStartNanos);
        run.log("Offering %,.0f commands/s", rate);
        run.setRate(rate);
        run.getGenerator().setOverloadRate(rate);
        long startNanos = rampStartNanos + RAMP_DURATION.toNanos();
        return run.waitForWindow(startNanos, startNanos + duration.toNanos());
    }
}
