package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.rejoin.RejoinMeter;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.scenario.RejoinSettings.Disk;
import io.cinnabar.benchmark.scenario.RejoinSettings.Quorum;
import io.cinnabar.benchmark.scenario.RejoinSettings.SecondCrash;
import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.localcluster.PageCache;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.recovery.RouteChoice;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Kills one local replica, lets it miss the backlog, restarts it, and injects the faults of the variants. */
final class RejoinCycle {
    /** An accelerated outage ends with this long at the normal rate, so that the restart meets a steady cluster. */
    private static final Duration SETTLE_DURATION = Duration.ofSeconds(4);

    private static final Duration FAULT_POLL_INTERVAL = Duration.ofMillis(1);
    private static final int OLD_DISK_CHECKPOINT_COUNT = 2;
    private static final int ESTIMATED_BYTES_PER_COMMAND = 100;

    private final BenchmarkRun run;
    private final RejoinSettings settings;
    private final Disk disk;
    private final ClusterObserver observer;
    private final Report fields = new Report();
    private final List<ReplicaProcess> killedPeers = new ArrayList<>();

    RejoinCycle(BenchmarkRun run, RejoinSettings settings, Disk disk) {
        this.run = run;
        this.settings = settings;
        this.disk = disk;
        this.observer = run.getObserver();
    }

    Scenario.Measurement measure() {
        if (run.getSystem().needsCheckpointBeforeKill() && disk != Disk.EMPTY) {
            storeCheckpointWithoutLoad();
        }
        int replicaId = chooseReplica();
        if (disk == Disk.OLD) {
            takeOldCopy(replicaId);
            if (settings.killsLeader()) {
                returnLeadership(replicaId);
            }
        }
        Scenario.Measurement measurement;
        try (RejoinObservation observation = new RejoinObservation(run, replicaId, settings.window())) {
            observation.measureNormalLatency();
            measurement = crashAndRestart(replicaId, observation);
        }
        killedPeers.forEach(ReplicaProcess::start);
        observer.waitUntilAllServe();
        return new Scenario.Measurement(measurement.window(), fields.putAll(measurement.fields()));
    }

    private Scenario.Measurement crashAndRestart(int replicaId, RejoinObservation observation) {
        ReplicaProcess replica = run.getProcess(replicaId);
        boolean isLeader = observer.fetchLeaderStatus().replicaId() == replicaId;
        fields.putValue("disk", disk.name().toLowerCase(Locale.ROOT))
                .putValue("role", isLeader ? "leader" : "follower");
        run.log("Killing replica %d, %s", replicaId, isLeader ? "the leader" : "a follower");
        List<ReplicaProcess> companions = settings.killsPair() ? List.of(chooseCompanion(replicaId)) : List.of();
        long killNanos = EpochClock.getNanos();
        replica.kill();
        companions.forEach(ReplicaProcess::kill);
        Outage outage = observation.beginOutage(killNanos);
        prepareDisk(replica);
        companions.forEach(this::prepareDisk);

        // The second in which a leader is lost is judged by the failover scenario.
        long survivorStartNanos = killNanos + (isLeader ? EpochClock.NANOS_PER_SECOND : 0);
        long normalRateCount = (long) (run.getSettings().commandRate() * SETTLE_DURATION.toSeconds());
        if (settings.backlogRate() > 0 && settings.backlogCommandCount() > normalRateCount) {
            fields.put("backlog_rate", Math.round(settings.backlogRate()));
            waitAtBacklogRate(
                    () -> observation.fetchBacklogCommandCount() >= settings.backlogCommandCount() - normalRateCount);
            survivorStartNanos = EpochClock.getNanos() + EpochClock.NANOS_PER_SECOND;
            EpochClock.sleep(SETTLE_DURATION);
        }
        waitUnderLoad(() -> observation.fetchBacklogCommandCount() >= settings.backlogCommandCount());

        EpochClock.sleepUntil(killNanos + settings.outage().toNanos());
        long changedBytes = outage.measureChangedBookings();
        run.getSystem().prepareRestart(disk == Disk.EMPTY);
        observation.getMeter().startProbing();
        run.log("Restarting replica %d with disk=%s", replicaId, disk.name().toLowerCase(Locale.ROOT));
        long backlogCommandCount = observation.fetchBacklogCommandCount();
        ReplicaStatus leader = observer.fetchLeaderStatus();
        observation.startCpuSampling();
        long startNanos = EpochClock.getNanos();
        startReplica(replica);
        companions.forEach(this::startReplica);
        if (settings.secondCrash() != SecondCrash.NONE) {
            crashMidway(
                    replicaId,
                    observation.getMeter(),
                    startNanos,
                    estimateRecoveryBytes(changedBytes, backlogCommandCount));
        }
        if (settings.quorum() != Quorum.NONE) {
            List<Integer> minority = chooseMinority(replicaId, leader.replicaId());
            fields.putAll(QuorumProof.prove(
                    run,
                    observation.getMeter(),
                    startNanos,
                    leader.term(),
                    settings.timeout(),
                    () -> minority.parallelStream().forEach(this::killPeer)));
        }
        return observation.finish(outage, survivorStartNanos, startNanos, backlogCommandCount, settings.timeout());
    }

