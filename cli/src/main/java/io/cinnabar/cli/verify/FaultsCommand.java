package io.cinnabar.cli.verify;

import io.cinnabar.cli.bench.Quantities;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.localcluster.LocalClusterOptions;
import io.cinnabar.localcluster.SiteNetwork;
import io.cinnabar.verification.faults.FaultRun;
import io.cinnabar.verification.faults.history.Findings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "faults",
        description =
                "Kills, pauses, partitions, erases and rolls back replica processes under load, and checks every reply.")
final class FaultsCommand implements Callable<Integer> {
    private static final int SPARE_COUNT = 14;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Option(names = "--seconds", paramLabel = "N", description = "The time during which new faults start.")
    private int seconds = 120;

    @Option(names = "--seed", paramLabel = "S", description = "Decides the faults and requests. Random by default.")
    private @Nullable Long seed;

    @Option(names = "--replicas", paramLabel = "3|5|7", description = "The number of replicas.")
    private int replicaCount = 5;

    @Option(names = "--readers", paramLabel = "N", description = "The number of readers, which fail too.")
    private int readerCount;

    @Option(names = "--membership", description = "Add, move and remove voters amid the faults.")
    private boolean hasMembershipChanges;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Requests per second, besides retries and the read that follows an accepted command.")
    private int requestsPerSecond = 3000;

    @Option(
            names = "--disk-size",
            paramLabel = "SIZE",
            converter = Quantities.ByteSize.class,
            description =
                    "Give each replica a temporary file system of this size, which needs root, and fill it at times.")
    private long diskBytes;

    @Option(names = "--port", description = "The first replica's client port; 0 for free ports.")
    private int basePort;

    @Option(
            names = "--sites",
            description = "Spread the local cluster over three distant sites, and fail whole sites too.")
    private boolean hasSites;

    @Option(names = "--tls", description = "Use TLS in the local cluster.")
    private boolean isTlsEnabled;

    @Option(
            names = "--directory",
            paramLabel = "DIRECTORY",
            description = "An absent directory in which the replicas' data and logs are kept.")
    private @Nullable Path directory;

    @Option(
            names = "--client",
            paramLabel = "FILE",
            description =
                    "Check the running cluster of this client.properties, and inject no faults. Leaves its departures, named verify-*, in that cluster.")
    private @Nullable Path clientFile;

    @Override
    public Integer call() throws IOException {
        if (seconds < 1 || requestsPerSecond < 1 || !Set.of(3, 5, 7).contains(replicaCount)) {
            throw new ParameterException(
                    spec.commandLine(), "--seconds and --rate must be positive, and --replicas 3, 5 or 7");
        }
        PrintWriter output = spec.commandLine().getOut();
        long runSeed = seed == null ? ThreadLocalRandom.current().nextLong(1_000_000_000) : seed;
        output.println("seed=" + runSeed);
        FaultRun run = new FaultRun(
                Duration.ofSeconds(seconds),
                runSeed,
                requestsPerSecond,
                event -> output.println(Instant.ofEpochMilli(System.currentTimeMillis()) + " " + event));
        Findings findings = clientFile == null
                ? run.runOnLocalCluster(LocalClusterOptions.ofReplicaCount(replicaCount)
                        .withDirectory(directory)
                        .withDiskBytes(diskBytes)
                        .withBasePort(basePort)
                        .withReaderCount(readerCount)
                        .withSpareCount(hasMembershipChanges ? SPARE_COUNT : 0)
                        .withSites(hasSites ? SiteNetwork.createStandard(replicaCount) : null)
                        .withTls(isTlsEnabled))
                : run.runOnRemoteCluster(ClientSettings.load(clientFile));
        findings.getCounters().forEach((name, value) -> output.printf(Locale.ROOT, "%-30s %,12d%n", name, value));
        List<Findings.Violation> violations = findings.getViolations();
        violations.forEach(
                violation -> output.println("VIOLATION of " + violation.promise() + ": " + violation.description()));
        output.println("seed=" + runSeed + (violations.isEmpty() ? " passed" : " FAILED"));
        return violations.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
