package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.Latency;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * The {@code failover} scenario: loses the leader {@code repeatCount} times, and reports the longest gap. On a running
 * cluster the operator stops each leader, and starts it again.
 */
public record Failover(Fault fault, int repeatCount) implements Scenario {
    private static final Duration SETTLE_DURATION = Duration.ofSeconds(3);

    /** How the leader is lost. */
    public enum Fault {
        /** SIGKILL: its connections close. */
        KILL,
        /** SIGSTOP: its connections stay open. */
        SILENT,
        /** SIGTERM: it hands over leadership. */
        PLANNED
    }

    public Failover {
        if (repeatCount < 1) {
            throw new IllegalArgumentException("repeatCount=%d is not positive".formatted(repeatCount));
        }
    }

    @Override
    public String getName() {
        return "failover";
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        List<Measurement> cycles = new ArrayList<>();
        while (cycles.size() < repeatCount) {
            cycles.add(run.getSystem().getProcesses().isEmpty() ? waitForLeaderLoss(run) : loseLeader(run));
        }
        Measurement worst = cycles.stream()
                .max(Comparator.comparingDouble(cycle -> cycle.fields().getNumber("longest_gap_ms")))
                .orElseThrow();
        Report fields = new Report()
                .putValue("fault", fault.name().toLowerCase(Locale.ROOT))
                .putRows("runs", cycles.stream().map(Measurement::fields).toList());
        return new Measurement(worst.window(), fields);
    }

    private Measurement loseLeader(BenchmarkRun run) {
        EpochClock.sleep(SETTLE_DURATION);
        int leaderId = run.getObserver().fetchLeaderStatus().replicaId();
        ReplicaProcess leader = run.getProcess(leaderId);
        long faultNanos = EpochClock.getNanos();
        run.getSeries().recordEvent(faultNanos, "leader_lost");
        switch (fault) {
            case KILL -> leader.kill();
            case SILENT -> leader.pause();
            case PLANNED -> leader.stop();
        }
        Measurement measurement = measureGap(run, leaderId, faultNanos);
        if (fault == Fault.SILENT) {
            leader.resume();
        } else {
            leader.start();
        }
        run.getObserver().waitUntilAllServe();
        return measurement;
    }

    private static Measurement waitForLeaderLoss(BenchmarkRun run) {
        ClusterObserver observer = run.getObserver();
        ReplicaStatus leader = observer.fetchLeaderStatus();
        observer.waitUntil(
                "another leader is elected",
                ClusterObserver.RECOVERY_TIMEOUT,
                () -> observer.fetchLeaderStatus().term() > leader.term());
        Measurement measurement =
                measureGap(run, leader.replicaId(), EpochClock.getNanos() - SETTLE_DURATION.toNanos());
        observer.waitUntilAllServe();
        return measurement;
    }

    private static Measurement measureGap(BenchmarkRun run, int leaderId, long faultNanos) {
        // A gap is recorded when it ends, so the window must reach past the first replies of the new leader.
        run.getObserver().waitUntil("commands succeed again", ClusterObserver.RECOVERY_TIMEOUT, () -> {
            long nowNanos = EpochClock.getNanos();
            Window probe =
                    run.waitForWindow(nowNanos + EpochClock.NANOS_PER_SECOND, nowNanos + SETTLE_DURATION.toNanos());
            return run.getTimeline().summarize(probe).getThroughputCount() > 0;
        });
        Window window = run.waitForWindow(faultNanos, EpochClock.getNanos());
        Interval sum = run.getTimeline().summarize(window);
        Report fields = new Report()
                .put("replica", leaderId)
                .put("longest_gap_ms", EpochClock.toMillis(sum.getLongestGapNanos()))
                .put("longest_session_gap_ms", EpochClock.toMillis(sum.getLongestSessionGapNanos()))
                .put("max_ms", sum.getPercentileMillis(Latency.COMMAND, 100))
                .put("failed_commands", sum.getFailedCount());
        run.log("%s", fields.getFields());
        return new Measurement(window, fields);
    }
}
