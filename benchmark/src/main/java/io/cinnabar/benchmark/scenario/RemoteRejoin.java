package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.rejoin.RejoinMeter;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.report.ShardResult;
import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The {@code rejoin} scenario on a running cluster, whose operator kills and restarts {@code replicaId},
 * {@code cycleCount} times. Shard 0 measures, and takes the start of the clock from the replica's status.
 * Every shard offers load for {@code duration}, and reports its part of what the replica missed.
 *
 * @param provesQuorum whether a {@link VotingTrigger} beside each of a minority of the others stops that replica
 */
public record RemoteRejoin(int replicaId, int cycleCount, boolean provesQuorum, Duration duration, Duration window)
        implements Scenario {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(10);

    @Override
    public String getName() {
        return "rejoin";
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        long startNanos = run.getWarmUpEndNanos();
        long endNanos = startNanos + duration.toNanos();
        if (run.getSettings().workload().shardIndex() > 0) {
            List<Report> outages = Stream.generate(() -> observeOutage(run, endNanos))
                    .limit(cycleCount)
                    .toList();
            return new Measurement(
                    run.waitForWindow(startNanos, endNanos), new Report().putRows(ShardResult.RUNS, outages));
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
            Outage outage = observation.beginOutage(killNanos);
            long term = run.getObserver().fetchLeaderStatus().term();
            meter.startProbing();

            run.log("Waiting for replica %d to restart", replicaId);
            NavigableMap<Long, Long> backlogByNanos = new TreeMap<>();
            run.getObserver().waitUntil("the replica restarts", getRemaining(endNanos), () -> {
                long backlogCommandCount = observation.fetchBacklogCommandCount();
                backlogByNanos.put(EpochClock.getNanos(), backlogCommandCount);
                return getStartMillis(meter) != firstStartMillis;
            });
            outage.measureChangedBookings();
            long restartNanos = getStartMillis(meter) * EpochClock.NANOS_PER_MILLI;
            Map.Entry<Long, Long> backlog = backlogByNanos.floorEntry(restartNanos);
            Report quorumFields = provesQuorum
                    ? QuorumProof.prove(
                            run, meter, restartNanos, term, getRemaining(endNanos), () -> waitForBareMajority(run))
                    : new Report();
            Measurement measurement = observation.finish(
                    outage, killNanos, restartNanos, backlog == null ? 0 : backlog.getValue(), getRemaining(endNanos));
            measurement.fields().putAll(quorumFields);
            return measurement;
        }
    }

    private Report observeOutage(BenchmarkRun run, long endNanos) {
        ClusterObserver observer = run.getObserver();
        Supplier<Optional<Long>> startMillis =
                () -> observer.fetchStatus(replicaId).map(ReplicaStatus::startMillis);
        long firstStartMillis = observer.waitForValue("the replica answers", getRemaining(endNanos), startMillis);
        while (true) {
            observer.waitUntil(
                    "the replica is killed",
                    getRemaining(endNanos),
                    () -> startMillis.get().isEmpty());
            Outage outage = new Outage(run, EpochClock.getNanos());
            long restartMillis = observer.waitForValue("the replica restarts", getRemaining(endNanos), startMillis);
            // Otherwise only a status request has timed out.
            if (restartMillis != firstStartMillis) {
                outage.measureChangedBookings();
                return outage.describe(restartMillis * EpochClock.NANOS_PER_MILLI);
            }
        }
    }

    private static void waitForBareMajority(BenchmarkRun run) {
        int majorityCount = run.getSystem().getReplicaCount() / 2 + 1;
        EpochClock.waitUntil(
                "'bench kill-at-voting' has stopped a minority",
                STOP_TIMEOUT,
                STOP_POLL_INTERVAL,
                () -> run.getObserver().fetchStatuses().size() <= majorityCount);
    }

    private static long getStartMillis(RejoinMeter meter) {
        return meter.getLatestStatus().map(ReplicaStatus::startMillis).orElseThrow();
    }

    private static Duration getRemaining(long endNanos) {
        return Duration.ofNanos(endNanos - EpochClock.getNanos());
    }
}
