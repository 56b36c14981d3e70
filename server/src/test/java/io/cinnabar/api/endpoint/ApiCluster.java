package io.cinnabar.api.endpoint;

import static org.awaitility.Awaitility.await;

import io.cinnabar.api.http.FreePorts;
import io.cinnabar.api.http.HttpSettings;
import io.cinnabar.api.http.Route;
import io.cinnabar.backup.BackupReader;
import io.cinnabar.backup.OnlineBackup;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.VersionRange;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.maintenance.MaintenanceSettings;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.server.Server;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.config.ServerConfiguration;
import io.cinnabar.server.network.RawConnection;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import io.cinnabar.transport.security.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Real replicas in this process, with their HTTP ports open. */
final class ApiCluster implements AutoCloseable {
    private static final long LOG_BYTES = 64L * 1024 * 1024;

    private final Path directory;
    private boolean useTls;
    private final Set<Integer> fullDiskIds;
    private final HttpSettings httpSettings;
    private final ClusterConfiguration configuration;
    private final List<Server> servers = new ArrayList<>();
    private HttpClient httpClient;
    private List<Route> routes = List.of();

    ApiCluster(Path directory, int replicaCount, boolean useTls) throws IOException, GeneralSecurityException {
        this(directory, replicaCount, useTls, Set.of());
    }

    /** The replicas in {@code fullDiskIds} require more free space than any disk has. */
    ApiCluster(Path directory, int replicaCount, boolean useTls, Set<Integer> fullDiskIds)
            throws IOException, GeneralSecurityException {
        this(directory, replicaCount, useTls, fullDiskIds, HttpSettings.DEFAULT);
    }

    ApiCluster(Path directory, int replicaCount, boolean useTls, Set<Integer> fullDiskIds, HttpSettings httpSettings)
            throws IOException, GeneralSecurityException {
        this(directory, replicaCount, useTls, fullDiskIds, httpSettings, null, FormatVersion.CURRENT);
    }

    /** Starts one replica on a directory that the release with {@code formatVersion} has formatted. */
    static ApiCluster startAtVersion(Path directory, boolean useTls, int formatVersion)
            throws IOException, GeneralSecurityException {
        return new ApiCluster(directory, 1, useTls, Set.of(), HttpSettings.DEFAULT, null, formatVersion);
    }

    private ApiCluster(
            Path directory,
            int replicaCount,
            boolean useTls,
            Set<Integer> fullDiskIds,
            HttpSettings httpSettings,
            ClusterFormatter.InitialState initialState,
            int formatVersion)
            throws IOException, GeneralSecurityException {
        this.httpSettings = httpSettings;
        this.fullDiskIds = fullDiskIds;
        this.directory = directory;
        this.useTls = useTls;
        configuration = ClusterFormatter.format(
                directory,
                Stream.generate(FreePorts::findAddress).limit(replicaCount).toList(),
                useTls,
                initialState);
        for (int replicaId = 1; replicaId <= replicaCount; replicaId++) {
            if (formatVersion != FormatVersion.CURRENT) {
                Path data = resolveReplicaDirectory(replicaId).resolve(ClusterFormatter.DATA_DIRECTORY);
                Files.move(data, data.resolveSibling("unused"));
                ReplicaStorage.format(
                        PrivateFiles.openDirectory(data),
                        DirectoryIdentity.of(configuration, replicaId),
                        new VersionRange(formatVersion, formatVersion));
            }
            servers.add(startServer(replicaId));
        }
        servers.forEach(server -> routes = server.startHttp(httpSettings).join().getRoutes());
        await().atMost(Duration.ofMinutes(1))
                .until(() ->
                        servers.stream().allMatch(server -> server.getReplica().isServing()));
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        httpClient = (useTls ? builder.sslContext(loadTrust()) : builder).build();
    }

    ApiClient connect(int replicaId, String token) {
        return connectToPort(
                configuration.getAddress(replicaId).resolveHttpAddress().getPort(), token);
    }

    ApiClient connectToPort(int port, String token) {
        return new ApiClient(httpClient, URI.create((useTls ? "https" : "http") + "://127.0.0.1:" + port), token);
    }

    CinnabarClient connectBinary(String fileName) throws IOException {
        return CinnabarClient.connect(ClientSettings.load(directory.resolve(fileName)));
    }

    RawConnection openRawTlsConnection(int replicaId) throws IOException, GeneralSecurityException {
        return new RawConnection(
                loadTrust().getSocketFactory().createSocket(),
                configuration.getAddress(replicaId).resolveClientAddress());
    }

