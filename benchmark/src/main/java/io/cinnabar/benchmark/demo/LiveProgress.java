package io.cinnabar.benchmark.demo;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.Latency;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.scenario.BenchmarkRun;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Prints, on its own thread, one line a second with the throughput and the state of each replica. */
final class LiveProgress implements AutoCloseable {
    private final BenchmarkRun run;
    private final Consumer<String> output;
    private final long startNanos = EpochClock.getNanos();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("progress").daemon().factory());

    LiveProgress(BenchmarkRun run, Consumer<String> output) {
        this.run = run;
        this.output = output;
        output.accept(
                "  time  commands/s      p99   replicas 1 to " + run.getSystem().getReplicaCount());
        executor.scheduleAtFixedRate(this::printLine, 1, 1, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        executor.close();
    }

    private void printLine() {
        long nowNanos = EpochClock.getNanos();
        long endNanos = nowNanos - 2 * Timeline.INTERVAL_NANOS; // Later intervals may not have been published.
        Window window = new Window(endNanos - EpochClock.NANOS_PER_SECOND, endNanos, 0);
        Interval sum = run.getTimeline().summarize(window);
        String[] states = new String[run.getSystem().getReplicaCount()];
        Arrays.fill(states, "DOWN");
        run.getObserver().fetchStatuses().forEach(status -> states[status.replicaId() - 1] = describeState(status));
        output.accept(String.format(
                Locale.ROOT,
                "%4.0f s  %,10.0f %5.1f ms   %s",
                EpochClock.toSeconds(nowNanos - startNanos),
                window.toRate(sum.getThroughputCount()),
                sum.getPercentileMillis(Latency.COMMAND, 99),
                String.join("  ", states)));
    }

    private static String describeState(ReplicaStatus status) {
        if (!status.isServing()) {
            return "RECOVERING (%d MB)".formatted(status.recovery().getBytesReceived() / 1_000_000);
        }
        return status.role().name().toLowerCase(Locale.ROOT);
    }
}
