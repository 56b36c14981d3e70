package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.report.RateStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@code throughput}, {@code hot-train} and {@code reads} scenarios: finds the highest rate at which p99 stays
 * under a limit. Short trials double and then bisect the rate. Only a trial of the full duration is reported, and the
 * rate is lowered until one passes.
 *
 * @param isReadRateVaried whether to vary the rate of reads beside the standard commands, or the rate of commands
 * @param fixedRates if not empty, the rates to try, on a timetable that is the same for all shards
 */
public record RateSearch(
        String name, boolean isReadRateVaried, Duration p99Limit, Duration duration, List<Double> fixedRates)
        implements Scenario {
    private static final Duration TRIAL_DURATION = Duration.ofSeconds(3);
    private static final Duration RAMP_DURATION = Duration.ofSeconds(1);

    /** Long enough for the requests of a fixed step that failed to drain before the next step. */
    private static final Duration FIXED_STEP_PAUSE = Duration.ofSeconds(5);

    private static final double RESOLUTION = 1.06;
    private static final double FIRST_REDUCTION = 0.95;
    private static final double MIN_RATE = 1000;

    @Override
    public String getName() {
        return name;
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        if (!fixedRates.isEmpty()) {
            return measureFixedRates(run);
        }
        if (run.getSettings().workload().shardCount() > 1) {
            throw new IllegalArgumentException("several shards cannot search together; give them fixed rates");
        }
        List<RateStep> steps = new ArrayList<>();
        double rate = searchRate(run, steps);
        // Each reduction is larger than the one before, which bounds the number of long trials.
        double reduction = FIRST_REDUCTION;
        while (!tryRate(run, rate, duration, steps) && rate > MIN_RATE) {
            rate *= reduction;
            reduction *= FIRST_REDUCTION;
        }
        return new Measurement(
                steps.getLast().window(), RateStep.describeSearch(steps, steps.getLast(), run.getTimeline()));
    }

    private double searchRate(BenchmarkRun run, List<RateStep> steps) {
        double sustainedRate = 0;
        double failedRate = Double.POSITIVE_INFINITY;
        // A stall fails a low rate as it would any other, so only saturation ends the doubling.
        for (double rate = run.getSettings().commandRate(); ; rate *= 2) {
            if (tryRateTwice(run, rate, steps)) {
                sustainedRate = rate;
                failedRate = Double.POSITIVE_INFINITY;
                continue;
            }
            failedRate = Math.min(failedRate, rate);
            if (steps.getLast().isSaturated(run.getTimeline())) {
                break;
            }
        }
        while (failedRate > RESOLUTION * sustainedRate && failedRate > MIN_RATE) {
            double rate = (sustainedRate + failedRate) / 2;
            if (tryRateTwice(run, rate, steps)) {
                sustainedRate = rate;
            } else {
                failedRate = rate;
            }
        }
        return Math.max(sustainedRate, MIN_RATE);
    }

    /** One stall fails a short trial, so a failure is tried once more. */
    private boolean tryRateTwice(BenchmarkRun run, double rate, List<RateStep> steps) {
        boolean isSustained = tryRate(run, rate, TRIAL_DURATION, steps);
        return isSustained || tryRate(run, rate, TRIAL_DURATION, steps);
    }

    private Measurement measureFixedRates(BenchmarkRun run) {
        List<RateStep> steps = new ArrayList<>();
        long startNanos = run.getWarmUpEndNanos();
        for (double rate : fixedRates) {
            EpochClock.sleepUntil(startNanos);
            steps.add(runStep(run, rate, startNanos, duration));
            run.setRate(0);
            startNanos += RAMP_DURATION.plus(duration).plus(FIXED_STEP_PAUSE).toNanos();
        }
        RateStep best = RateStep.chooseBest(steps, run.getTimeline());
        return new Measurement(best.window(), RateStep.describeSearch(steps, best, run.getTimeline()), steps);
    }

    private boolean tryRate(BenchmarkRun run, double rate, Duration trialDuration, List<RateStep> steps) {
        run.getGenerator().drain();
        steps.add(runStep(run, rate, EpochClock.getNanos(), trialDuration));
        return steps.getLast().isSustained(run.getTimeline());
    }

    private RateStep runStep(BenchmarkRun run, double rate, long rampStartNanos, Duration stepDuration) {
        double readRate = isReadRateVaried ? rate : run.getSettings().getReadRate(rate);
        run.setRates(isReadRateVaried ? run.getSettings().commandRate() : rate, readRate);
        CpuMeter cpuMeter = new CpuMeter(run.getSystem());
        long startNanos = rampStartNanos + RAMP_DURATION.toNanos();
        Window window = run.waitForWindow(startNanos, startNanos + stepDuration.toNanos());
        RateStep step = new RateStep(window, readRate * run.getWorkload().getLoadShare(), p99Limit.toNanos());
        run.log(
                "%s",
                step.describe(run.getTimeline())
                        .putAll(cpuMeter.describeUsage())
                        .getFields());
        return step;
    }
}