    String readToken(String fileName) throws IOException {
        Properties properties = new Properties();
        try (InputStream input = Files.newInputStream(directory.resolve(fileName))) {
            properties.load(input);
        }
        return properties.getProperty("token");
    }

    void restart(int replicaId) throws IOException {
        getServer(replicaId).close();
        Server server = startServer(replicaId);
        servers.set(replicaId - 1, server);
        server.startHttp(httpSettings).join();
        await().atMost(Duration.ofMinutes(1)).until(server.getReplica()::isServing);
    }

    void finalizeUpgrade() throws IOException, InterruptedException {
        try (CinnabarClient client = connectBinary("client.properties")) {
            new ClusterAdministrator(client, Duration.ofMinutes(1)).finalizeUpgrade();
        }
    }

    Path resolveReplicaDirectory(int replicaId) {
        return ClusterFormatter.resolveReplicaDirectory(directory, replicaId);
    }

    /** Revokes any token with {@code name}, issues a new one, and returns its client once replica 1 accepts it. */
    ApiClient reissueToken(String name, Role role) throws IOException {
        CredentialIssuer issuer = CredentialIssuer.open(directory);
        if (issuer.listTokens().stream().anyMatch(entry -> entry.name().equals(name))) {
            issuer.revokeToken(name);
        }
        issuer.issueToken(name, role);
        ApiClient client = connect(1, readToken("client-%s.properties".formatted(name)));
        await().until(() -> client.get("/v1/stations").response().statusCode() == 200);
        return client;
    }

    /** Secures a cluster of one replica, as {@code certificate enable-tls} and a restart do. */
    void enableTls() throws IOException, GeneralSecurityException {
        CredentialIssuer.open(directory).enableTls();
        restart(1);
        useTls = true;
        httpClient.shutdownNow();
        httpClient = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(loadTrust())
                .build();
    }

    /** Closes this cluster of one replica, and returns one that is restored from its backup into a subdirectory. */
    ApiCluster restore(boolean restoreWithTls) throws IOException, GeneralSecurityException {
        close();
        Path backup = directory.resolve("backup");
        Path dataDirectory =
                ClusterFormatter.resolveReplicaDirectory(directory, 1).resolve(ClusterFormatter.DATA_DIRECTORY);
        new OnlineBackup(configuration.clusterId(), !useTls, 1, dataDirectory)
                .copyStoredCheckpoint(backup, (_, _) -> {});
        return new ApiCluster(
                directory.resolve("restored"),
                1,
                restoreWithTls,
                Set.of(),
                httpSettings,
                (replicaId, target) -> {
                    if (useTls && !restoreWithTls) {
                        CredentialIssuer.markRestoredReplica(directory.resolve("restored"), replicaId);
                    }
                    BackupReader.restore(backup, target, (_, _) -> {});
                },
                FormatVersion.CURRENT);
    }

    Server getServer(int replicaId) {
        return servers.get(replicaId - 1);
    }

    List<Route> getRoutes() {
        return routes;
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
        servers.forEach(Server::close);
    }

    private Server startServer(int replicaId) throws IOException {
        Path replicaDirectory = ClusterFormatter.resolveReplicaDirectory(directory, replicaId);
        return new Server(
                new ServerConfiguration(
                        configuration,
                        replicaId,
                        replicaDirectory.resolve(ClusterFormatter.DATA_DIRECTORY),
                        replicaDirectory.resolve(ClusterFormatter.SECURITY_DIRECTORY),
                        Map.of(),
                        createSettings(replicaId),
                        ServerConfiguration.DERIVED_FROM_MACHINE),
                InventoryStateMachine::create);
    }

    private ReplicaSettings createSettings(int replicaId) {
        ReplicaSettings settings =
                ReplicaSettings.create(EngineSettings.DEFAULT.scheduler(), 2, RouteChoice.AUTO, LOG_BYTES, LOG_BYTES);
        if (!fullDiskIds.contains(replicaId)) {
            return settings;
        }
        MaintenanceSettings base = settings.maintenance();
        return new ReplicaSettings(
                settings.raft(),
                settings.log(),
                settings.store(),
                settings.engine(),
                settings.checkpoint(),
                settings.recovery(),
                settings.requests(),
                new MaintenanceSettings(
                        base.checkpointLogBytes(),
                        base.minCheckpointMillis(),
                        base.maxCheckpointMillis(),
                        base.sweepMillis(),
                        base.purgeMillis(),
                        Long.MAX_VALUE / 2));
    }

    private SSLContext loadTrust() throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        try (InputStream input = Files.newInputStream(directory.resolve("ca.pem"))) {
            store.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }
}
