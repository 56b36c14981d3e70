package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.localcluster.ReplicaProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The {@code checkpoint} scenario: every replica stores {@code checkpointCount} checkpoints under load. */
public record CheckpointUnderLoad(int checkpointCount) implements Scenario {
    /** Lets the load change most departures before each checkpoint. */
    private static final Duration PAUSE = Duration.ofSeconds(5);

    @Override
    public String getName() {
        return "checkpoint";
    }

    @Override
    public boolean needsSessionPerReplica() {
        return true;
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        ClusterObserver observer = run.getObserver();
        observer.waitUntilCheckpointsEnd();
        long stateBytes = observer.fetchLeaderStatus().stateBytes();
        ResidentPeak peak = new ResidentPeak(run.getSystem().getProcesses());
        long startNanos = EpochClock.getNanos();
        List<Double> seconds = new ArrayList<>();
        while (seconds.size() < checkpointCount) {
            EpochClock.sleep(PAUSE);
            long requestNanos = EpochClock.getNanos();
            run.getSeries().recordEvent(requestNanos, "checkpoint_start");
            observer.storeCheckpoint(peak::sample);
            run.getSeries().recordEvent(EpochClock.getNanos(), "checkpoint_end");
            seconds.add(Math.round(EpochClock.toMillis(EpochClock.getNanos() - requestNanos)) / 1000.0);
            run.log("Every replica stored a checkpoint within %.1f s", seconds.getLast());
        }
        Window window = run.waitForWindow(startNanos, EpochClock.getNanos() + EpochClock.NANOS_PER_SECOND);
        // Each session uses one replica, so this is the longest gap on any replica.
        long gapNanos = run.getTimeline().summarize(window).getLongestSessionGapNanos();
        Report fields = new Report()
                .put("longest_gap_ms", EpochClock.toMillis(gapNanos))
                .putValue("checkpoint_seconds", seconds);
        if (!run.getSystem().getProcesses().isEmpty()) {
            fields.putShare("extra_memory_share", peak.maxGrowthBytes, stateBytes);
        }
        return new Measurement(window, fields);
    }

    /** The most by which any replica's resident set has exceeded its own earlier minimum. */
    private static final class ResidentPeak {
        private final List<ReplicaProcess> processes;
        private final long[] minBytes;
        private long maxGrowthBytes;

        ResidentPeak(List<ReplicaProcess> processes) {
            this.processes = processes;
            this.minBytes = processes.stream()
                    .mapToLong(ReplicaProcess::getResidentBytes)
                    .toArray();
        }

        void sample() {
            for (int index = 0; index < minBytes.length; index++) {
                long bytes = processes.get(index).getResidentBytes();
                minBytes[index] = Math.min(minBytes[index], bytes);
                maxGrowthBytes = Math.max(maxGrowthBytes, bytes - minBytes[index]);
            }
        }
    }
}
