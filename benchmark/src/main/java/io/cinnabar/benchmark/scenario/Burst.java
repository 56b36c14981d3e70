package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.localcluster.ReplicaProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The {@code burst} scenario: while one follower is down, the load doubles {@code burstCount} times for
 * {@code burstDuration}. Each burst starts at a random time, which the seed decides, so all shards agree on it. On a
 * running cluster the operator stops the replica during the warm-up, and starts it after the measurement.
 */
public record Burst(int burstCount, Duration burstDuration) implements Scenario {
    private static final int RATE_FACTOR = 2;

    /** Each burst lies in a period of this many times its duration. */
    private static final int PERIOD_FACTOR = 3;

    public Burst {
        if (burstCount < 1 || burstDuration.toNanos() < Timeline.INTERVAL_NANOS) {
            throw new IllegalArgumentException(
                    "expected burstCount=%d >= 1 and burstDuration=%s >= 100 ms".formatted(burstCount, burstDuration));
        }
    }

    @Override
    public String getName() {
        return "burst";
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        int replicaCount = run.getSystem().getReplicaCount();
        List<ReplicaProcess> stopped = run.getSystem().getProcesses().isEmpty()
                ? List.of()
                : List.of(run.getProcess(run.getObserver().fetchLeaderStatus().replicaId() % replicaCount + 1));
        stopped.forEach(ReplicaProcess::kill);
        int runningCount = run.getObserver().fetchStatuses().size();
        if (runningCount != replicaCount - 1) {
            throw new IllegalStateException(
                    "expected one replica to be down after the warm-up, but runningCount=%d of replicaCount=%d"
                            .formatted(runningCount, replicaCount));
        }

        long burstNanos = roundToInterval(burstDuration.toNanos());
        // The status of a stopped replica can take a second to fail.
        long startNanos = roundToInterval(run.getWarmUpEndNanos() + EpochClock.NANOS_PER_SECOND);
        long periodNanos = PERIOD_FACTOR * burstNanos;
        SplittableRandom random =
                new SplittableRandom(run.getSettings().workload().seed());
        double rate = run.getSettings().commandRate();
        List<Window> bursts = new ArrayList<>();
        for (int index = 0; index < burstCount; index++) {
            long burstStartNanos =
                    roundToInterval(startNanos + index * periodNanos + random.nextLong(periodNanos - burstNanos));
            changeRate(run, burstStartNanos, RATE_FACTOR * rate, "burst_start");
            changeRate(run, burstStartNanos + burstNanos, rate, "burst_end");
            bursts.add(new Window(
                    burstStartNanos,
                    burstStartNanos + burstNanos,
                    RATE_FACTOR * rate * run.getWorkload().getLoadShare()));
        }
        Window window = run.waitForWindow(startNanos, startNanos + burstCount * periodNanos);
        stopped.forEach(ReplicaProcess::start);
        return new Measurement(window.withBursts(bursts), new Report().put("bursts", burstCount));
    }

    private static void changeRate(BenchmarkRun run, long nanos, double commandRate, String event) {
        EpochClock.sleepUntil(nanos);
        run.setRate(commandRate);
        run.getSeries().recordEvent(nanos, event);
    }

    private static long roundToInterval(long nanos) {
        return Math.ceilDiv(nanos, Timeline.INTERVAL_NANOS) * Timeline.INTERVAL_NANOS;
    }
}
