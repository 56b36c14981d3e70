package io.cinnabar.server;

import io.cinnabar.api.connection.ClientListener;
import io.cinnabar.api.connection.ClientListenerSettings;
import io.cinnabar.api.endpoint.HttpApi;
import io.cinnabar.api.http.HttpSettings;
import io.cinnabar.api.metrics.ReplicaMonitor;
import io.cinnabar.backup.ArchiveSource;
import io.cinnabar.client.transport.Transport;
import io.cinnabar.cluster.ClusterVersion;
import io.cinnabar.cluster.CurrentMembership;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.feed.ChangeFeed;
import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.reader.ReaderService;
import io.cinnabar.replica.Replica;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.ReplicaRegistry.WarningSource;
import io.cinnabar.replica.maintenance.MemoryLimit;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.server.config.ListenAddresses;
import io.cinnabar.server.config.ServerConfiguration;
import io.cinnabar.server.runtime.CommitWitness;
import io.cinnabar.server.runtime.FullDiskRetry;
import io.cinnabar.server.runtime.MachineMemory;
import io.cinnabar.server.runtime.ObsoleteDirectories;
import io.cinnabar.server.runtime.ProcessOutput;
import io.cinnabar.server.runtime.ReplicaThreads;
import io.cinnabar.server.runtime.ResidentMemory;
import io.cinnabar.server.runtime.SpaceReclaimer;
import io.cinnabar.server.runtime.StatePrefaulter;
import io.cinnabar.server.security.RetirementMarker;
import io.cinnabar.server.security.TlsMarker;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.metadata.DataDirectory;
import io.cinnabar.transport.MemberTable;
import io.cinnabar.transport.NettyPeerTransport;
import io.cinnabar.transport.NettyReaderTransport;
import io.cinnabar.transport.PeerSettings;
import io.cinnabar.transport.security.ServerSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.RuntimeMXBean;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica with real threads, files and sockets. */
public final class Server extends AbstractServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Server.class);
    private static final Duration CLEAN_STOP_TIMEOUT = Duration.ofSeconds(2);
    private final ServerConfiguration configuration;
    private final ServerSecurity security;
    private final ReplicaAddress listenAddress;
    private final MemberTable members;
    private final CurrentMembership membership;
    private final DataDirectory dataDirectory;
    private final Runnable stopPeerTransport;
    private final ChangeFeed feed;
    private final Replica replica;
    private final ReplicaMonitor monitor;

    /** Opens the data directory, and starts to join the cluster and to listen for clients. */
    public Server(ServerConfiguration configuration, Supplier<StateMachine> stateMachines) throws IOException {
        this(configuration, stateMachines, StartMode.NEW_PROCESS);
    }

    public Server(ServerConfiguration configuration, Supplier<StateMachine> stateMachines, StartMode startMode)
            throws IOException {
        this.configuration = configuration;
        try {
            int replicaId = configuration.replicaId();
            TlsMarker.requireCredentials(configuration.dataDirectory(), configuration.securityDirectory());
            ServerSecurity.preload(configuration.securityDirectory());
            ReplicaThreads threads =
                    new ReplicaThreads(configuration.settings().engine().workerCount(), this::onTaskFailure);
            closeActions.add(threads::close);
            Executor background = threads.getBackground();
            background.execute(Transport::preload);
            StorageOpener opener = new StorageOpener(
                    configuration,
                    configuration.getIdentity(),
                    configuration.rollback().runtimeDirectory(),
                    stateMachines,
                    background);
            opener.startOpening();
            FileSystem fileSystem = opener.getFileSystem();

            CompletableFuture<Long> incarnation =
                    CompletableFuture.supplyAsync(() -> new SecureRandom().nextLong(), background);
            CompletableFuture<MemoryLimit> memoryLimit = CompletableFuture.supplyAsync(
                    () -> MachineMemory.computeLimit(configuration, startMode.hasStandby()), background);
            Runnable closeStorage = opener::close;
            closeActions.add(closeStorage);
            security = ServerSecurity.load(
                    configuration.securityDirectory(), configuration.cluster(), replicaId, configuration.generation());
            closeActions.add(security::close);
            RetirementMarker.watchPeers(
                    configuration.dataDirectory(), security, cause -> onTaskFailure(Thread.currentThread(), cause));
            listenAddress =
                    ListenAddresses.chooseAddress(configuration, security.isTlsEnabled(), ServerSecurity::isLoopback);
            NettyPeerTransport transport = createTransport();
            stopPeerTransport = transport::close;
            closeActions.addFirst(stopPeerTransport);
            RuntimeMXBean runtime = ManagementFactory.getRuntimeMXBean();
            ReplicaStorage storage = opener.waitForStorage(
                    configuration.cluster().formattedCount() == 1 ? null : () -> waitForPeerCommits(background));
            if (configuration.rollback().assumesRollback()) {
                storage = storage.assumeRollback(configuration.getIdentity());
            }
            dataDirectory = storage.directory();
            if (security.isTlsEnabled()) {
                FullDiskRetry.runUntilSpace(() -> TlsMarker.createIfAbsent(fileSystem));
            }
            members = new MemberTable(
                    configuration.cluster(),
                    replicaId,
                    configuration.generation(),
                    storage.directory().getMembers(),
                    storage.directory()::writeMembers,
                    storage.deferredWrites().wrapExecutor(threads.startSerialExecutor("members")),
                    incarnation.join(),
                    System::currentTimeMillis,
                    storage.directory().getClusterVersion());
            ReplicaEnvironment environment = new ReplicaEnvironment(
                    configuration.getIdentity(),
                    configuration.site(),
                    stateMachines,
                    fileSystem,
                    transport,
                    threads.startExecutors(transport.getControlExecutor()),
                    System::nanoTime,
                    System::currentTimeMillis,
                    runtime.getUptime() - startMode.uptimeMillis(),
                    incarnation.join(),
                    storage.directory().getClusterVersion());
            membership = environment.membership();
            feed = new ChangeFeed(environment, configuration.feed());
            ArchiveSource archiveSource = new ArchiveSource(
                    storage,
                    configuration.cluster().clusterId(),
                    !security.isTlsEnabled() && !security.hasFormerTokens());
            NettyReaderTransport readerTransport =
                    new NettyReaderTransport(configuration.cluster().clusterId(), replicaId, security);
            closeActions.addFirst(readerTransport::close);
            ReplicaStorage openedStorage = storage;
            ObsoleteDirectories obsoleteDirectories =
                    new ObsoleteDirectories(configuration.dataDirectory(), background);
            WarningSource abandonedDataWarning = obsoleteDirectories.createWarningSource();
            replica = Replica.start(environment, configuration.settings(), storage, obsoleteDirectories, registry -> {
                registry.addStatusWarning(abandonedDataWarning);
                feed.register(registry);
                archiveSource.register(registry);
                ReaderService readers = new ReaderService(
                        environment,
                        configuration.settings(),
                        openedStorage,
                        registry,
                        readerTransport,
                        this::mapAddresses);
                readerTransport.start(readers.getListener(), transport);
            });
            closeActions.remove(closeStorage);
            closeActions.addLast(archiveSource::close);
            closeActions.addLast(feed::close);
            closeActions.addLast(replica::close);
            threads.startTimer(replica::tick, replica::isIdle);
            SpaceReclaimer reclaimer = opener.getReclaimer();
            reclaimer.pauseWhile(replica::isYieldingToPeer);
            closeActions.add(() -> reclaimer.pauseWhile(() -> false));
            StatePrefaulter prefaulter = new StatePrefaulter(replica::prefaultState);
            closeActions.add(prefaulter::close);
            background.execute(prefaulter::start);
            monitor = new ReplicaMonitor(replica, transport, membership);
            replica.getPeerListener().registerReceiver(PeerMessageType.MONITORING, monitor::receiveMessage);
            transport.start(replica.getPeerListener(), members, listenAddress);
            replica.setCertificateExpiry(security::getCertificateExpiryMillis);
            replica.setResidentBytes(() -> ResidentMemory.readBytes(runtime.getPid()));
            replica.setMemoryLimit(memoryLimit.join());
            ClientListener listener = ClientListener.start(
                    configuration.cluster().clusterId(),
                    replicaId,
                    listenAddress,
                    this::listMembers,
                    security,
                    monitor.getHandler(),
                    stateMachines,
                    ClientListenerSettings.DEFAULT);
            closeActions.addFirst(listener::close);
            LOGGER.info("replicaId={} listens on {}", replicaId, listenAddress);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    public Replica getReplica() {
        return replica;
    }

    /**
     * Stops the peer transport, and with it the core thread, and then stores the end of the log. That lets the next start
     * trust a directory whose owner or modes have changed. A failure or a timeout equals a crash.
     */
    @Override
    public void recordCleanStop() {
        try {
            CompletableFuture.runAsync(() -> {
                        stopPeerTransport.run();
                        dataDirectory.markStopped();
                    })
                    .orTimeout(CLEAN_STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException e) {
            LOGGER.warn("the clean stop was not recorded: {}", e.getMessage());
        }
    }

    private Map<Integer, ReplicaAddress> mapAddresses() {
        Map<Integer, ReplicaAddress> addressesById = new TreeMap<>();
        listMembers().addressesById().forEach((id, address) -> addressesById.put(id, ReplicaAddress.parse(address)));
        return addressesById;
    }

    private MemberList listMembers() {
        return members.listMembers(membership.get());
    }

    private NettyPeerTransport createTransport() {
        return new NettyPeerTransport(
                configuration.cluster(),
                configuration.replicaId(),
                security,
                PeerSettings.DEFAULT.withDialAddresses(configuration.dialAddresses()));
    }

    /** Listens to the peers without the data directory; see {@link CommitWitness#waitForCommits}. */
    private boolean waitForPeerCommits(Executor background) {
        try (NettyPeerTransport transport = createTransport()) {
            CommitWitness witness = new CommitWitness();
            MemberTable unstoredMembers = new MemberTable(
                    configuration.cluster(),
                    configuration.replicaId(),
                    configuration.generation(),
                    new byte[0],
                    _ -> {},
                    background,
                    new SecureRandom().nextLong(),
                    System::currentTimeMillis,
                    ClusterVersion.createUnstored());
            transport.start(witness, unstoredMembers, listenAddress);
            return witness.waitForCommits();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    boolean isServing() {
        return replica.isServing();
    }

    @Override
    void startDrain(Runnable listener) {
        replica.drain(listener);
    }

    @Override
    HttpApi createHttpApi(HttpSettings settings) throws IOException {
        return new HttpApi(
                configuration.cluster(),
                configuration.replicaId(),
                listenAddress,
                this::listMembers,
                security,
                monitor,
                ProcessOutput::getDroppedCount,
                feed,
                settings);
    }
}
