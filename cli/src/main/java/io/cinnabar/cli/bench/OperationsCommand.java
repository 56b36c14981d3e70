package io.cinnabar.cli.bench;

import io.cinnabar.benchmark.operations.OperationsBenchmark;
import io.cinnabar.benchmark.system.CinnabarProvider;
import io.cinnabar.benchmark.system.SystemSettings;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.localcluster.LocalClusterOptions;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code cinnabar bench operations}. */
@Command(name = "operations", description = "Times each client operation on small and large inputs, one at a time.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class OperationsCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ReportOptions output;

    @Option(names = "--replicas", description = "Replica processes: 3, 5 or 7.")
    int replicaCount = 5;

    @Option(names = "--tls", description = "Use TLS between all processes.")
    boolean isTlsEnabled;

    @Option(
            names = "--cluster",
            paramLabel = "CLIENT_PROPERTIES",
            description = "Drive a running cluster. Trains whose numbers start with BENCH- are replaced.")
    @Nullable
    Path clientPropertiesFile;

    @Option(names = "--seed", description = "Decides the booking ids and details.")
    long seed = 1;

    @Option(names = "--repeat", description = "Samples of each operation, after as many to warm up.")
    int roundCount = 100;

    @Override
    public Integer call() {
        CommandLine commandLine = spec.commandLine();
        SystemSettings settings = new SystemSettings(
                CinnabarProvider.NAME,
                LocalClusterOptions.ofReplicaCount(replicaCount).withTls(isTlsEnabled),
                EngineSettings.DEFAULT.workerCount(),
                clientPropertiesFile,
                /* isBatchingEnabled= */ true);
        return output.print(
                commandLine, OperationsBenchmark.run(settings, seed, roundCount, commandLine.getErr()::println));
    }
}
