package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.Counter;
import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.Latency;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.localcluster.PeerNetwork;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.localcluster.SiteNetwork;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The {@code sites} scenario: a steady load for {@code steadyDuration}, the loss of the preferred site for {@code
 * outageDuration}, and its return. The site's replicas are paused first, so that no connection closes, and killed later.
 */
public record SiteLoss(SiteNetwork sites, Duration steadyDuration, Duration outageDuration) implements Scenario {
    /** Covers an election and the backlog that it leaves. */
    private static final long SETTLE_NANOS = 2 * EpochClock.NANOS_PER_SECOND;

    public SiteLoss {
        if (!steadyDuration.isPositive() || outageDuration.toNanos() < 2 * SETTLE_NANOS) {
            throw new IllegalArgumentException("expected steadyDuration=%s > 0 and outageDuration=%s >= 4 s"
                    .formatted(steadyDuration, outageDuration));
        }
    }

    @Override
    public String getName() {
        return "sites";
    }

    @Override
    public SiteNetwork getSites() {
        return sites;
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        PeerNetwork network = run.getSystem()
                .getPeerNetwork()
                .orElseThrow(() -> new IllegalArgumentException("this scenario needs a Cinnabar cluster of its own"));
        List<ReplicaProcess> homeReplicas =
                listHomeIds().stream().map(run::getProcess).toList();
        waitForHomeLeader(run);
        Report fields = measureSteadyLoad(run, network);

        long lossNanos = EpochClock.getNanos();
        long returnNanos = lossNanos + outageDuration.toNanos();
        run.getSeries().recordEvent(lossNanos, "site_lost");
        homeReplicas.forEach(ReplicaProcess::pause);
        Window failover = run.waitForWindow(lossNanos, Math.max(lossNanos + SETTLE_NANOS, run.waitForSales()));
        homeReplicas.forEach(ReplicaProcess::kill);
        Window outage = run.waitForWindow(lossNanos + SETTLE_NANOS, returnNanos);
        fields.put("outage_p99_ms", run.getTimeline().summarize(outage).getPercentileMillis(Latency.COMMAND, 99))
                .put("longest_gap_ms", getLongestGapMillis(run, failover))
                .put("worst_second_share", run.getTimeline().getWorstSecondShare(outage));
        run.log("%s", fields.getFields());

        fields.putAll(measureReturn(run, homeReplicas));
        return new Measurement(run.waitForWindow(lossNanos, EpochClock.getNanos()), fields);
    }

    /** The log's bytes are those of the commands, which the replicas pack, so one copy is below 1. Site c has one replica of five. */
    private Report measureSteadyLoad(BenchmarkRun run, PeerNetwork network) {
        List<String> remoteSites = SiteNetwork.SITE_NAMES.subList(1, SiteNetwork.SITE_NAMES.size());
        long startNanos = EpochClock.getNanos();
        long[] startBytes =
                remoteSites.stream().mapToLong(network::countPeerBytesInto).toArray();
        EpochClock.sleep(steadyDuration);
        long nearBytes = network.countPeerBytesInto(remoteSites.getFirst()) - startBytes[0];
        long farBytes = network.countPeerBytesInto(remoteSites.getLast()) - startBytes[1];
        Interval sum = run.getTimeline().summarize(run.waitForWindow(startNanos, EpochClock.getNanos()));
        double logBytes = (double) sum.getResultCount()
                * sum.getCount(Counter.SIZE_SAMPLE_BYTES)
                / Math.max(1, sum.getCount(Counter.SIZE_SAMPLES));
        return new Report()
                .put("steady_p50_ms", sum.getPercentileMillis(Latency.COMMAND, 50))
                .put("steady_p99_ms", sum.getPercentileMillis(Latency.COMMAND, 99))
                .put("steady_read_p99_ms", sum.getPercentileMillis(Latency.READ, 99))
                .put("log_copies_into_b", nearBytes / Math.max(1, logBytes))
                .put("log_copies_into_c", farBytes / Math.max(1, logBytes));
    }

