package io.cinnabar.cli;

import io.cinnabar.cli.server.StartCommand;
import io.cinnabar.localcluster.LoopbackPorts;
import io.cinnabar.server.Server;
import io.cinnabar.server.config.ClusterFormatter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Three replicas in this process, created by {@code format} and configured by the flags of {@code start}. */
final class InProcessCluster implements AutoCloseable {
    private static final int REPLICA_COUNT = 3;
    private static final int PORTS_PER_REPLICA = 3;

    private final Path directory;
    private final List<Server> servers = new ArrayList<>();

    InProcessCluster(Path directory, String... formatFlags) throws IOException {
        this("format", directory, formatFlags);
    }

    static InProcessCluster restore(Path directory, String... restoreFlags) throws IOException {
        return new InProcessCluster("restore", directory, restoreFlags);
    }

    private InProcessCluster(String subcommand, Path directory, String[] formatFlags) throws IOException {
        this.directory = directory;
        int basePort = LoopbackPorts.findFreeRange(REPLICA_COUNT * PORTS_PER_REPLICA);
        String addresses = IntStream.range(0, REPLICA_COUNT)
                .mapToObj(index -> "127.0.0.1:" + (basePort + index * PORTS_PER_REPLICA))
                .collect(Collectors.joining(","));
        Invocation.run(Stream.concat(
                                Stream.of(subcommand, directory.toString(), "--replicas", addresses),
                                Stream.of(formatFlags))
                        .toArray(String[]::new))
                .assertExitCode(0);
        start();
    }

    void start() throws IOException {
        startReplicas(REPLICA_COUNT);
    }

    /** Starts the replicas with the ids up to {@code lastReplicaId}. */
    void startReplicas(int lastReplicaId) throws IOException {
        for (int replicaId = 1; replicaId <= lastReplicaId; replicaId++) {
            StartCommand command = CommandLine.populateCommand(
                    new StartCommand(),
                    ClusterFormatter.resolveReplicaDirectory(directory, replicaId)
                            .toString(),
                    "--workers",
                    "2");
            servers.add(command.startServer());
        }
    }

    Path getClientFile() {
        return directory.resolve("client.properties");
    }

    /** Runs a command line, which is split at spaces, with the admin's client file. */
    Invocation run(String commandLine) {
        return runAs(getClientFile(), commandLine);
    }

    Invocation runAs(Path clientFile, String commandLine) {
        return Invocation.run(
                Stream.concat(Stream.of(commandLine.split(" ")), Stream.of("--client", clientFile.toString()))
                        .toArray(String[]::new));
    }

    @Override
    public void close() {
        servers.forEach(Server::close);
        servers.clear();
    }
}
