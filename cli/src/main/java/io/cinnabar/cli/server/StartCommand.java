package io.cinnabar.cli.server;

import io.cinnabar.api.http.HttpSettings;
import io.cinnabar.benchmark.scenario.TrainingRun;
import io.cinnabar.cli.logging.LogFormat;
import io.cinnabar.cli.logging.LogLayout;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.Site;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.feed.FeedSettings;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.AbandonedHistoryException;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.maintenance.MaintenanceSettings;
import io.cinnabar.server.AbstractServer;
import io.cinnabar.server.ReaderServer;
import io.cinnabar.server.Server;
import io.cinnabar.server.StartMode;
import io.cinnabar.server.config.RollbackSettings;
import io.cinnabar.server.config.ServerConfiguration;
import io.cinnabar.server.runtime.JavaHeapPrefaulter;
import io.cinnabar.server.runtime.ProcessOutput;
import io.cinnabar.storage.file.RuntimeDirectory;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.transport.RemovedReplicaException;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code cinnabar start}. */
@Command(
        name = "start",
        description = "Runs one replica. A flag overrides CINNABAR_FLAG_NAME, which overrides cinnabar.properties.",
        defaultValueProvider = ConfigurationDefaults.class)
public final class StartCommand implements Callable<Integer> {
    private static final int SIGTERM_EXIT_CODE = 143;

    @Mixin
    ReplicaOptions replica;

    @Option(
            names = "--listen-address",
            paramLabel = "HOST[:PORT]",
            description = "Where to listen, such as 0.0.0.0. Default: this replica's address in --replicas.")
    @Nullable
    String listenAddress;

    @Option(
            names = "--reader",
            paramLabel = "N",
            description = "Set by `cinnabar member add --reader`: run as reader-N.")
    int readerNumber;

    @Option(
            names = "--reader-address",
            paramLabel = "HOST:PORT",
            description = "Where clients and readers reach this reader.")
    @Nullable
    String readerAddress;

    @Option(names = "--generation", description = "Set by `cinnabar replace`. Machines of a lower one are refused.")
    long generation;

    @Option(names = "--site", paramLabel = "NAME", description = "This replica's data centre.")
    String siteName = "";

    @Option(
            names = "--preferred-sites",
            paramLabel = "NAME",
            split = ",",
            description = "The sites that should have the leader, the best first.")
    List<String> preferredSiteNames = List.of();

    @Option(names = "--workers", description = "Threads that execute commands.")
    int workerCount = Math.min(8, Runtime.getRuntime().availableProcessors());

    @Option(names = "--scheduler", description = "One of ${COMPLETION-CANDIDATES}.")
    SchedulerKind scheduler = EngineSettings.DEFAULT.scheduler();

    @Option(names = "--route", description = "How to catch up: one of ${COMPLETION-CANDIDATES}.")
    RouteChoice route = RouteChoice.AUTO;

    @Option(names = "--checkpoint-log-bytes", description = "The log growth that triggers a checkpoint.")
    long checkpointLogBytes = MaintenanceSettings.DEFAULT.checkpointLogBytes();

    @Option(names = "--log-retention-bytes", description = "The log that is kept for replicas that are behind.")
    long logRetentionBytes = LogSettings.DEFAULT.retentionBytes();

    @Option(
            names = "--state-memory-bytes",
            description = "The memory at which the state stops growing; 0 derives it from the machine's.")
    long stateMemoryBytes = ServerConfiguration.DERIVED_FROM_MACHINE;

    @Option(names = "--purge-interval-minutes", description = "How often erased details are purged from the disk.")
    long purgeIntervalMinutes = TimeUnit.MILLISECONDS.toMinutes(MaintenanceSettings.DEFAULT.purgeMillis());

    @Option(names = "--event-retention-hours", description = "How long the change feed keeps its events.")
    int eventRetentionHours = (int) TimeUnit.MILLISECONDS.toHours(FeedSettings.DEFAULT.retentionMillis());

    @Option(names = "--event-retention-bytes", description = "The size beyond which it drops the oldest events.")
    long eventRetentionBytes = FeedSettings.DEFAULT.retentionBytes();

    @Option(
            names = "--peer-proxy",
            paramLabel = "ID=HOST:PORT",
            split = ",",
            description = "Where to dial a peer, instead of at its own peer port. Not for a reader.")
    Map<Integer, String> peerProxies = Map.of();

    @Option(names = "--runtime-directory", description = "A tmpfs for the record that exposes a restored disk.")
    Path runtimeDirectory = RuntimeDirectory.DEFAULT.path();

    @Option(
            names = "--assume-rollback",
            arity = "1",
            paramLabel = "true|false",
            description =
                    "Trust the disk only after catching up, or when every replica answers. For operators who restore volume snapshots.")
    boolean assumesRollback;

    @Option(names = "--log-format", description = "One of ${COMPLETION-CANDIDATES}.")
    LogFormat logFormat = LogFormat.TEXT;

    @Option(names = "--exit-with-parent", description = "Exit when standard input closes.")
    boolean exitsWithParent;

    @Option(
            names = "--standby",
            description = "While another process runs this replica, get ready, and take over when that one ends.")
    boolean isStandby;

    /** Is null if {@link StartArguments} has parsed the arguments. */
    @Spec
    @Nullable
    CommandSpec spec;

    /** Is empty if picocli has parsed them. */
    List<String> arguments = List.of();

