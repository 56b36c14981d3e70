package io.cinnabar.cli.server;

import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.server.config.ReplicaReplacer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cinnabar replace}. */
@Command(name = "replace", description = "Creates the directory of a replica that takes over from a lost machine.")
public final class ReplaceCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "DIRECTORY", description = "The cluster's directory, which format created.")
    Path directory;

    @Option(names = "--replica", paramLabel = "ID", required = true, description = "The lost replica.")
    int replicaId;

    @Option(names = "--address", paramLabel = "HOST:PORT", required = true, description = "Its old or a new address.")
    String address;

    @Option(names = "--site", paramLabel = "NAME", description = "Its new site. Default: that of the lost replica.")
    @Nullable
    String siteName;

    @Option(names = "--output", paramLabel = "DIRECTORY", required = true, description = "The directory to create.")
    Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        ReplicaReplacer.replace(directory, replicaId, ReplicaAddress.parse(address), siteName, outputDirectory);
        spec.commandLine()
                .getOut()
                .printf(
                        "The old machine is refused once its successor has started. Move the directory to %s, and run there:%n"
                                + "  cinnabar start %s%n",
                        address, outputDirectory);
        return ExitCode.OK;
    }
}
