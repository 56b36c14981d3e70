package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.report.ShardResult;
import io.cinnabar.localcluster.ReplicaProcess;
import java.time.Duration;
import java.util.List;

/**
 * The {@code restart} scenario: kills every replica under load, starts all at once, and reports the gap in sales.
 *
 * @param duration the least measured time; the operator of a running cluster restarts the replicas within it
 */
public record Restart(Duration duration) implements Scenario {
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

    private Measurement restartAll(BenchmarkRun run) {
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
        return new Measurement(
                run.waitForWindow(killNanos, Math.max(run.waitForSales(), killNanos + duration.toNanos())), fields);
    }

    private Measurement observeRestart(BenchmarkRun run) {
        long startNanos = run.getWarmUpEndNanos();
        run.log("Waiting for all replicas to be restarted");
        Window window = run.waitForWindow(startNanos, startNanos + duration.toNanos());
        long restartedCount = run.getObserver().fetchStatuses().stream()
                .filter(status -> status.startMillis() * EpochClock.NANOS_PER_MILLI > startNanos)
                .count();
        if (restartedCount < run.getSystem().getReplicaCount() || !run.hasSalesBefore(window.endNanos())) {
            throw new IllegalStateException(
                    "restartedCount=%d replicas did not make a restarted, selling cluster within duration=%s"
                            .formatted(restartedCount, duration));
        }
        return new Measurement(window, new Report());
    }
}
