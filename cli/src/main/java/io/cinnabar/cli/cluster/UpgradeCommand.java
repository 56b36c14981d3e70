package io.cinnabar.cli.cluster;

import io.cinnabar.server.security.CredentialIssuer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code cinnabar upgrade}. */
@Command(name = "upgrade", description = "Completes a rolling upgrade.", subcommands = UpgradeCommand.Finalize.class)
public final class UpgradeCommand {
    @Command(
            name = "finalize",
            description = "Once every replica runs the new release, switches the cluster to its rules and formats."
                    + " The previous release cannot run afterwards.")
    static final class Finalize extends AdminCommand {
        private record Outcome(int clusterVersion) {}

        @Override
        protected int run() throws IOException, InterruptedException {
            printValue(
                    new Outcome(createAdministrator(Duration.ofMinutes(1)).finalizeUpgrade()),
                    (outcome, out) ->
                            out.printf("Every replica runs at cluster version %d%n", outcome.clusterVersion()));
            Path directory = findClientFile().toRealPath().resolveSibling("");
            if (CredentialIssuer.publishRevocations(directory)) {
                getErr().printf(
                                "Added earlier revocations to %s. Copy it to each replica that runs from another directory.%n",
                                directory.resolve("replica-N/security/tokens"));
            }
            return ExitCode.OK;
        }
    }
}
