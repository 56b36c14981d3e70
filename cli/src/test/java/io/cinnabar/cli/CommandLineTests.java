package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cli.support.ClientCommand;
import io.cinnabar.cli.support.ExitCodes;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.localcluster.LoopbackPorts;
import io.cinnabar.server.config.ClusterFormatter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Behaviour that needs no cluster. */
@Timeout(120)
class CommandLineTests {
    @TempDir
    Path directory;

    @Test
    void everyCommandHasHelpAndCompletion() {
        String completion = Invocation.run("completion").assertExitCode(0).out();
        for (String name : Main.createCommandLine().getSubcommands().keySet()) {
            assertThat(Invocation.run(name, "--help").assertExitCode(0).out()).contains("Usage: cinnabar " + name);
            if (!Main.createCommandLine(name)
                    .getSubcommands()
                    .get(name)
                    .getCommandSpec()
                    .usageMessage()
                    .hidden()) {
                assertThat(completion).contains(name);
            }
        }
    }

    @Test
    void flagOverridesVariableWhichOverridesFile() throws Exception {
        Path replica = formatReplica("replica-id=71\n");
        // Each id is invalid, so the error shows which one was chosen, and no replica starts.
        assertThat(runProcess(Map.of(), "start", replica.toString())).contains("=71");
        assertThat(runProcess(Map.of("CINNABAR_REPLICA_ID", "82"), "start", replica.toString()))
                .contains("=82");
        assertThat(runProcess(Map.of("CINNABAR_REPLICA_ID", "82"), "start", replica.toString(), "--replica-id", "93"))
                .contains("=93");
    }

    @Test
    void startRefusesAnUnknownKeyAndAnUnformattedDirectory() throws IOException {
        Invocation misspelt = Invocation.run(
                "start", formatReplica("replica-id=71\nwrokers=4\n").toString());
        assertThat(misspelt.exitCode()).isNotZero();
        assertThat(misspelt.err()).contains("unknown key='wrokers'").doesNotContain("\tat ");
        assertThat(Invocation.run("start", directory.toString()).err())
                .contains("cinnabar format")
                .doesNotContain("\tat ");
    }

    @Test
    void startRefusesADataDirectoryWithTrailingWhitespace() throws Exception {
        Path replica = formatReplica("replica-id=71\ndata-directory=data \n");
        assertThat(runProcess(Map.of(), "start", replica.toString()))
                .contains("data-directory='data '", "ends with whitespace")
                .doesNotContain("Exception");
    }

    @Test
    void clientFlagOverridesVariableWhichOverridesDevelopmentCluster() throws Exception {
        Map<String, String> environment = new HashMap<>(Map.of("XDG_STATE_HOME", directory.toString()));
        assertThat(runProcess(environment, "status")).contains("no cluster is known");
        Files.writeString(
                Files.createDirectory(directory.resolve("cinnabar")).resolve("dev-client.properties"), "from-dev=1");
        assertThat(runProcess(environment, "status")).contains("from-dev");
        environment.put("CINNABAR_CLIENT", "from-variable");
        assertThat(runProcess(environment, "status")).contains("client=from-variable");
        assertThat(runProcess(environment, "status", "--client", "from-flag")).contains("client=from-flag");
    }

    @Test
    void unknownOutcomeHasItsOwnExitCodeAndPrintsTheRetryFlags() {
        Invocation invocation = Invocation.run(new CommandLine(new UnansweredCommand()), "--json")
                .assertExitCode(ExitCodes.OUTCOME_UNKNOWN);
        assertThat(invocation.getText("/failure/retry_flags")).isEqualTo("--request-id 1");
        assertThat(invocation.err()).contains("repeat the command with --request-id 1");
    }

    private static final class UnansweredCommand extends ClientCommand {
        @Override
        protected int run() {
            throw new CompletionException(
                    new CinnabarException(CinnabarException.Reason.TIMEOUT, true, null, "no answer"));
        }

        @Override
        protected String getRetryFlags() {
            return "--request-id 1";
        }
    }

    private Path formatReplica(String extraProperties) throws IOException {
        Path cluster = directory.resolve("cluster");
        Invocation.run("format", cluster.toString(), "--replicas", "127.0.0.1:" + LoopbackPorts.findFreeRange(3))
                .assertExitCode(0);
        Path replica = ClusterFormatter.resolveReplicaDirectory(cluster, 1);
        Files.writeString(
                replica.resolve(ClusterFormatter.CONFIGURATION_FILE), extraProperties, StandardOpenOption.APPEND);
        return replica;
    }

    /** Returns the output of a process that has only {@code environment}, and must fail. */
    private String runProcess(Map<String, String> environment, String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(arguments));
        Path output = directory.resolve("output.txt");
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
        builder.environment().clear();
        builder.environment().putAll(environment);
        Process process = builder.start();
        try {
            assertThat(process.waitFor()).isNotZero();
            return Files.readString(output);
        } finally {
            process.destroyForcibly();
        }
    }
}
