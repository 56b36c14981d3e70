package io.cinnabar.benchmark.demo;

import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.scenario.Benchmark;
import io.cinnabar.benchmark.scenario.BenchmarkRun;
import io.cinnabar.benchmark.scenario.BenchmarkSettings;
import io.cinnabar.benchmark.scenario.ClientInterface;
import io.cinnabar.benchmark.scenario.Rejoin;
import io.cinnabar.benchmark.scenario.RejoinSettings;
import io.cinnabar.benchmark.scenario.Scenario;
import io.cinnabar.benchmark.scenario.Takeover;
import io.cinnabar.benchmark.system.CinnabarProvider;
import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.benchmark.system.SystemSettings;
import io.cinnabar.benchmark.workload.GeneratedTimetable;
import io.cinnabar.benchmark.workload.WorkloadSettings;
import io.cinnabar.localcluster.LocalClusterOptions;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.recovery.RouteChoice;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** A small {@link Rejoin} and then a {@link Takeover}, with live progress, which take about a minute and a half. */
public final class Demo {
    private static final int REPLICA_COUNT = 5;
    private static final long SEED = 1;
    private static final Duration WARM_UP = Duration.ofSeconds(8);
    private static final Duration OUTAGE = Duration.ofSeconds(12);

    /** Shorter than the benchmark's 10 s, which a laptop with other work may never pass without a stall. */
    private static final Duration WINDOW = Duration.ofSeconds(2);

    private static final String TAKEOVER_SECONDS = "takeover_seconds";

    private Demo() {}

    /** Returns generated departures whose trains are named CR1, CR2 and so on. */
    public static List<DepartureDefinition> generateTimetable(DemoSize size) {
        return GeneratedTimetable.generate(
                "CR", GeneratedTimetable.chooseTrainCount(size.stateBytes()), WorkloadSettings.createStandard(SEED));
    }

    /** Runs the demonstration on departures that are open for sale, and returns whether it verified. */
    public static boolean run(List<DepartureDefinition> timetable, DemoSize size, Consumer<String> output) {
        output.accept("Starting %d replica processes".formatted(REPLICA_COUNT));
        RejoinSettings rejoin = new RejoinSettings(
                List.of(RejoinSettings.Disk.INTACT),
                1,
                false,
                false,
                RouteChoice.AUTO,
                size.commandRate() * OUTAGE.toSeconds(),
                0,
                Duration.ZERO,
                RejoinSettings.SecondCrash.NONE,
                RejoinSettings.Quorum.NONE,
                WINDOW,
                ClusterObserver.RECOVERY_TIMEOUT);
        Scenario scenario = new RejoinAndTakeover(
                new Rejoin(rejoin), new Takeover(1, false, WINDOW, ClusterObserver.RECOVERY_TIMEOUT), output);
        Report report = Benchmark.run(createSettings(timetable, size), scenario, output);
        printSummary(report, output);
        return report.isTrue(Report.VERIFIED);
    }

    private static BenchmarkSettings createSettings(List<DepartureDefinition> timetable, DemoSize size) {
        LocalClusterOptions cluster = LocalClusterOptions.ofReplicaCount(REPLICA_COUNT);
        return new BenchmarkSettings(
                new SystemSettings(CinnabarProvider.NAME, cluster, size.workerCount(), null, true),
                ClientInterface.JAVA,
                WorkloadSettings.createStandard(SEED),
                timetable,
                size.stateBytes(),
                size.commandRate(),
                0,
                BenchmarkSettings.chooseThreadCount(false, 0),
                0,
                WARM_UP,
                null,
                null,
                null);
    }

    private static void printSummary(Report report, Consumer<String> output) {
        output.accept(String.format(
                Locale.ROOT,
                """

                Rejoin time   %.2f s, from %,.0f commands behind, with %,.0f MB of state
                Takeover      %.2f s, from the kill of a process until its standby is a full member
                Survivors     %,.0f commands/s, p99 %.1f ms; worst second: %.0f%% of the offered load
                Digests       %s at position %,.0f""",
                report.getNumber("rejoin_seconds"),
                report.getNumber("backlog_commands"),
                report.getNumber("state_bytes") / 1e6,
                report.getNumber(TAKEOVER_SECONDS),
                report.getNumber("commands_per_second"),
                report.getNumber("p99_ms"),
                100 * report.getNumber("worst_second_share"),
                report.getFields().get("digests"),
                report.getNumber("digest_position")));
        output.accept(
                report.isTrue(Report.VERIFIED)
                        ? String.format(
                                Locale.ROOT,
                                "Verified      the digests are equal, all %,.0f acknowledged bookings exist, and no seat is sold twice",
                                report.getNumber("verified_bookings"))
                        : "FAILED        " + report.getFields().get("violations"));
    }

    private record RejoinAndTakeover(Rejoin rejoin, Takeover takeover, Consumer<String> output) implements Scenario {
        @Override
        public String getName() {
            return rejoin.getName();
        }

        @Override
        public Measurement measure(BenchmarkRun run) {
            try (var _ = new LiveProgress(run, output)) {
                Measurement measurement = rejoin.measure(run);
                measurement
                        .fields()
                        .put(TAKEOVER_SECONDS, takeover.measure(run).fields().getNumber("rejoin_seconds"));
                return measurement;
            }
        }
    }
}
