package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.report.LoadSummary;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.report.ShardResult;
import io.cinnabar.benchmark.system.CinnabarSystem;
import io.cinnabar.benchmark.system.SystemProvider;
import io.cinnabar.benchmark.system.SystemUnderTests;
import io.cinnabar.benchmark.verify.DigestVerifier;
import io.cinnabar.benchmark.verify.StateVerifier;
import io.cinnabar.benchmark.workload.Violations;
import io.cinnabar.benchmark.workload.Workload;
import io.cinnabar.benchmark.workload.WorkloadSettings;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.StateDigest;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** The course of every run: preload, warm up, measure, verify, report. */
public final class Benchmark {
    private static final double MIN_LARGE_STATE_SHARE = 0.9;

    private Benchmark() {}

    /** Runs {@code scenario} on the system that {@code settings} name. */
    public static Report run(BenchmarkSettings settings, Scenario scenario, Consumer<String> progress) {
        try (SystemUnderTests system =
                        SystemProvider.findByName(settings.system().name()).open(settings.system());
                BenchmarkRun run = new BenchmarkRun(settings, system, scenario.needsSessionPerReplica(), progress)) {
            run.preload();
            scenario.preload(run);
            system.finishPreload();
            run.startLoad();
            return measureAndVerify(run, scenario);
        }
    }

    private static Report measureAndVerify(BenchmarkRun run, Scenario scenario) {
        long firstTerm = run.getObserver().fetchLeaderStatus().term();
        Scenario.Measurement measurement = measureAndWriteSeries(run, scenario);
        ReplicaStatus leader = run.getObserver().fetchLeaderStatus();
        long residentBytes = run.getResidentBytes();

        run.getGenerator().drain();
        run.getGenerator().close();

        List<Long> commandCounts = run.getWorkload().listCommandCountsByDeparture();
        long commandCount = commandCounts.stream().mapToLong(Long::longValue).sum();
        Report report = describeSettings(run, scenario)
                .put("state_bytes", leader.stateBytes())
                .put(ShardResult.PRELOADED_BOOKINGS, run.getPreloadedBookingCount())
                .putAll(LoadSummary.describeWindow(run.getTimeline(), measurement.window(), scenario.expectsFailures()))
                .putAll(LoadSummary.describeSkew(commandCounts, commandCount))
                .put("elections", leader.term() - firstTerm);
        if (residentBytes > 0) {
            report.put("resident_bytes", residentBytes);
        }
        report.putAll(measurement.fields()).putAll(verify(run));
        if (isBelowStandardState(run, leader.stateBytes())) {
            run.log("The state has fewer bytes or bookings than the standard one, so this run is invalid");
            report.putValue(Report.VALID, false);
        }

        long requestedBytes = run.getSettings().stateBytes();
        if (requestedBytes > WorkloadSettings.STANDARD_STATE_BYTES
                && leader.stateBytes() < MIN_LARGE_STATE_SHARE * requestedBytes) {
            run.log("The state has only %,d bytes, so this run is invalid; raise --trains", leader.stateBytes());
            report.putValue(Report.VALID, false);
        }

        Path resultFile = run.getSettings().resultFile();
        if (resultFile != null) {
            WorkloadSettings workload = run.getSettings().workload();
            new ShardResult(
                            ShardResult.VERSION,
                            workload.shardIndex(),
                            workload.shardCount(),
                            run.getWorkload().getLoadShare(),
                            report.getFields(),
                            measurement.window(),
                            measurement.steps(),
                            commandCounts.stream()
                                    .limit(ShardResult.TOP_DEPARTURE_COUNT)
                                    .toList(),
                            commandCount,
                            run.getTimeline().encode())
                    .write(resultFile);
        }
        return report;
    }

    private static boolean isBelowStandardState(BenchmarkRun run, long stateBytes) {
        WorkloadSettings workload = run.getSettings().workload();
        return workload.isStandardState(run.getSettings().stateBytes())
                && (stateBytes < WorkloadSettings.STANDARD_STATE_BYTES
                        || run.getPreloadedBookingCount() * workload.shardCount()
                                < WorkloadSettings.STANDARD_BOOKING_COUNT);
    }

    /** The series is written after a failure too, since it often shows the cause. */
    private static Scenario.Measurement measureAndWriteSeries(BenchmarkRun run, Scenario scenario) {
        try {
            return scenario.measure(run);
        } finally {
            Path seriesFile = run.getSettings().seriesFile();
            if (seriesFile != null) {
                run.getSeries()
                        .writeCsv(
                                seriesFile,
                                run.getLoadStartNanos(),
                                EpochClock.getNanos() - 2 * Timeline.INTERVAL_NANOS);
            }
        }
    }

    /** Waits until the holds of a stopped workload have expired, and returns how many bookings it has verified. */
    static long verifyWorkload(SystemUnderTests system, Workload workload) {
        EpochClock.sleep(workload.getSettings().holdDuration().plusSeconds(1));
        return new StateVerifier(workload, () -> system.openSession(0)).verifyState();
    }

    private static Report describeSettings(BenchmarkRun run, Scenario scenario) {
        BenchmarkSettings settings = run.getSettings();
        int replicaCount = run.getSystem().getReplicaCount();
        return new Report()
                .putValue("scenario", scenario.getName())
                .putValue("system", settings.system().name())
                .putValue("interface", settings.clientInterface().name().toLowerCase(Locale.ROOT))
                .put("seed", settings.workload().seed())
                .put("replicas", replicaCount)
                .put("connections", Math.max(settings.connectionCount(), settings.threadCount() * replicaCount))
                .putValue("batching", settings.system().isBatchingEnabled())
                .put("departures", settings.timetable().size())
                .put("details_bytes_per_ticket", settings.workload().detailsBytesPerTicket());
    }

    private static Report verify(BenchmarkRun run) {
        run.log("Verifying");
        run.getObserver().waitUntilAllServe();
        Violations violations = run.getWorkload().getViolations();
        long bookingCount = verifyWorkload(run.getSystem(), run.getWorkload());
        Report report = new Report();
        if (run.getSettings().workload().shardIndex() == 0) {
            List<StateDigest> digests = DigestVerifier.compareDigests(
                    run.getObserver(), run.getSystem().getReplicaCount(), violations);
            if (run.getSystem() instanceof CinnabarSystem system
                    && !system.getReaderProcesses().isEmpty()) {
                DigestVerifier.compareReaderDigests(run.getObserver(), system, digests.getFirst(), violations);
                report.put("readers", system.getReaderProcesses().size());
            }
            report.put("digest_position", digests.getFirst().position())
                    .putValue(
                            "digests",
                            digests.stream()
                                    .map(digest -> HexFormat.of().toHexDigits(digest.digest()))
                                    .toList());
        }
        return report.putAll(LoadSummary.describeVerification(bookingCount, violations));
    }
}
