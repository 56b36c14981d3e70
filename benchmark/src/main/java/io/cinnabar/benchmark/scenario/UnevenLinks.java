package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.Counter;
import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.Latency;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.localcluster.PeerNetwork;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The {@code uneven-links} scenario. Three phases of {@code phaseDuration} follow the warm-up: no limit, one path from
 * the leader limited to {@code pathShare} of the log's byte rate, and every path so limited. The last two are judged.
 * On a running cluster the operator applies the limits.
 */
public record UnevenLinks(Duration phaseDuration, double pathShare, Entry entry) implements Scenario {
    /** The replicas to which the commands are sent. */
    public enum Entry {
        /** The clients choose. */
        ANY,
        LEADER,
        /** One follower. */
        FOLLOWER,
        /** The generator's threads take the replicas in turn. */
        SPREAD
    }

    public UnevenLinks {
        if (!(pathShare > 0) || !phaseDuration.isPositive()) {
            throw new IllegalArgumentException(
                    "pathShare=%s and phaseDuration=%s must be positive".formatted(pathShare, phaseDuration));
        }
    }

    @Override
    public String getName() {
        return "uneven-links";
    }

    @Override
    public boolean needsPeerProxies() {
        return true;
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        Optional<PeerNetwork> network = run.getSystem().getPeerNetwork();
        if (network.isEmpty() && !run.getSystem().getProcesses().isEmpty()) {
            throw new IllegalArgumentException("the paths of system=%s cannot be limited"
                    .formatted(run.getSettings().system().name()));
        }
        int replicaCount = run.getSystem().getReplicaCount();
        int leaderId = run.getObserver().fetchLeaderStatus().replicaId();
        int followerId = leaderId % replicaCount + 1;
        switch (entry) {
            case ANY -> {}
            case LEADER -> run.redirectLoad(List.of(leaderId));
            case FOLLOWER -> run.redirectLoad(List.of(followerId));
            case SPREAD ->
                run.redirectLoad(IntStream.rangeClosed(1, replicaCount).boxed().toList());
        }
        long phaseNanos = phaseDuration.toNanos();
        long limitNanos = run.getWarmUpEndNanos() + phaseNanos;
        Report unlimited = measurePhase(run, "unlimited", limitNanos - phaseNanos);

        Interval sum = run.getTimeline().summarize(run.waitForWindow(limitNanos - phaseNanos, limitNanos));
        double logBytesPerSecond = run.getSettings().commandRate()
                * sum.getCount(Counter.SIZE_SAMPLE_BYTES)
                / Math.max(1, sum.getCount(Counter.SIZE_SAMPLES));
        long pathBytesPerSecond = Math.max(1, Math.round(pathShare * logBytesPerSecond));
        network.ifPresent(paths -> paths.limitPath(leaderId, followerId, pathBytesPerSecond));
        Report onePath = measurePhase(run, "one_path", limitNanos);
        network.ifPresent(paths -> paths.limitEveryPath(pathBytesPerSecond));
        Report everyPath = measurePhase(run, "every_path", limitNanos + phaseNanos);
        network.ifPresent(PeerNetwork::healAll);

        Report fields = new Report()
                .putValue("entry", entry.name().toLowerCase(Locale.ROOT))
                .put("log_bytes_per_second", Math.round(logBytesPerSecond))
                .put(
                        "serving_share",
                        Math.min(onePath.getNumber("serving_share"), everyPath.getNumber("serving_share")))
                .putRows("phases", List.of(unlimited, onePath, everyPath));
        network.ifPresent(_ -> fields.put("path_bytes_per_second", pathBytesPerSecond));
        return new Measurement(run.waitForWindow(limitNanos, limitNanos + 2 * phaseNanos), fields);
    }

    /** Samples the replicas' status until the phase ends. The serving share is that of the worst replica. */
    private Report measurePhase(BenchmarkRun run, String name, long startNanos) {
        long endNanos = startNanos + phaseDuration.toNanos();
        run.getSeries().recordEvent(startNanos, name);
        // Element 0 counts the samples, and each other element those in which that replica served.
        long[] sampleCounts = new long[run.getSystem().getReplicaCount() + 1];
        run.getObserver().waitUntil("the phase ends", phaseDuration.plusMinutes(1), () -> {
            sampleCounts[0]++;
            run.getObserver().fetchStatuses().stream()
                    .filter(ReplicaStatus::isServing)
                    .forEach(status -> sampleCounts[status.replicaId()]++);
            return EpochClock.getNanos() >= endNanos;
        });
        Window window = run.waitForWindow(startNanos, endNanos);
        Interval sum = run.getTimeline().summarize(window);
        Report row = new Report()
                .putValue("phase", name)
                .put("worst_second_share", run.getTimeline().getWorstSecondShare(window))
                .putShare("serving_share", Arrays.stream(sampleCounts).min().orElseThrow(), sampleCounts[0])
                .put("p50_ms", sum.getPercentileMillis(Latency.COMMAND, 50))
                .put("p99_ms", sum.getPercentileMillis(Latency.COMMAND, 99))
                .put("failed_commands", sum.getFailedCount());
        run.log("%s", row.getFields());
        return row;
    }
}
