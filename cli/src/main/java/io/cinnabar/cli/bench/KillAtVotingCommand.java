package io.cinnabar.cli.bench;

import io.cinnabar.benchmark.scenario.VotingTrigger;
import io.cinnabar.benchmark.system.CinnabarProvider;
import io.cinnabar.benchmark.system.SystemSettings;
import io.cinnabar.localcluster.LocalClusterOptions;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code cinnabar bench kill-at-voting}. */
@Command(
        name = "kill-at-voting",
        description = "For 'rejoin --cluster --quorum': kills a local replica when the restarted one votes.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class KillAtVotingCommand implements Runnable {
    @Option(
            names = "--cluster",
            paramLabel = "CLIENT_PROPERTIES",
            required = true,
            description = "The running cluster.")
    Path clientPropertiesFile;

    @Option(names = "--replica", required = true, description = "The replica that will be restarted.")
    int replicaId;

    @Option(names = "--pid", required = true, description = "The process of another replica, on this machine.")
    long processId;

    @Option(
            names = "--timeout",
            converter = Quantities.Time.class,
            defaultValue = "30m",
            description = "The longest time to wait for the restart.")
    Duration timeout;

    @Override
    public void run() {
        ProcessHandle process = ProcessHandle.of(processId)
                .orElseThrow(() -> new IllegalArgumentException("pid=%d is not running".formatted(processId)));
        // The options of a local cluster do not apply to a running one.
        SystemSettings settings = new SystemSettings(
                CinnabarProvider.NAME, LocalClusterOptions.ofReplicaCount(5), 1, clientPropertiesFile, true);
        VotingTrigger.killAtVoting(settings, replicaId, process, timeout);
    }
}
