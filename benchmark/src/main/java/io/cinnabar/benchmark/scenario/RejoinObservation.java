package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Latency;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.rejoin.RejoinMeter;
import io.cinnabar.benchmark.rejoin.RejoinTimes;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The measurements of one outage and rejoin, whoever kills and restarts the replica. Call its methods in order. */
final class RejoinObservation implements AutoCloseable {
    static final String REJOIN_SECONDS = "rejoin_seconds";

    private final BenchmarkRun run;
    private final int replicaId;
    private final Duration window;
    private final RejoinMeter meter;
    private final Report fields = new Report();
    private @Nullable CpuSampler cpuSampler;
    private long normalStartNanos;
    private long normalEndNanos;
    private long outagePosition;

    RejoinObservation(BenchmarkRun run, int replicaId, Duration window) {
        this.run = run;
        this.replicaId = replicaId;
        this.window = window;
        this.meter = new RejoinMeter(run.getSystem(), run.getWorkload(), run.getSeries(), replicaId, window);
    }

    RejoinMeter getMeter() {
        return meter;
    }

    void measureNormalLatency() {
        normalStartNanos = EpochClock.getNanos();
        meter.measureNormalLatency();
        normalEndNanos = EpochClock.getNanos();
    }

    /** Call it just after the replica went down. It has at most the commands that the leader has now. */
    Outage beginOutage(long downNanos) {
        run.getSeries().recordEvent(downNanos, "kill");
        Outage outage = new Outage(run, downNanos);
        outagePosition = run.getObserver().fetchLeaderStatus().position();
        return outage;
    }

    long fetchBacklogCommandCount() {
        return run.getObserver().fetchLeaderStatus().position() - outagePosition;
    }

    /** Reports the processor time that the local replica uses from now until its rejoin. */
    void startCpuSampling() {
        cpuSampler = new CpuSampler(run.getProcess(replicaId)::getCpuTime);
    }

    /**
     * Waits for the rejoin of a process that was started at {@code startNanos}.
     *
     * @param survivorStartNanos from when the survivors' throughput and latency are judged
     */
    Scenario.Measurement finish(
            Outage outage, long survivorStartNanos, long startNanos, long backlogCommandCount, Duration timeout) {
        fields.put("backlog_commands", backlogCommandCount);
        Window survivors = waitForRejoin(survivorStartNanos, startNanos, startNanos, timeout);
        run.log(
                "Replica %d rejoined in %.2f s, %,d commands behind",
                replicaId, fields.getNumber(REJOIN_SECONDS), backlogCommandCount);
        return new Scenario.Measurement(survivors, fields.putAll(outage.describe(startNanos)));
    }

    /** Is {@link #finish} for the standby of a process that was killed at {@code killNanos}, and had ended by {@code exitNanos}. */
    Scenario.Measurement finishTakeover(long survivorStartNanos, long killNanos, long exitNanos, Duration timeout) {
        fields.put("exit_seconds", EpochClock.toSeconds(exitNanos - killNanos));
        Window survivors = waitForRejoin(survivorStartNanos, killNanos, exitNanos, timeout);
        run.log(
                "The standby of replica %d rejoined %.2f s after the kill",
                replicaId, fields.getNumber(REJOIN_SECONDS));
        return new Scenario.Measurement(survivors, fields);
    }

    /** Counts from {@code startNanos}, and ignores the replica's answers before {@code firstSampleNanos}. */
    private Window waitForRejoin(long survivorStartNanos, long startNanos, long firstSampleNanos, Duration timeout) {
        run.getSeries().recordEvent(startNanos, "restart");
        RejoinTimes times = meter.waitForRejoin(firstSampleNanos, timeout, line -> run.log("%s", line));
        run.getSeries().recordEvent(times.servingNanos(), "serving");
        run.getSeries().recordEvent(times.votingNanos(), "voting");
        run.getSeries().recordEvent(times.rejoinNanos(), "rejoined");
        Window survivors = run.waitForWindow(survivorStartNanos, times.rejoinNanos() + window.toNanos());
        fields.put("replica", replicaId)
                .put(REJOIN_SECONDS, EpochClock.toSeconds(times.rejoinNanos() - startNanos))
                .put("serving_seconds", EpochClock.toSeconds(times.servingNanos() - startNanos))
                .put("voting_seconds", EpochClock.toSeconds(times.votingNanos() - startNanos))
                .put("window_seconds", EpochClock.toSeconds(window.toNanos()))
                .put("worst_second_share", run.getTimeline().getWorstSecondShare(survivors))
                .put("p99_ms", getP99Millis(survivors))
                .put("normal_p99_ms", getP99Millis(new Window(normalStartNanos, normalEndNanos, 0)))
                .put("recovery_p99_ms", getP99Millis(new Window(startNanos, times.rejoinNanos(), 0)))
                .put("probe_p99_ms", EpochClock.toMillis(times.probeP99Nanos()))
                .put("normal_probe_p99_ms", EpochClock.toMillis(meter.getNormalProbeP99Nanos()))
                .putAll(describeRecovery(
                        meter.getLatestStatus().map(ReplicaStatus::recovery).orElseThrow()));
        fields.put("events_complete_seconds", EpochClock.toSeconds(meter.waitForEvents(timeout) - startNanos));
        if (cpuSampler != null) {
            fields.put("receiver_cpu_seconds", cpuSampler.getSecondsUntil(times.rejoinNanos()));
        }
        return survivors;
    }

    @Override
    public void close() {
        meter.close();
        if (cpuSampler != null) {
            cpuSampler.close();
        }
    }

    private double getP99Millis(Window period) {
        return run.getTimeline().summarize(period).getPercentileMillis(Latency.COMMAND, 99);
    }

    private static Report describeRecovery(RecoveryStatus recovery) {
        List<Long> bytesByReplica = recovery.bytesByReplica();
        Report timeline = new Report();
        recovery.timeline().forEach(event -> timeline.put(event.name(), event.millis()));
        return new Report()
                .putValue("route", recovery.route())
                .put("bytes_received", recovery.getBytesReceived())
                .putShare(
                        "largest_peer_share",
                        bytesByReplica.isEmpty() ? 0 : Collections.max(bytesByReplica),
                        recovery.getBytesReceived())
                .putValue("bytes_by_replica", bytesByReplica)
                .put("replica_changed_bytes", recovery.changedBytes())
                .putValue("replica_timeline_ms", timeline.getFields());
    }
}
