package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.LinearFit;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.report.Report;

/** Fits a line to the size of the state in each second, since results and used ids are freed in steps. */
final class GrowthMeter {
    private final BenchmarkRun run;
    private final long startNanos;
    private final LinearFit bytesBySecond = new LinearFit();
    private long nextSampleNanos;

    GrowthMeter(BenchmarkRun run, long startNanos) {
        this.run = run;
        this.startNanos = startNanos;
        this.nextSampleNanos = startNanos;
    }

    /** Blocks until it has the samples up to {@code endNanos}. */
    void sampleUntil(long endNanos) {
        for (; nextSampleNanos <= endNanos; nextSampleNanos += EpochClock.NANOS_PER_SECOND) {
            EpochClock.sleepUntil(nextSampleNanos);
            long stateBytes = run.getObserver().fetchLeaderStatus().stateBytes();
            bytesBySecond.addPoint(EpochClock.toSeconds(EpochClock.getNanos() - startNanos), (double) stateBytes);
        }
    }

    /** Returns no field if there are fewer than two samples. */
    Report describeGrowth() {
        Report report = new Report();
        if (bytesBySecond.hasSlope()) {
            Window window = run.waitForWindow(startNanos, nextSampleNanos - EpochClock.NANOS_PER_SECOND);
            double clusterRate =
                    run.getTimeline().getThroughput(window) / run.getWorkload().getLoadShare();
            report.put("state_growth_bytes_per_command", bytesBySecond.getSlope() / Math.max(1, clusterRate));
        }
        return report;
    }
}
