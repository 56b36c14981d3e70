package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.server.config.ClusterFormatter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs tiny versions of the scenarios, and checks their reports but no speed. */
@Tag("full")
@Timeout(300)
class LinkBenchmarksIT {
    /** A hold outlasts two request timeouts, so no latency lets it expire before its purchase and invalidate the run. */
    private static final String COMMON_ARGUMENTS =
            " --replicas=3 --workers=1 --trains=100 --state=2MB --rate=500 --threads=1 --warm-up=1s --duration=1s"
                    + " --hold-duration=21s --json";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void unevenLinksLimitsThePathsToAShareOfTheLog() throws Exception {
        JsonNode report = runBenchmark("uneven-links --path-share=4");

        assertThat(report.get("phases"))
                .extracting(phase -> phase.get("phase").asString())
                .containsExactly("unlimited", "one_path", "every_path");
        long logBytesPerSecond = report.get("log_bytes_per_second").asLong();
        assertThat(logBytesPerSecond).isPositive();
        assertThat(report.get("path_bytes_per_second").asLong())
                .isBetween(4 * logBytesPerSecond - 4, 4 * logBytesPerSecond + 4);
    }

    @Test
    void sitesDelaysCommitsAndReturnsTheLeader() throws Exception {
        JsonNode report = runBenchmark("sites --details=500 --outage=4s --near-round-trip=20ms");

        assertThat(report.get("steady_p50_ms").asDouble()).isGreaterThan(20);
        assertThat(report.get("log_copies_into_b").asDouble()).isPositive();
        assertThat(report.get("elections").asLong()).isGreaterThanOrEqualTo(2);
    }

    @Test
    void burstDoublesTheLoadForAThirdOfTheTime() throws Exception {
        JsonNode report = runBenchmark("burst --repeat=1");

        assertThat(report.get("offered_per_second").asLong()).isEqualTo(667);
        assertThat(report.get("reads_per_second").asLong()).isPositive();
    }

    @Test
    void aScenarioOverHttpVerifies() throws Exception {
        JsonNode report = runBenchmark("burst --repeat=1 --interface=http --connections=60");

        assertThat(report.get("interface").asString()).isEqualTo("http");
    }

    @Test
    void searchChecksItsAnswersAgainstTheTimetable() throws Exception {
        JsonNode report = runBenchmark("search --details=500 --search-rate=100");

        assertThat(report.get("trips_per_search").asDouble()).isGreaterThanOrEqualTo(1);
    }

    @Test
    void disruptionMovesEveryPassenger() throws Exception {
        JsonNode report = runBenchmark("disruption --details=500 --cancelled-trains=2");

        assertThat(report.get("moved_passengers").asLong()).isEqualTo(2000);
    }

    @Test
    void runningClusterReportsItsResidentMemory() throws Exception {
        Path clusterDirectory = directory.resolve("cluster");
        ClusterFormatter.format(clusterDirectory, EmbeddedCluster.findFreeAddresses(3), false);
        try (EmbeddedCluster cluster =
                new EmbeddedCluster(clusterDirectory, InventoryStateMachine::create).startAll()) {
            JsonNode report = runBenchmark("uneven-links --cluster=" + cluster.getClientPropertiesFile());

            assertThat(report.get("resident_bytes").asLong())
                    .isGreaterThan(report.get("state_bytes").asLong());
        }
    }

    private JsonNode runBenchmark(String arguments) throws IOException, InterruptedException {
        Path outputFile = directory.resolve("output");
        Path errorFile = directory.resolve("errors");
        ProcessBuilder builder = new ProcessBuilder(
                        Installation.installLauncher().toString(), "bench")
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile());
        builder.command().addAll(List.of((arguments + COMMON_ARGUMENTS).split(" ")));
        Process process = builder.start();
        try {
            int exitStatus = process.waitFor();
            assertThat(exitStatus)
                    .as(Files.readString(errorFile) + Files.readString(outputFile))
                    .isZero();
        } finally {
            process.destroyForcibly();
        }
        JsonNode report = JsonMapper.shared().readTree(outputFile);
        assertThat(report.get("verified").asBoolean()).isTrue();
        assertThat(report.get("details_bytes_per_ticket").asLong()).isEqualTo(500);
        assertThat(report.has("worst_second_share")).isTrue();
        return report;
    }
}
