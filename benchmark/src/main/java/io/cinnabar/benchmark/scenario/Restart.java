package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.report.ShardResult;
import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.localcluster.ReplicaProcess;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The {@code restart} scenario: kills every replica under load, starts all at once, and reports the gap in sales.
 *
 * @param remoteDuration how long to offer load to a running cluster, whose operator restarts the replicas meanwhile
 */
public record Restart(Duration remoteDuration) implements Scenario {
    private static final Duration SETTLE_DURATION = Duration.ofSeconds(5);

    @Override
    public String getName() {
        return ShardResult.RESTART_SCENARIO;
    }

    @Override
    public boolean expectsFailures() {
        return true;
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        return run.getSystem().getProcesses().isEmpty() ? observeRestart(run) : restartAll(run);
    }

    private static Measurement restartAll(BenchmarkRun run) {
        List<ReplicaProcess> replicas = run.getSystem().getProcesses();
        run.log("Killing and restarting all replicas");
        long killNanos = EpochClock.getNanos();
        run.getSeries().recordEvent(killNanos, "kill");
        replicas.parallelStream().forEach(ReplicaProcess::kill);
        replicas.parallelStream().forEach(ReplicaProcess::evictDataFromPageCache);
        long startNanos = EpochClock.getNanos();
        run.getSeries().recordEvent(startNanos, "restart");
        replicas.forEach(ReplicaProcess::start);
        run.getObserver().waitUntilAllServe();
        Report fields = new Report()
                .put("down_ms", EpochClock.toMillis(startNanos - killNanos))
                .put("all_complete_seconds", EpochClock.toSeconds(EpochClock.getNanos() - startNanos));
        return new Measurement(run.waitForWindow(killNanos, waitForSales(run)), fields);
    }

    private Measurement observeRestart(BenchmarkRun run) {
        long startNanos = run.getWarmUpEndNanos();
        run.log("Waiting for all replicas to be restarted");
        Window window = run.waitForWindow(startNanos, startNanos + remoteDuration.toNanos());
        long restartedCount = run.getObserver().fetchStatuses().stream()
                .filter(status -> status.startMillis() * EpochClock.NANOS_PER_MILLI > startNanos)
                .count();
        if (restartedCount < run.getSystem().getReplicaCount() || !hasSalesBefore(run, window.endNanos())) {
            throw new IllegalStateException(
                    "restartedCount=%d replicas did not make a restarted, selling cluster within duration=%s"
                            .formatted(restartedCount, remoteDuration));
        }
        return new Measurement(window, new Report());
    }

    /** A gap is recorded when it ends, so this returns a time after the first new replies. */
    private static long waitForSales(BenchmarkRun run) {
        return run.getObserver().waitForValue("commands succeed again", ClusterObserver.RECOVERY_TIMEOUT, () -> {
            long nowNanos = EpochClock.getNanos();
            long endNanos = run.waitForWindow(nowNanos, nowNanos + SETTLE_DURATION.toNanos())
                    .endNanos();
            return Optional.of(endNanos).filter(nanos -> hasSalesBefore(run, nanos));
        });
    }

    private static boolean hasSalesBefore(BenchmarkRun run, long endNanos) {
        return run.getTimeline().getThroughput(new Window(endNanos - EpochClock.NANOS_PER_SECOND, endNanos, 0)) > 0;
    }
}
