package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.verification.simulation.fault.RollingUpgrade;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SimulationTests {
    @Test
    void fixedSeedsPassAndCoverEveryFaultAndRoute() throws InterruptedException {
        SimulationRunner.Report report = SimulationRunner.runSeeds(
                1, 300, /* hasUpgrade= */ false, Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 16));

        assertThat(report.failures()).isEmpty();
        assertThat(report.seedCount()).isEqualTo(300);
        assertThat(report.counters().listZeroCounters(/* hasUpgrade= */ false)).isEmpty();
    }

    @Test
    void seedsThatOnceFailedPass() throws IOException {
        try (BufferedReader reader = new BufferedReader(new InputStreamReader(
                getClass().getResourceAsStream("regression-seeds.txt"), StandardCharsets.UTF_8))) {
            List<Simulation.Outcome> outcomes = reader
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .flatMap(line -> Stream.of(line.split(" ", -1)))
                    .map(Long::parseLong)
                    .toList()
                    .parallelStream()
                    .map(Simulation::runSeed)
                    .toList();

            assertThat(outcomes)
                    .isNotEmpty()
                    .filteredOn(outcome -> outcome.violation() != null)
                    .isEmpty();
        }
    }

    @Test
    void slowMajorityBesideAHungDiskAnswersRequests() {
        assertThat(Simulation.runSeed(52_002_801).violation()).isNull();
    }

    @Test
    void transferBesideAHungLeaderDiskAllowsCommits() {
        assertThat(Simulation.runSeed(150_009_353).violation()).isNull();
    }

    @Test
    void slowDisksBesideTwoHungDisksAllowCommits() {
        assertThat(Simulation.runSeed(150_083_408).violation()).isNull();
    }

    @Test
    void slowLinksBesideHungMetadataWritesAnswerCommands() {
        assertThat(Simulation.runSeed(150_032_267).violation()).isNull();
    }

    @Test
    void slowLinksBesideAHungDiskAnswerCommands() {
        assertThat(Simulation.runSeed(150_074_683).violation()).isNull();
    }

    @Test
    void replayAfterAFailedTransferExplainsASkippedRead() {
        assertThat(Simulation.runSeed(150_092_503).violation()).isNull();
    }

    @Test
    void upgradesAmidFaultsPass() {
        Queue<String> trace = new ConcurrentLinkedQueue<>();

        List<Simulation.Outcome> outcomes = LongStream.concat(LongStream.rangeClosed(1, 40), LongStream.of(2744))
                .parallel()
                .mapToObj(seed -> Simulation.runSeed(seed, /* hasUpgrade= */ true, trace::add))
                .toList();

        assertThat(outcomes).filteredOn(outcome -> outcome.violation() != null).isEmpty();
        for (String event : List.of("release=" + RollingUpgrade.OLD_RELEASE, "finalize", "needs a later release")) {
            assertThat(trace.stream().anyMatch(line -> line.contains(event)))
                    .as(event)
                    .isTrue();
        }
    }

    @Test
    void seedReplaysExactlyOnAnyThread() {
        List<String> traces =
                LongStream.range(0, 30).mapToObj(SimulationTests::traceSeed).toList();

        assertThat(LongStream.range(0, 30)
                        .parallel()
                        .mapToObj(SimulationTests::traceSeed)
                        .toList())
                .isEqualTo(traces)
                .doesNotHaveDuplicates();
    }

    private static String traceSeed(long seed) {
        StringJoiner trace = new StringJoiner("\n");
        long fingerprint = Simulation.runSeed(seed, trace::add).fingerprint();
        assertThat(Simulation.runSeed(seed).fingerprint())
                .as("the fingerprint without a trace")
                .isEqualTo(fingerprint);
        return trace + " " + fingerprint;
    }
}
