package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.localcluster.ReplicaProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@code takeover} scenario: kills a replica's process beside its trained standby. With several cycles, the main
 * fields are those of the worst.
 *
 * @param window for how long the criteria of a rejoin must hold
 */
public record Takeover(int repeatCount, boolean killsLeader, Duration window, Duration timeout) implements Scenario {
    public Takeover {
        if (repeatCount < 1) {
            throw new IllegalArgumentException("repeatCount=%d gives no cycle".formatted(repeatCount));
        }
    }

    @Override
    public String getName() {
        return "takeover";
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        List<Measurement> cycles = new ArrayList<>();
        for (int repeat = 0; repeat < repeatCount; repeat++) {
            cycles.add(measureCycle(run));
        }
        return Rejoin.combineCycles(cycles);
    }

    private Measurement measureCycle(BenchmarkRun run) {
        ClusterObserver observer = run.getObserver();
        int leaderId = observer.fetchLeaderStatus().replicaId();
        int replicaId = killsLeader ? leaderId : leaderId % run.getSystem().getReplicaCount() + 1;
        ReplicaProcess replica = run.getProcess(replicaId);
        run.log("Starting a standby beside replica %d", replicaId);
        replica.startStandby();
        observer.waitUntil("the standby is ready", timeout, replica::isStandbyReady);
        try (RejoinObservation observation = new RejoinObservation(run, replicaId, window)) {
            observation.measureNormalLatency();
            observation.getMeter().startProbing();
            boolean isLeader = observer.fetchLeaderStatus().replicaId() == replicaId;
            run.log("Killing replica %d, %s", replicaId, isLeader ? "the leader" : "a follower");
            long killNanos = EpochClock.getNanos();
            replica.killBesideStandby();
            long exitNanos = EpochClock.getNanos();
            observation.startCpuSampling();
            // The second in which a leader is lost is judged by the failover scenario.
            long survivorStartNanos = killNanos + (isLeader ? EpochClock.NANOS_PER_SECOND : 0);
            Measurement measurement = observation.finishTakeover(survivorStartNanos, killNanos, exitNanos, timeout);
            measurement.fields().putValue("role", isLeader ? "leader" : "follower");
            return measurement;
        }
    }
}
