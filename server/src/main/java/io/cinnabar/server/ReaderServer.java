package io.cinnabar.server;

import io.cinnabar.api.connection.ClientListener;
import io.cinnabar.api.connection.ClientListenerSettings;
import io.cinnabar.api.endpoint.HttpApi;
import io.cinnabar.api.http.HttpSettings;
import io.cinnabar.api.metrics.ReplicaMonitor;
import io.cinnabar.client.transport.Transport;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.CurrentMembership;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.reader.ReadReplica;
import io.cinnabar.reader.ReaderEnvironment;
import io.cinnabar.reader.ReaderMetadata;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.server.config.ListenAddresses;
import io.cinnabar.server.config.ServerConfiguration;
import io.cinnabar.server.runtime.FullDiskRetry;
import io.cinnabar.server.runtime.MachineMemory;
import io.cinnabar.server.runtime.ObsoleteDirectories;
import io.cinnabar.server.runtime.ProcessOutput;
import io.cinnabar.server.runtime.ReplicaThreads;
import io.cinnabar.server.runtime.ResidentMemory;
import io.cinnabar.server.runtime.StatePrefaulter;
import io.cinnabar.server.security.RetirementMarker;
import io.cinnabar.server.security.TlsMarker;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.transport.NettyReaderTransport;
import io.cinnabar.transport.security.ServerSecurity;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.RuntimeMXBean;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A reader with real threads, files and sockets. */
public final class ReaderServer extends AbstractServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReaderServer.class);
    private static final Duration READ_RETRY_DELAY = Duration.ofSeconds(20);

    private final CompletableFuture<Integer> removal = new CompletableFuture<>();
    private final ServerConfiguration configuration;
    private final ServerSecurity security;
    private final ReplicaAddress listenAddress;
    private final ReadReplica replica;
    private final ReplicaMonitor monitor;

    /**
     * Opens the data directory, and starts to fetch the state and to listen for clients.
     *
     * @param configuration has the reader's member id, and the voters through which it finds the cluster
     * @param address where clients and other readers reach it
     */
    public ReaderServer(ServerConfiguration configuration, ReplicaAddress address, Supplier<StateMachine> stateMachines)
            throws IOException {
        this.configuration = configuration;
        try {
            int readerId = configuration.replicaId();
            UUID clusterId = configuration.cluster().clusterId();
            TlsMarker.requireCredentials(configuration.dataDirectory(), configuration.securityDirectory());
            ServerSecurity.preload(configuration.securityDirectory());
            ReplicaThreads threads =
                    new ReplicaThreads(configuration.settings().engine().workerCount(), this::onTaskFailure);
            closeActions.add(threads::close);
            threads.getBackground().execute(Transport::preload);
            StorageOpener opener = new StorageOpener(
                    configuration,
                    ReaderMetadata.createIdentity(clusterId, readerId),
                    /* runtimeDirectory= */ null,
                    stateMachines,
                    threads.getBackground());
            FileSystem fileSystem = opener.getFileSystem();
            ReaderMetadata.eraseAbandonedData(fileSystem);
            opener.startOpening();
            ReplicaStorage storage = opener.waitForStorage(ReaderServer::waitForTemporaryErrors);
            Runnable closeStorage = opener::close;
            closeActions.add(closeStorage);

            security = ServerSecurity.load(configuration.securityDirectory(), configuration.cluster(), readerId, 0);
            closeActions.add(security::close);
            RetirementMarker.watchPeers(
                    configuration.dataDirectory(), security, cause -> onTaskFailure(Thread.currentThread(), cause));
            if (security.isTlsEnabled()) {
                FullDiskRetry.runUntilSpace(() -> TlsMarker.createIfAbsent(fileSystem));
            } else if (!ServerSecurity.isLoopback(address.host())) {
                throw new IOException("reader-address=%s is not on loopback and so needs TLS".formatted(address));
            }
            listenAddress = ListenAddresses.chooseAddress(
                    configuration, address, security.isTlsEnabled(), ServerSecurity::isLoopback);
            NettyReaderTransport transport = new NettyReaderTransport(clusterId, readerId, security);
            closeActions.addFirst(transport::close);

            RuntimeMXBean runtime = ManagementFactory.getRuntimeMXBean();
            ReplicaEnvironment environment = new ReplicaEnvironment(
                    ReadReplica.createEnvironmentIdentity(clusterId, readerId),
                    configuration.site(),
                    stateMachines,
                    fileSystem,
                    transport,
                    threads.startExecutors(transport.getControlExecutor()),
                    System::nanoTime,
                    System::currentTimeMillis,
                    runtime.getUptime(),
                    new SecureRandom().nextLong(),
                    storage.directory().getClusterVersion());
            replica = ReadReplica.start(
                    environment,
                    new ReaderEnvironment(
                            readerId,
                            address,
                            configuration.cluster().addressesById(),
                            transport,
                            () -> removal.complete(readerId)),
                    configuration.settings(),
                    storage,
                    new ObsoleteDirectories(configuration.dataDirectory(), threads.getBackground()));
            closeActions.remove(closeStorage);
            closeActions.addLast(replica::close);
            transport.start(replica.getListener(), listenAddress);
            threads.startTimer(replica::tick, () -> false);
            StatePrefaulter prefaulter = new StatePrefaulter(replica::prefaultState);
            closeActions.add(prefaulter::close);
            threads.getBackground().execute(prefaulter::start);
            replica.setProcessGauges(
                    security::getCertificateExpiryMillis, () -> ResidentMemory.readBytes(runtime.getPid()));
            replica.setMemoryLimit(
                    MachineMemory.computeLimit(createSoleConfiguration(address), /* hasStandby= */ false));

            monitor = new ReplicaMonitor(replica, transport, CurrentMembership.createInitial(1, 1));
            ClientListener listener = ClientListener.start(
                    clusterId,
                    readerId,
                    listenAddress,
                    this::listVoters,
                    security,
                    monitor.getHandler(),
                    stateMachines,
                    ClientListenerSettings.DEFAULT);
            closeActions.addFirst(listener::close);
            LOGGER.info("{} listens on {}", ReaderIds.formatName(readerId), listenAddress);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** No quorum relies on a reader's files, so it gives up an unreadable one without a sign from the voters. */
    private static boolean waitForTemporaryErrors() {
        try {
            Thread.sleep(READ_RETRY_DELAY);
            return true;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    public ReadReplica getReplica() {
        return replica;
    }

    /** Completes with the reader's id once it has learned of its removal. It then refuses every read. */
    public CompletableFuture<Integer> getRemoval() {
        return removal;
    }

    @Override
    boolean isServing() {
        return replica.isServing();
    }

    @Override
    HttpApi createHttpApi(HttpSettings settings) throws IOException {
        return new HttpApi(
                configuration.cluster(),
                configuration.replicaId(),
                listenAddress,
                this::listVoters,
                security,
                monitor,
                ProcessOutput::getDroppedCount,
                null,
                settings);
    }

    @Override
    void startDrain(Runnable listener) {
        replica.drain(listener);
    }

    /** A client that has heard of a change of membership from a voter ignores this list. */
    private MemberList listVoters() {
        SortedMap<Integer, String> addressesById = new TreeMap<>();
        replica.getVoters().forEach((voterId, address) -> addressesById.put(voterId, address.toString()));
        return new MemberList(0, addressesById);
    }

    /** A reader's memory limit assumes that it has its machine to itself. */
    private ServerConfiguration createSoleConfiguration(ReplicaAddress address) {
        return new ServerConfiguration(
                new ClusterConfiguration(configuration.cluster().clusterId(), List.of(address)),
                1,
                configuration.dataDirectory(),
                configuration.securityDirectory(),
                Map.of(),
                configuration.settings(),
                configuration.stateMemoryBytes());
    }
}
