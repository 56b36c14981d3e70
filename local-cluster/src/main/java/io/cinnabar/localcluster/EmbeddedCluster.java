package io.cinnabar.localcluster;

import io.cinnabar.api.http.HttpSettings;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.Site;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.feed.FeedSettings;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.maintenance.MaintenanceSettings;
import io.cinnabar.server.Server;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.config.Generations;
import io.cinnabar.server.config.RollbackSettings;
import io.cinnabar.server.config.ServerConfiguration;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.storage.log.LogSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Replicas of any state machine inside this JVM, with real files and loopback sockets. Not thread-safe. */
public final class EmbeddedCluster implements AutoCloseable {
    private static final int WORKER_COUNT = 2;
    private static final ReplicaSettings SETTINGS = ReplicaSettings.create(
            EngineSettings.DEFAULT.scheduler(),
            WORKER_COUNT,
            RouteChoice.AUTO,
            MaintenanceSettings.DEFAULT.checkpointLogBytes(),
            LogSettings.DEFAULT.retentionBytes());

    private final Path directory;
    private final Supplier<StateMachine> stateMachines;
    private final Map<Integer, Server> servers = new HashMap<>();

    /** Starts no replica. {@code directory} holds a formatted cluster. */
    public EmbeddedCluster(Path directory, Supplier<StateMachine> stateMachines) {
        this.directory = directory;
        this.stateMachines = stateMachines;
    }

    /** Returns loopback addresses whose ports are free at the time of the call. */
    public static List<ReplicaAddress> findFreeAddresses(int count) {
        int basePort = LoopbackPorts.findFreeRange(count * ReplicaAddress.PORT_COUNT);
        return IntStream.range(0, count)
                .mapToObj(index -> new ReplicaAddress("127.0.0.1", basePort + index * ReplicaAddress.PORT_COUNT))
                .toList();
    }

    public EmbeddedCluster startAll() throws IOException {
        for (int replicaId = 1; replicaId <= readConfiguration().formattedCount(); replicaId++) {
            start(replicaId, ClusterFormatter.resolveReplicaDirectory(directory, replicaId));
        }
        return this;
    }

    public void start(int replicaId, Path replicaDirectory) throws IOException {
        ServerConfiguration configuration = new ServerConfiguration(
                readConfiguration(),
                replicaId,
                Generations.readOwn(replicaDirectory),
                null,
                replicaDirectory.resolve(ClusterFormatter.DATA_DIRECTORY),
                replicaDirectory.resolve(ClusterFormatter.SECURITY_DIRECTORY),
                Map.of(),
                SETTINGS,
                ServerConfiguration.DERIVED_FROM_MACHINE,
                FeedSettings.DEFAULT,
                RollbackSettings.DEFAULT,
                Site.NONE);
        servers.put(replicaId, new Server(configuration, stateMachines));
    }

    /** Stops the replica without draining it. */
    public void stop(int replicaId) {
        Server server = servers.remove(replicaId);
        if (server != null) {
            server.close();
        }
    }

    /** Opens the HTTP port of each running replica. */
    public EmbeddedCluster startHttp() {
        servers.values()
                .forEach(server -> server.startHttp(HttpSettings.DEFAULT).join());
        return this;
    }

    public Path getClientPropertiesFile() {
        return directory.resolve(CredentialIssuer.CLIENT_PROPERTIES);
    }

    public CinnabarClient connect() throws IOException {
        return CinnabarClient.connect(ClientSettings.load(getClientPropertiesFile()));
    }

    @Override
    public void close() {
        List.copyOf(servers.keySet()).forEach(this::stop);
    }

    private ClusterConfiguration readConfiguration() throws IOException {
        return CredentialIssuer.open(directory).getConfiguration();
    }
}
