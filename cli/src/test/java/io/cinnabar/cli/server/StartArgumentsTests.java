package io.cinnabar.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.server.config.ClusterFormatter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class StartArgumentsTests {
    @TempDir
    Path directory;

    @BeforeEach
    void writeConfiguration() throws IOException {
        Files.writeString(directory.resolve(ClusterFormatter.CONFIGURATION_FILE), """
                cluster-id=6f1c1f5e-0000-4000-8000-000000000001
                replica-id=2
                replicas=127.0.0.1:7000,127.0.0.1:7010,127.0.0.1:7020
                workers=3
                """);
    }

    @Test
    void knowsEveryOption() {
        assertThat(new CommandLine(new StartCommand()).getCommandSpec().options())
                .map(option -> option.longestName().substring(2))
                .containsExactlyInAnyOrderElementsOf(StartArguments.KEYS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "--exit-with-parent --state-memory-bytes 9000 --workers 5 --route REPLAY",
                "--site b --preferred-sites a,b",
                "--standby --assume-rollback true --runtime-directory /run/cinnabar",
                "--scheduler sequential --log-format json --data-directory other --replica-id 3",
                "--purge-interval-minutes 5 --checkpoint-log-bytes 1000 --log-retention-bytes 2000 --replicas a:1,b:2,c:3"
            })
    void agreesWithPicocli(String flags) {
        String[] arguments = createArguments(flags);
        StartCommand expected = new StartCommand();
        new CommandLine(expected)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .parseArgs(Arrays.copyOfRange(arguments, 1, arguments.length));
        assertThat(StartArguments.tryParse(arguments, Map.of()).orElseThrow())
                .usingRecursiveComparison()
                .ignoringFields("arguments", "spec")
                .isEqualTo(expected);
    }

    @Test
    void readsAFileWithAByteOrderMarkAndTrailingSpaces() throws IOException {
        Path file = directory.resolve(ClusterFormatter.CONFIGURATION_FILE);
        Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", " \r\n"));

        assertThat(StartArguments.tryParse(createArguments(""), Map.of()).orElseThrow().replica.clusterId)
                .isNotNull();
    }

    @Test
    void flagOverridesEnvironmentWhichOverridesFile() {
        Map<String, String> environment = Map.of("CINNABAR_WORKERS", "4", "CINNABAR_REPLICA_ID", "1");
        StartCommand command = StartArguments.tryParse(createArguments("--replica-id 3"), environment)
                .orElseThrow();
        assertThat(command.workerCount).isEqualTo(4);
        assertThat(command.replica.replicaId).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--help",
                "--workers",
                "--workers many",
                "--assume-rollback yes",
                "--workers=2",
                "--workers 1 --workers 2",
                "--unknown 1",
                "--peer-proxy 1=127.0.0.1:1",
                "extra"
            })
    void leavesUnusualArgumentsToPicocli(String flags) {
        assertThat(StartArguments.tryParse(createArguments(flags), Map.of())).isEmpty();
    }

    private String[] createArguments(String flags) {
        String[] arguments = ("start DIRECTORY " + flags).strip().split(" ", -1);
        arguments[1] = directory.toString();
        return arguments;
    }
}
