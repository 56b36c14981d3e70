package io.cinnabar.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs a tiny benchmark on each peer, with timeouts that suit a loaded machine. */
@Tag("full")
class PeerBenchmarkTests {
    private static final String REJOIN_ARGUMENTS = "bench rejoin --disk intact,empty --replicas 3 --trains 100"
            + " --state 10MB --rate 2k --backlog 10k --threads 1 --window 1s --warm-up 1s --json"
            + " --start-option=-Djraft.electionTimeoutMillis=3000"
            + " --start-option=-Daeron.heartbeatTimeoutMillis=5000";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"jraft", "aeron"})
    void replicaRejoinsWithIntactAndEmptyDisk(String systemName) throws IOException, InterruptedException {
        List<String> arguments = Stream.concat(
                        Stream.of(REJOIN_ARGUMENTS.split(" ")),
                        Stream.of(
                                "--system",
                                systemName,
                                "--directory",
                                directory.resolve("cluster").toString()))
                .toList();

        JsonNode report = runCommand(arguments);

        assertThat(report.get("verified").asBoolean()).isTrue();
        assertThat(report.get("verified_bookings").asLong()).isPositive();
        assertThat(report.get("digests"))
                .hasSize(3)
                .containsOnly(report.get("digests").get(0));
        assertThat(report.get("runs"))
                .extracting(run -> run.get("disk").asString())
                .containsExactly("intact", "empty");
        assertThat(ProcessHandle.allProcesses())
                .noneMatch(process -> process.info().commandLine().orElse("").contains(directory.toString()));
    }

    /** Uses this JVM's class path, because the launcher would build the checkout that is being tested. */
    private JsonNode runCommand(List<String> arguments) throws IOException, InterruptedException {
        String home = System.getProperty("cinnabar.home");
        Path outputFile = directory.resolve("output");
        Path errorFile = directory.resolve("errors");
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + Path.of(home, "bin", "jvm.options"),
                        "-Dcinnabar.home=" + home,
                        "-cp",
                        System.getProperty("java.class.path"),
                        "io.cinnabar.cli.Main")
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile());
        builder.command().addAll(arguments);
        Process process = builder.start();
        try {
            assertThat(process.waitFor(10, TimeUnit.MINUTES))
                    .as("ended in time")
                    .isTrue();
            assertThat(process.exitValue()).as(Files.readString(errorFile)).isZero();
        } finally {
            process.destroy();
        }
        return new JsonMapper().readTree(Files.readAllLines(outputFile).getLast());
    }
}