    private Report measureReturn(BenchmarkRun run, List<ReplicaProcess> homeReplicas) {
        long startNanos = EpochClock.getNanos();
        run.getSeries().recordEvent(startNanos, "site_started");
        homeReplicas.forEach(ReplicaProcess::start);
        // The leader can return to the first replica before the last one is complete.
        long rejoinNanos = 0;
        long leaderNanos = 0;
        double stateCopyCount = 0;
        while (rejoinNanos == 0 || leaderNanos == 0) {
            boolean isRejoinDue = rejoinNanos == 0;
            boolean isLeaderDue = leaderNanos == 0;
            List<ReplicaStatus> statuses = run.getObserver()
                    .waitForValue(
                            "the preferred site is complete and has the leader",
                            ClusterObserver.RECOVERY_TIMEOUT,
                            () -> Optional.of(run.getObserver().fetchStatuses())
                                    .filter(all -> (isRejoinDue && isHomeComplete(all))
                                            || (isLeaderDue && hasHomeLeader(all))));
            if (isRejoinDue && isHomeComplete(statuses)) {
                rejoinNanos = EpochClock.getNanos();
                run.getSeries().recordEvent(rejoinNanos, "site_complete");
                stateCopyCount = countRemoteCopies(statuses);
            }
            if (isLeaderDue && hasHomeLeader(statuses)) {
                leaderNanos = EpochClock.getNanos();
                run.getSeries().recordEvent(leaderNanos, "leader_returned");
            }
        }
        run.getObserver().waitUntilAllServe();
        long endNanos = EpochClock.getNanos();
        run.waitForSales();
        Window transfer = run.waitForWindow(leaderNanos - SETTLE_NANOS, leaderNanos + SETTLE_NANOS);
        return new Report()
                .put("rejoin_seconds", EpochClock.toSeconds(rejoinNanos - startNanos))
                .put(
                        "rejoin_worst_second_share",
                        run.getTimeline().getWorstSecondShare(run.waitForWindow(startNanos, endNanos)))
                .put("all_complete_seconds", EpochClock.toSeconds(endNanos - startNanos))
                .put("state_copies_between_sites", stateCopyCount)
                .put("leader_return_seconds", EpochClock.toSeconds(Math.max(0, leaderNanos - rejoinNanos)))
                .put("leader_return_gap_ms", getLongestGapMillis(run, transfer));
    }

    /** Returns what the site's rejoins received from other sites, in units of the largest of those rejoins. */
    private double countRemoteCopies(List<ReplicaStatus> statuses) {
        List<Integer> homeIds = listHomeIds();
        long remoteBytes = 0;
        long copyBytes = 1;
        for (ReplicaStatus status : statuses) {
            if (homeIds.contains(status.replicaId())) {
                copyBytes = Math.max(copyBytes, status.recovery().getBytesReceived());
                List<Long> bytesByReplica = status.recovery().bytesByReplica();
                for (int index = 0; index < bytesByReplica.size(); index++) {
                    remoteBytes += homeIds.contains(index + 1) ? 0 : bytesByReplica.get(index);
                }
            }
        }
        return (double) remoteBytes / copyBytes;
    }

    private boolean isHomeComplete(List<ReplicaStatus> statuses) {
        return statuses.stream()
                .filter(ReplicaStatus::isFullMember)
                .map(ReplicaStatus::replicaId)
                .toList()
                .containsAll(listHomeIds());
    }

    private boolean hasHomeLeader(List<ReplicaStatus> statuses) {
        return statuses.stream()
                .anyMatch(status -> status.role() == ReplicaStatus.Role.LEADER
                        && listHomeIds().contains(status.replicaId()));
    }

    private List<Integer> listHomeIds() {
        return sites.listReplicaIds(SiteNetwork.HOME_SITE);
    }

    private void waitForHomeLeader(BenchmarkRun run) {
        ClusterObserver observer = run.getObserver();
        observer.waitUntil(
                "the leader is in the preferred site",
                ClusterObserver.RECOVERY_TIMEOUT,
                () -> hasHomeLeader(observer.fetchStatuses()));
    }

    private static double getLongestGapMillis(BenchmarkRun run, Window window) {
        return EpochClock.toMillis(run.getTimeline().summarize(window).getLongestGapNanos());
    }
}
