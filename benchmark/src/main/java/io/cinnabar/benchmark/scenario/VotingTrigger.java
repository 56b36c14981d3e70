package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.benchmark.system.SystemProvider;
import io.cinnabar.benchmark.system.SystemSettings;
import io.cinnabar.benchmark.system.SystemUnderTests;
import java.time.Duration;

/** The part of the quorum variant that runs on the machine of a replica that must stop. */
public final class VotingTrigger {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private VotingTrigger() {}

    /** Kills {@code process} as soon as {@code replicaId} has a process that started after this call and votes. */
    public static void killAtVoting(SystemSettings settings, int replicaId, ProcessHandle process, Duration timeout) {
        long callMillis = System.currentTimeMillis();
        try (SystemUnderTests system =
                SystemProvider.findByName(settings.name()).open(settings)) {
            ClusterObserver observer = new ClusterObserver(system);
            EpochClock.waitUntil(
                    "replicaId=%d restarts and votes".formatted(replicaId),
                    timeout,
                    POLL_INTERVAL,
                    () -> observer.fetchStatus(replicaId)
                            .filter(status -> status.startMillis() > callMillis && status.isVoting())
                            .isPresent());
            if (!process.destroyForcibly()) {
                throw new IllegalStateException("pid=%d could not be killed".formatted(process.pid()));
            }
        }
    }
}
