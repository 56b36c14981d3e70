package io.cinnabar.cli.bench;

import io.cinnabar.benchmark.scenario.Benchmark;
import io.cinnabar.benchmark.scenario.BenchmarkSettings;
import io.cinnabar.benchmark.scenario.ClientInterface;
import io.cinnabar.benchmark.scenario.Scenario;
import io.cinnabar.benchmark.system.CinnabarProvider;
import io.cinnabar.benchmark.system.SystemSettings;
import io.cinnabar.benchmark.workload.WorkloadSettings;
import io.cinnabar.localcluster.LocalClusterOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags of every scenario that drives a cluster. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
abstract class ScenarioCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    WorkloadOptions workload = new WorkloadOptions();

    @Mixin
    ReportOptions output;

    @Option(names = "--system", description = "cinnabar, or a peer on the class path: jraft or aeron.")
    String systemName = CinnabarProvider.NAME;

    @Option(names = "--interface", description = "What carries the load: java, or http, which implies --tls.")
    ClientInterface clientInterface = ClientInterface.JAVA;

    @Option(names = "--replicas", description = "Replica processes: 3, 5 or 7.")
    int replicaCount = 5;

    @Option(names = "--readers", description = "Reader processes, which take the reads.")
    int readerCount;

    @Option(names = "--workers", description = "Worker threads of each replica.")
    int workerCount = 8;

    @Option(names = "--tls", description = "Use TLS between all processes.")
    boolean isTlsEnabled;

    @Option(names = "--directory", description = "A new directory for the replicas, kept afterwards with their logs.")
    @Nullable
    Path directory;

    @Option(
            names = "--disk-size",
            paramLabel = "SIZE",
            converter = Quantities.ByteSize.class,
            description =
                    "Give each replica a temporary file system of this size, which needs root; 0 for the shared disk.")
    long diskBytes;

    @Option(names = "--port", description = "The first replica's client port; 0 for free ports.")
    int basePort;

    @Option(names = "--start-option", paramLabel = "FLAG", description = "Passed to every replica's start command.")
    List<String> startArguments = List.of();

    @Option(names = "--read-share", description = "Availability reads, as a share of all requests.")
    double readShare;

    @Option(
            names = "--threads",
            description = "Generator threads. Default: 4, or 6 in a search or over HTTP; fewer on a small machine.")
    @Nullable
    Integer threadCount;

    @Option(
            names = "--connections",
            converter = Quantities.Count.class,
            description =
                    "This generator's connections; 0 for one to each replica from each thread, or 4000 over HTTP.")
    long connectionCount;

    @Option(names = "--no-batching", description = "Send one command in each request.")
    boolean isBatchingDisabled;

    @Option(
            names = "--warm-up",
            converter = Quantities.Time.class,
            description = "Load before the measurement. Default: 10s, or 40s over HTTP, where it rises gradually.")
    @Nullable
    Duration warmUp;

    @Option(names = "--series", paramLabel = "CSV", description = "Write throughput, p99 and lag for each 100 ms.")
    @Nullable
    Path seriesFile;

    @Option(
            names = "--cluster",
            paramLabel = "CLIENT_PROPERTIES",
            description = "Drive a running cluster. Its trains BENCH1, BENCH2, ... are replaced.")
    @Nullable
    Path clientPropertiesFile;

    @Option(names = "--shard-count", description = "How many generators drive the running cluster together.")
    int shardCount = 1;

    @Option(names = "--shard", description = "Which of them this is, from 0.")
    int shardIndex;

    @Option(names = "--start-at", paramLabel = "EPOCH_SECONDS", description = "When all shards start the load.")
    @Nullable
    Long startEpochSeconds;

    @Option(names = "--result", paramLabel = "FILE", description = "Write this shard's input for 'bench merge'.")
    @Nullable
    Path resultFile;

    abstract Scenario createScenario();

    double getDefaultHotTrainShare() {
        return 0;
    }

    @Override
    public final Integer call() {
        CommandLine commandLine = spec.commandLine();
        if (diskBytes != 0 && clientPropertiesFile != null) {
            throw new CommandLine.ParameterException(
                    commandLine, "--disk-size cannot limit the disks of a running --cluster");
        }
        if (readerCount != 0 && (clientPropertiesFile != null || !systemName.equals(CinnabarProvider.NAME))) {
            throw new CommandLine.ParameterException(
                    commandLine, "--readers needs a local cluster of Cinnabar; a running --cluster brings its own");
        }
        Scenario scenario = createScenario();
        return output.print(
                commandLine, Benchmark.run(createSettings(scenario), scenario, commandLine.getErr()::println));
    }

    private BenchmarkSettings createSettings(Scenario scenario) {
        LocalClusterOptions cluster = LocalClusterOptions.ofReplicaCount(replicaCount)
                .withDirectory(directory)
                .withTls(isTlsEnabled || clientInterface == ClientInterface.HTTP)
                .withBasePort(basePort)
                .withReaderCount(readerCount)
                .withDiskBytes(diskBytes)
                .withPeerProxies(scenario.needsPeerProxies())
                .withSites(scenario.getSites())
                .withStartArguments(startArguments);
        WorkloadSettings settings = workload.createSettings(getDefaultHotTrainShare(), shardIndex, shardCount);
        return new BenchmarkSettings(
                new SystemSettings(systemName, cluster, workerCount, clientPropertiesFile, !isBatchingDisabled),
                clientInterface,
                settings,
                scenario.adaptTimetable(workload.createTimetable(settings)),
                workload.stateBytes,
                workload.commandRate,
                readShare,
                threadCount == null
                        ? BenchmarkSettings.chooseThreadCount(
                                this instanceof SearchCommand || clientInterface == ClientInterface.HTTP,
                                Math.toIntExact(connectionCount))
                        : threadCount,
                Math.toIntExact(connectionCount),
                warmUp == null ? clientInterface.getDefaultWarmUp() : warmUp,
                startEpochSeconds == null ? null : Instant.ofEpochSecond(startEpochSeconds),
                seriesFile,
                resultFile);
    }
}
