package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class SimulationTests {
    @Test
    void fixedSeedsPassAndCoverEveryFaultAndRoute() throws InterruptedException {
        checkSeeds(300);
    }

    @Test
    @Tag("full")
    void manySeedsPass() throws InterruptedException {
        checkSeeds(10_000);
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

    private static void checkSeeds(int seedCount) throws InterruptedException {
        // The stress module may be running beside this one, and its races need two free cores.
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() - 2, 2, 16);
        SimulationRunner.Report report = SimulationRunner.runSeeds(1, seedCount, threadCount);

        assertThat(report.failures()).isEmpty();
        assertThat(report.seedCount()).isEqualTo(seedCount);
        assertThat(report.counters().listZeroCounters()).isEmpty();
    }
}