    /** Gives a system that takes no checkpoints by itself the best case: a recent one, whose cost is not measured. */
    private void storeCheckpointWithoutLoad() {
        run.getGenerator().drain();
        observer.storeCheckpoint(() -> {});
        run.setRate(run.getSettings().commandRate());
    }

    private int chooseReplica() {
        int leaderId = observer.fetchLeaderStatus().replicaId();
        return settings.killsLeader() ? leaderId : leaderId % run.getSystem().getReplicaCount() + 1;
    }

    private ReplicaProcess chooseCompanion(int replicaId) {
        int replicaCount = run.getSystem().getReplicaCount();
        if (replicaCount < 5) {
            throw new IllegalArgumentException("killing a pair leaves no majority of replicaCount=" + replicaCount);
        }
        // The measured replica is the leader or the one after it.
        return run.getProcess(replicaId % replicaCount + 1);
    }

    private void startReplica(ReplicaProcess replica) {
        replica.start(
                settings.route() == RouteChoice.AUTO
                        ? new String[0]
                        : new String[] {"--route", settings.route().name()});
    }

    /** Copies the disk, and runs until two more checkpoints are on it. */
    private void takeOldCopy(int replicaId) {
        run.log("Copying the disk of replica %d, then waiting for two checkpoints", replicaId);
        ReplicaProcess replica = run.getProcess(replicaId);
        replica.kill();
        replica.copyData(getCopyDirectory(replica));
        PageCache.evictDirectory(getCopyDirectory(replica));
        replica.start();
        observer.waitUntilAllServe();
        for (int count = 0; count < OLD_DISK_CHECKPOINT_COUNT; count++) {
            // A small run may never write enough log for a checkpoint, so after one backlog it asks for one.
            ReplicaStatus start = observer.fetchLeaderStatus();
            BooleanSupplier hasCheckpoint = () -> observer.fetchStatus(replicaId)
                    .filter(status -> status.checkpointIndex() >= start.commitIndex())
                    .isPresent();
            waitAtBacklogRate(() -> hasCheckpoint.getAsBoolean()
                    || observer.fetchLeaderStatus().position() - start.position() >= settings.backlogCommandCount());
            if (!hasCheckpoint.getAsBoolean()) {
                observer.storeCheckpoint(() -> {});
            }
        }
        EpochClock.sleep(SETTLE_DURATION);
    }

    /** The replica was restarted for the copy, and so has lost its leadership. */
    private void returnLeadership(int replicaId) {
        observer.waitUntil("replicaId=%d leads again".formatted(replicaId), settings.timeout(), () -> {
            observer.sendToLeader(new AdminRequest(AdminRequest.Action.TRANSFER_LEADERSHIP, replicaId));
            EpochClock.sleep(SETTLE_DURATION);
            return observer.fetchLeaderStatus().replicaId() == replicaId;
        });
    }

