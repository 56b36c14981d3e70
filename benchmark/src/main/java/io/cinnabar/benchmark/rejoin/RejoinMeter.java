package io.cinnabar.benchmark.rejoin;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Series;
import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.benchmark.system.SystemUnderTests;
import io.cinnabar.benchmark.workload.Workload;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Measures one rejoin of one replica, by {@link RejoinCriteria}. Create it while that replica is still healthy. */
public final class RejoinMeter implements AutoCloseable {
    private static final Duration NOTICE_PERIOD = Duration.ofSeconds(10);

    private static final Duration PROBE_WARM_UP = Duration.ofSeconds(1);
    private static final Duration EVALUATION_PERIOD = Duration.ofMillis(500);

    private final SystemUnderTests system;
    private final ClusterObserver observer;
    private final Workload workload;
    private final int replicaId;
    private final Duration window;
    private final StatusMonitor monitor;
    private @Nullable ReadProber prober;
    private long normalProbeP99Nanos;

    public RejoinMeter(SystemUnderTests system, Workload workload, Series series, int replicaId, Duration window) {
        this.system = system;
        this.observer = new ClusterObserver(system);
        this.workload = workload;
        this.replicaId = replicaId;
        this.window = window;
        this.monitor = new StatusMonitor(observer, system.getReplicaCount(), replicaId, series);
    }

    /** Probes the healthy replica for the length of one window, to learn what latency is normal. */
    public void measureNormalLatency() {
        startProbing();
        EpochClock.sleep(PROBE_WARM_UP);
        long startNanos = EpochClock.getNanos();
        EpochClock.sleep(window);
        long endNanos = EpochClock.getNanos();
        observer.waitUntil(
                "the probes are answered",
                ClusterObserver.RECOVERY_TIMEOUT,
                () -> getCompleteUntilNanos(getProbes()) >= endNanos);
        normalProbeP99Nanos = computeP99Nanos(getProbes(), startNanos, endNanos);
        stopProbing();
    }

    public long getNormalProbeP99Nanos() {
        return normalProbeP99Nanos;
    }

    /** Starts the probes. Call it before the replica restarts. */
    public void startProbing() {
        if (system.canFollowersAnswer()) {
            prober = new ReadProber(workload, system.openReplicaSession(replicaId));
        }
    }

    /** Returns the replica's latest status, which may be from before it went down. */
    public Optional<ReplicaStatus> getLatestStatus() {
        return monitor.getLatestStatus();
    }

    public boolean isReplicaReachable() {
        return monitor.isReachable();
    }

    /**
     * Returns whether a status sample since {@code nanos} could be the start of the window. The first time that this
     * holds is no later than the instant of rejoin.
     */
    public boolean isHealthySince(long nanos) {
        return monitor.isHealthySince(nanos);
    }

    /** Returns whether the latest status is from after {@code nanos}, and says that the replica votes. */
    public boolean isVotingSince(long nanos) {
        return monitor.isVotingSince(nanos);
    }

    /**
     * Waits until a whole window has met the criteria, for a process that was started at {@code startNanos}. If that takes long, tells {@code progress} which of them are not met.
     */
    public RejoinTimes waitForRejoin(long startNanos, Duration timeout, Consumer<String> progress) {
        RejoinCriteria criteria = new RejoinCriteria(
                window.toNanos(), RejoinCriteria.computeLatencyLimitNanos(normalProbeP99Nanos), prober != null);
        long[] nextNoticeNanos = {startNanos + window.plus(NOTICE_PERIOD).toNanos()};
        return observer.waitForValue("replicaId=%d meets the rejoin criteria".formatted(replicaId), timeout, () -> {
            EpochClock.sleep(EVALUATION_PERIOD);
            Optional<RejoinTimes> times = evaluate(criteria, startNanos);
            if (times.isEmpty() && EpochClock.getNanos() > nextNoticeNanos[0]) {
                progress.accept(describeLatestWindow(criteria));
                nextNoticeNanos[0] = EpochClock.getNanos() + NOTICE_PERIOD.toNanos();
            }
            return times;
        });
    }

    /** Waits until the replica has fetched the change feed's events that it missed, and returns when it had them. */
    public long waitForEvents(Duration timeout) {
        observer.waitUntil(
                "replicaId=%d has the events that it missed".formatted(replicaId),
                timeout,
                () -> monitor.getCompleteNanos() != 0);
        return monitor.getCompleteNanos();
    }

    @Override
    public void close() {
        stopProbing();
        monitor.close();
    }

    private Optional<RejoinTimes> evaluate(RejoinCriteria criteria, long startNanos) {
        List<Probe> probes = getProbes();
        List<StatusSample> samples = monitor.getSamplesFrom(startNanos);

        OptionalLong windowStart = criteria.findWindowStart(probes, samples, getCompleteUntilNanos(probes));
        if (windowStart.isEmpty()) {
            return Optional.empty();
        }
        long rejoinNanos = windowStart.getAsLong();
        long servingNanos = probes.stream()
                .filter(probe -> probe.isAnswered() && probe.intendedNanos() >= startNanos)
                .mapToLong(probe -> probe.intendedNanos() + probe.latencyNanos())
                .min()
                .orElse(rejoinNanos);
        long votingNanos = samples.stream()
                .filter(StatusSample::isVoting)
                .mapToLong(StatusSample::nanos)
                .min()
                .orElse(rejoinNanos);
        long probeP99Nanos = computeP99Nanos(probes, rejoinNanos, rejoinNanos + window.toNanos());
        return Optional.of(new RejoinTimes(
                startNanos, servingNanos, votingNanos, Math.max(rejoinNanos, servingNanos), probeP99Nanos));
    }

    private String describeLatestWindow(RejoinCriteria criteria) {
        long startNanos = EpochClock.getNanos() - window.toNanos();
        List<Probe> probes = getProbes().stream()
                .filter(probe -> probe.intendedNanos() >= startNanos)
                .toList();
        List<StatusSample> samples = monitor.getSamplesFrom(startNanos);
        return String.format(
                Locale.ROOT,
                "Not rejoined yet: member in %d of %d samples, lag up to %.0f ms, %d of %d probes answered, p99 %.1f ms (limit %.1f ms)",
                samples.stream().filter(StatusSample::isMember).count(),
                samples.size(),
                EpochClock.toMillis(
                        samples.stream().mapToLong(StatusSample::lagNanos).max().orElse(0)),
                probes.stream().filter(Probe::isAnswered).count(),
                probes.size(),
                EpochClock.toMillis(computeP99Nanos(probes, startNanos, Long.MAX_VALUE)),
                EpochClock.toMillis(criteria.latencyLimitNanos()));
    }

    private long getCompleteUntilNanos(List<Probe> probes) {
        if (prober == null) {
            return EpochClock.getNanos();
        }
        return probes.isEmpty() ? 0 : probes.getLast().intendedNanos();
    }

    private List<Probe> getProbes() {
        return prober == null ? List.of() : prober.getCompletedProbes();
    }

    private void stopProbing() {
        if (prober != null) {
            prober.close();
            prober = null;
        }
    }

    private static long computeP99Nanos(List<Probe> probes, long startNanos, long endNanos) {
        long[] latencies = probes.stream()
                .filter(probe -> probe.isAnswered())
                .filter(probe -> probe.intendedNanos() >= startNanos && probe.intendedNanos() < endNanos)
                .mapToLong(Probe::latencyNanos)
                .sorted()
                .toArray();
        return latencies.length == 0 ? 0 : latencies[(int) Math.ceil(0.99 * latencies.length) - 1];
    }
}