    @Override
    public Integer call() throws IOException {
        prepareProcess();
        LogLayout.selectFormat(logFormat, getMemberId());
        AtomicReference<AbstractServer> started = new AtomicReference<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDownServer(started.get()), "shutdown"));
        if (exitsWithParent) {
            Thread.ofPlatform().name("parent-monitor").daemon().start(StartCommand::haltAtEndOfInput);
        }
        AbstractServer server = readerNumber != 0
                ? exitAtRemoval(startReader())
                : isStandby ? Standby.takeOver(createConfiguration(), this::reloadConfiguration) : startServer();
        while (runUntilAbandoned(server, started)) {
            started.set(null);
            server.close();
            server = new Server(
                    createConfiguration(),
                    InventoryStateMachine::create,
                    new StartMode(ManagementFactory.getRuntimeMXBean().getUptime(), isStandby));
        }
        return ExitCode.SOFTWARE;
    }

    /** Returns true when a voter must start again without its data. Any other failure ends the process. */
    private static boolean runUntilAbandoned(AbstractServer server, AtomicReference<AbstractServer> started) {
        started.set(server);
        server.startHttp(HttpSettings.DEFAULT);
        return server.getFailure()
                .thenApply(cause -> {
                    if (server instanceof Server && cause instanceof AbandonedHistoryException) {
                        return true;
                    }
                    // The disk is consistent at every instant, so the process ends without freeing anything.
                    haltProcess(cause instanceof RemovedReplicaException ? ExitCode.OK : ExitCode.SOFTWARE);
                    return false;
                })
                .join();
    }

    /** Does what a replica's process needs once, before {@link #startServer}. */
    public static void prepareProcess() {
        // The AOT cache has the classes, but the JDK's first search for a service would open every jar.
        Thread.ofPlatform().name("open-jars").daemon().start(() -> ClassLoader.getSystemResource("absent"));
        ProcessOutput.install();
        JavaHeapPrefaulter.start();
    }

    /** Starts the replica, and leaves the end of the process to the caller. */
    public Server startServer() throws IOException {
        return new Server(createConfiguration(), InventoryStateMachine::create);
    }

    /** Starts a replica of a {@link TrainingRun} in this process. */
    public static Server startTrainingReplica(Path directory, RouteChoice route) throws IOException {
        String[] arguments = {"start", directory.toString(), "--route", route.name()};
        Server server =
                StartArguments.tryParse(arguments, Map.of()).orElseThrow().startServer();
        server.startHttp(HttpSettings.DEFAULT);
        return server;
    }

    /** Is {@link #startServer} for a reader's directory. */
    public ReaderServer startReader() throws IOException {
        if (isStandby || replica.replicaId != 0 || !peerProxies.isEmpty()) {
            throw new IllegalArgumentException(
                    "reader=%d excludes standby, replica-id and peer-proxy".formatted(readerNumber));
        }
        return new ReaderServer(createConfiguration(), getOwnAddress(), InventoryStateMachine::create);
    }

    private static ReaderServer exitAtRemoval(ReaderServer server) {
        server.getRemoval().thenAcceptAsync(readerId -> {
            LoggerFactory.getLogger(StartCommand.class)
                    .warn("{} was removed from the cluster: delete its directory", ReaderIds.formatName(readerId));
            haltProcess(ExitCode.OK);
        });
        return server;
    }

    private int getMemberId() {
        return readerNumber == 0 ? replica.replicaId : ReaderIds.toMemberId(readerNumber);
    }

    private ReplicaAddress getOwnAddress() {
        if ((readerNumber == 0) != (readerAddress == null)) {
            throw new IllegalArgumentException("reader and reader-address must be set together");
        }
        return readerAddress == null
                ? replica.getCluster().getAddress(replica.replicaId)
                : ReplicaAddress.parse(readerAddress);
    }

    private ServerConfiguration reloadConfiguration() {
        StartCommand current = StartArguments.parseAgain(
                spec == null ? arguments : spec.commandLine().getParseResult().originalArgs());
        LogLayout.selectFormat(current.logFormat, current.replica.replicaId);
        return current.createConfiguration();
    }

    private static void haltAtEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
            haltProcess(ExitCode.OK);
        } catch (IOException e) {
            haltProcess(ExitCode.SOFTWARE);
        }
    }

    /** {@code server} is null if the start has failed or not ended. */
    private static void shutDownServer(@Nullable AbstractServer server) {
        if (server != null) {
            server.drain();
            server.recordCleanStop();
        }
        ProcessOutput.flushOrExit(server == null ? ExitCode.SOFTWARE : SIGTERM_EXIT_CODE);
    }

    private static void haltProcess(int exitCode) {
        ProcessOutput.flushOrExit(exitCode);
        Runtime.getRuntime().halt(exitCode);
    }

    private ServerConfiguration createConfiguration() {
        Map<Integer, InetSocketAddress> dialAddresses = new HashMap<>();
        peerProxies.forEach((peerId, address) ->
                dialAddresses.put(peerId, ReplicaAddress.parse(address).resolveClientAddress()));
        ClusterConfiguration cluster = replica.getCluster();
        return new ServerConfiguration(
                cluster,
                getMemberId(),
                generation,
                listenAddress == null
                        ? null
                        : ReplicaAddress.parse(listenAddress, getOwnAddress().port()),
                replica.resolveDataDirectory(),
                replica.resolveSecurityDirectory(),
                dialAddresses,
                ReplicaSettings.create(scheduler, workerCount, route, checkpointLogBytes, logRetentionBytes)
                        .withPurgeMillis(TimeUnit.MINUTES.toMillis(purgeIntervalMinutes)),
                stateMemoryBytes,
                FeedSettings.DEFAULT.withRetention(TimeUnit.HOURS.toMillis(eventRetentionHours), eventRetentionBytes),
                new RollbackSettings(new RuntimeDirectory(runtimeDirectory), assumesRollback),
                Site.create(
                        siteName.strip(),
                        preferredSiteNames.stream().map(String::strip).toList()));
    }
}