    private void prepareDisk(ReplicaProcess replica) {
        switch (disk) {
            case INTACT -> {}
            case OLD -> replica.replaceData(getCopyDirectory(replica));
            case EMPTY -> replica.eraseData();
        }
        replica.eraseRuntimeFiles();
        replica.evictDataFromPageCache();
    }

    private static Path getCopyDirectory(ReplicaProcess replica) {
        return replica.getDataDirectory().resolveSibling("old-data");
    }

    private void waitAtBacklogRate(BooleanSupplier condition) {
        if (settings.backlogRate() > 0) {
            run.setRate(settings.backlogRate());
        }
        waitUnderLoad(condition);
        if (settings.backlogRate() > 0) {
            run.getGenerator().drain();
            run.setRate(run.getSettings().commandRate());
        }
    }

    private void waitUnderLoad(BooleanSupplier condition) {
        long expectedSeconds =
                (long) (settings.backlogCommandCount() / run.getSettings().commandRate());
        observer.waitUntil(
                "the backlog is complete",
                Duration.ofSeconds(3 * expectedSeconds).plusMinutes(1),
                condition);
    }

    /** Returns a low estimate, so that the second crash comes early rather than not at all. */
    private long estimateRecoveryBytes(long changedBytes, long backlogCommandCount) {
        if (disk == Disk.EMPTY) {
            return observer.fetchLeaderStatus().stateBytes();
        }
        long backlogBytes = backlogCommandCount * ESTIMATED_BYTES_PER_COMMAND;
        return settings.route() == RouteChoice.REPLAY ? backlogBytes : Math.min(backlogBytes, changedBytes);
    }

    private void crashMidway(int replicaId, RejoinMeter meter, long startNanos, long expectedBytes) {
        waitForInstant(
                "half of the recovery's bytes have arrived",
                () -> meter.isHealthySince(startNanos)
                        || (meter.isReplicaReachable() && getRecovery(meter).getBytesReceived() >= expectedBytes / 2));
        boolean isMidway = !meter.isHealthySince(startNanos);
        List<Long> bytesByReplica = getRecovery(meter).bytesByReplica();
        fields.putValue("second_crash", settings.secondCrash().name().toLowerCase(Locale.ROOT))
                .putValue("second_crash_during_recovery", isMidway)
                .put("second_crash_seconds", EpochClock.toSeconds(EpochClock.getNanos() - startNanos))
                .put("second_crash_bytes_received", getRecovery(meter).getBytesReceived());
        if (!isMidway) {
            run.log("The recovery ended before the second crash, so this run does not test it");
            fields.putValue(Report.VALID, false);
            return;
        }
        run.getSeries().recordEvent(EpochClock.getNanos(), "second_crash");
        if (settings.secondCrash() == SecondCrash.SOURCE) {
            killPeer(bytesByReplica.indexOf(Collections.max(bytesByReplica)) + 1);
        } else {
            run.getProcess(replicaId).kill();
            startReplica(run.getProcess(replicaId));
        }
    }

    /** Returns a minority of the other replicas, with or without the leader. */
    private List<Integer> chooseMinority(int replicaId, int leaderId) {
        int replicaCount = run.getSystem().getReplicaCount();
        IntStream followerIds = IntStream.rangeClosed(1, replicaCount).filter(id -> id != replicaId && id != leaderId);
        return (settings.quorum() == Quorum.LEADER
                        ? IntStream.concat(IntStream.of(leaderId), followerIds)
                        : followerIds)
                .limit(replicaCount / 2)
                .boxed()
                .toList();
    }

    private void killPeer(int replicaId) {
        ReplicaProcess peer = run.getProcess(replicaId);
        peer.kill();
        run.log("Killed replica %d", replicaId);
        synchronized (killedPeers) {
            killedPeers.add(peer);
        }
    }

    private void waitForInstant(String description, BooleanSupplier condition) {
        EpochClock.waitUntil(description, settings.timeout(), FAULT_POLL_INTERVAL, () -> {
            observer.requireNoCrash();
            return condition.getAsBoolean();
        });
    }

    private static RecoveryStatus getRecovery(RejoinMeter meter) {
        return meter.getLatestStatus().map(ReplicaStatus::recovery).orElse(RecoveryStatus.NONE);
    }
}
