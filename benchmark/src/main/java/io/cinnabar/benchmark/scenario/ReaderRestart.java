package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.system.CinnabarSystem;
import io.cinnabar.localcluster.ReplicaProcess;
import java.time.Duration;
import java.util.List;

/**
 * The {@code reader-restart} scenario: kills a quarter of the readers under load, and starts them at once after {@code
 * outage}.
 */
public record ReaderRestart(Duration outage, boolean hasEmptyDisks) implements Scenario {
    private static final Duration SETTLING_TIME = Duration.ofSeconds(5);

    @Override
    public String getName() {
        return "reader-restart";
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        if (!(run.getSystem() instanceof CinnabarSystem system)
                || system.getReaderProcesses().isEmpty()) {
            throw new IllegalArgumentException("the scenario reader-restart needs --readers");
        }
        List<ReplicaProcess> readers = system.getReaderProcesses();
        // The readers with the lowest ids relay the log to the others.
        List<ReplicaProcess> victims = readers.subList(0, Math.ceilDiv(readers.size(), 4));
        run.log("Killing %d of %d readers", victims.size(), readers.size());
        long killNanos = EpochClock.getNanos();
        run.getSeries().recordEvent(killNanos, "kill");
        victims.parallelStream().forEach(ReplicaProcess::kill);
        victims.parallelStream()
                .forEach(hasEmptyDisks ? ReplicaProcess::eraseData : ReplicaProcess::evictDataFromPageCache);
        run.waitForWindow(killNanos, killNanos + outage.toNanos());

        long startNanos = EpochClock.getNanos();
        run.getSeries().recordEvent(startNanos, "restart");
        victims.forEach(ReplicaProcess::start);
        system.waitForReaders();
        long readyNanos = EpochClock.getNanos();
        return new Measurement(
                run.waitForWindow(killNanos, readyNanos + SETTLING_TIME.toNanos()),
                new Report()
                        .put("restarted_readers", victims.size())
                        .put("all_complete_seconds", EpochClock.toSeconds(readyNanos - startNanos)));
    }
}
