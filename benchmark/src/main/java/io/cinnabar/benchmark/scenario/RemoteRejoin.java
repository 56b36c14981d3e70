package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.rejoin.RejoinMeter;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The {@code rejoin} scenario on a running cluster, whose operator kills and restarts {@code replicaId},
 * {@code cycleCount} times. Shard 0 measures, and takes the start of the clock from the replica's status.
 * Every shard offers load for {@code duration}.
 */
public record RemoteRejoin(int replicaId, int cycleCount, Duration duration, Duration window) implements Scenario {
    @Override
    public String getName() {
        return "rejoin";
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        long startNanos = run.getWarmUpEndNanos();
        long endNanos = startNanos + duration.toNanos();
        if (run.getSettings().workload().shardIndex() > 0) {
            return new Measurement(run.waitForWindow(startNanos, endNanos), new Report());
        }
        List<Measurement> cycles = new ArrayList<>();
        while (cycles.size() < cycleCount) {
            cycles.add(observeRejoin(run, endNanos));
        }
        if (run.getSettings().workload().shardCount() > 1) {
            if (cycles.getLast().window().endNanos() > endNanos) {
                throw new IllegalStateException(
                        "the other shards stopped before the rejoin was measured; raise duration=" + duration);
            }
            run.waitForWindow(startNanos, endNanos);
        }
        return Rejoin.combineCycles(cycles);
    }

    private Measurement observeRejoin(BenchmarkRun run, long endNanos) {
        try (RejoinObservation observation = new RejoinObservation(run, replicaId, window)) {
            RejoinMeter meter = observation.getMeter();
            observation.measureNormalLatency();
            if (!meter.isReplicaReachable()) {
                throw new IllegalStateException(
                        "replicaId=%d went down before its normal latency was measured".formatted(replicaId));
            }
            long firstStartMillis = getStartMillis(meter);
            run.log("Waiting for replica %d to be killed", replicaId);
            run.getObserver()
                    .waitUntil("the replica is killed", getRemaining(endNanos), () -> !meter.isReplicaReachable());
            long killNanos = EpochClock.getNanos();
            observation.beginOutage(killNanos);
            meter.startProbing();

            run.log("Waiting for replica %d to restart", replicaId);
            NavigableMap<Long, Long> backlogByNanos = new TreeMap<>();
            run.getObserver().waitUntil("the replica restarts", getRemaining(endNanos), () -> {
                long backlogCommandCount = observation.fetchBacklogCommandCount();
                backlogByNanos.put(EpochClock.getNanos(), backlogCommandCount);
                return getStartMillis(meter) != firstStartMillis;
            });
            observation.measureChangedBytes();
            long restartNanos = getStartMillis(meter) * EpochClock.NANOS_PER_MILLI;
            Map.Entry<Long, Long> backlog = backlogByNanos.floorEntry(restartNanos);
            return observation.finish(
                    killNanos, restartNanos, backlog == null ? 0 : backlog.getValue(), getRemaining(endNanos));
        }
    }

    private static long getStartMillis(RejoinMeter meter) {
        return meter.getLatestStatus().map(ReplicaStatus::startMillis).orElseThrow();
    }

    private static Duration getRemaining(long endNanos) {
        return Duration.ofNanos(endNanos - EpochClock.getNanos());
    }
}
