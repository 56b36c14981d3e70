package io.cinnabar.benchmark.rejoin;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Series;
import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Polls one replica and the leader, each on its own thread, to sample the replica's lag and membership.
 *
 * <p>Nothing is acknowledged before the leader has committed it. So a replica that has applied what the leader had
 * committed at time T has applied every command acknowledged before T.
 */
final class StatusMonitor implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final ClusterObserver observer;
    private final int replicaCount;
    private final int replicaId;
    private final Series series;
    private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(
            2, Thread.ofPlatform().name("status-monitor").daemon().factory());
    private final long startNanos = EpochClock.getNanos();
    private final ConcurrentNavigableMap<Long, Long> requestNanosByCommitIndex = new ConcurrentSkipListMap<>();
    private final List<StatusSample> samples = new ArrayList<>(); // Guarded by this.
    private volatile @Nullable ReplicaStatus latestStatus;
    private volatile boolean isReachable;
    private volatile long completeNanos;
    private int assumedLeaderId = 1; // Confined to the task that polls the leader.

    StatusMonitor(ClusterObserver observer, int replicaCount, int replicaId, Series series) {
        this.observer = observer;
        this.replicaCount = replicaCount;
        this.replicaId = replicaId;
        this.series = series;
        executor.scheduleWithFixedDelay(this::pollLeader, 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        executor.scheduleWithFixedDelay(this::pollReplica, 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Returns the replica's latest reply, which may be from before it went down. */
    Optional<ReplicaStatus> getLatestStatus() {
        return Optional.ofNullable(latestStatus);
    }

    /** Returns since when the replica has also had the events of the change feed, or 0 while it does not. */
    long getCompleteNanos() {
        return completeNanos;
    }

    boolean isReachable() {
        return isReachable;
    }

    synchronized List<StatusSample> getSamplesFrom(long nanos) {
        return samples.stream().filter(sample -> sample.nanos() >= nanos).toList();
    }

    synchronized boolean isHealthySince(long nanos) {
        return !samples.isEmpty() && samples.getLast().nanos() >= nanos && RejoinCriteria.isHealthy(samples.getLast());
    }

    synchronized boolean isVotingSince(long nanos) {
        return !samples.isEmpty()
                && samples.getLast().nanos() >= nanos
                && samples.getLast().isVoting();
    }

    @Override
    public void close() {
        executor.close();
    }

    private void pollLeader() {
        long requestNanos = EpochClock.getNanos();
        ReplicaStatus status = observer.fetchStatus(assumedLeaderId).orElse(null);
        if (status != null && status.role() == ReplicaStatus.Role.LEADER) {
            requestNanosByCommitIndex.put(status.commitIndex(), requestNanos);
        } else {
            assumedLeaderId = assumedLeaderId % replicaCount + 1;
        }
    }

    private void pollReplica() {
        ReplicaStatus status = observer.fetchStatus(replicaId).orElse(null);
        long nanos = EpochClock.getNanos();
        if (status != null) {
            latestStatus = status;
        }
        isReachable = status != null;
        long appliedIndex = getLatestStatus().map(ReplicaStatus::appliedIndex).orElse(0L);
        Map.Entry<Long, Long> applied = requestNanosByCommitIndex.floorEntry(appliedIndex);
        long lagNanos = nanos - (applied == null ? startNanos : applied.getValue());
        boolean isVoting = status != null && status.isVoting();
        boolean isMember = status != null
                && (status.isFullMember()
                        || (isVoting && status.isServing() && status.health().lacksOnlyEvents()));
        if (status == null || !status.isFullMember()) {
            completeNanos = 0;
        } else if (completeNanos == 0) {
            completeNanos = nanos;
        }
        series.recordLag(nanos, lagNanos);
        synchronized (this) {
            samples.add(new StatusSample(nanos, lagNanos, isVoting, isMember));
        }
    }
}
