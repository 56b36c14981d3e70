package io.cinnabar.benchmark.system;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.ClientThreads;
import io.cinnabar.client.ResultCallback;
import io.cinnabar.client.admin.MemberStatus;
import io.cinnabar.client.admin.ReaderAdministrator;
import io.cinnabar.localcluster.LocalCluster;
import io.cinnabar.localcluster.PeerNetwork;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Cinnabar, driven through its public client with that client's default settings. */
public final class CinnabarSystem implements SystemUnderTests {
    private static final Duration READER_TIMEOUT = Duration.ofMinutes(5);

    private final Path clientPropertiesFile;
    private final @Nullable LocalCluster cluster;
    private final ClientSettings settings;
    private final CinnabarClient adminClient;
    private final int replicaCount;

    CinnabarSystem(Path clientPropertiesFile, @Nullable LocalCluster cluster, boolean isBatchingEnabled) {
        this.clientPropertiesFile = clientPropertiesFile;
        this.cluster = cluster;
        try {
            ClientSettings loaded = ClientSettings.load(clientPropertiesFile);
            loaded = cluster == null ? loaded : cluster.placeClient(loaded);
            settings = isBatchingEnabled
                    ? loaded
                    : loaded.toBuilder().maxBatchCount(1).build();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read clientPropertiesFile=" + clientPropertiesFile, e);
        }
        adminClient = CinnabarClient.connect(settings);
        replicaCount = cluster != null
                ? cluster.getReplicas().size()
                : adminClient.getMembers().join().size();
    }

    public Path getClientPropertiesFile() {
        return clientPropertiesFile;
    }

    /** Returns the readers of a local cluster. */
    public List<ReplicaProcess> getReaderProcesses() {
        return cluster == null ? List.of() : cluster.getReaders();
    }

    /** Returns the readers' statuses, once each is a complete copy. */
    public List<MemberStatus> waitForReaders() {
        return new ReaderAdministrator(adminClient)
                .requireReady(getReaderProcesses().size(), READER_TIMEOUT);
    }

    @Override
    public int getReplicaCount() {
        return replicaCount;
    }

    @Override
    public Session openSession(int connectionCount) {
        return new ClusterSession(settings, Math.max(1, Math.ceilDiv(connectionCount, replicaCount)));
    }

    @Override
    public Session openReplicaSession(int replicaId) {
        return new ReplicaSession(CinnabarClient.connect(settings), replicaId);
    }

    @Override
    public Session openRestrictedSession(int replicaId) {
        String address = adminClient.getMembers().join().get(replicaId - 1);
        return new ClusterSession(
                settings.toBuilder()
                        .addresses(List.of(address))
                        .discoverMembers(false)
                        .build(),
                1);
    }

    /** A running cluster may be preloaded by other generators too, whose common start time leaves room instead. */
    @Override
    public void finishPreload() {
        if (!getProcesses().isEmpty()) {
            ClusterObserver observer = new ClusterObserver(this);
            observer.waitUntilCheckpointsEnd();
            observer.storeCheckpoint(() -> {});
            waitForReaders();
        }
    }

    @Override
    public boolean canFollowersAnswer() {
        return true;
    }

    @Override
    public CompletableFuture<ReplicaStatus> administer(int replicaId, AdminRequest request) {
        return adminClient.administer(replicaId, request);
    }

    @Override
    public List<ReplicaProcess> getProcesses() {
        return cluster == null ? List.of() : cluster.getReplicas();
    }

    @Override
    public Optional<PeerNetwork> getPeerNetwork() {
        return Optional.ofNullable(cluster).flatMap(LocalCluster::getPeerNetwork);
    }

    @Override
    public void close() {
        adminClient.close();
        if (cluster != null) {
            cluster.close();
        }
    }

    /** Clients on one I/O thread, used in turn. Each has a connection to every replica. */
    private static final class ClusterSession implements Session {
        private final ClientThreads threads = ClientThreads.create(1);
        private final CinnabarClient[] clients;
        private int clientIndex;

        ClusterSession(ClientSettings settings, int clientCount) {
            clients = Stream.generate(() -> CinnabarClient.connect(settings, threads))
                    .limit(clientCount)
                    .toArray(CinnabarClient[]::new);
        }

        @Override
        public <R> void submit(Operation<R> operation, ResultCallback<R> callback) {
            clientIndex = clientIndex + 1 == clients.length ? 0 : clientIndex + 1;
            clients[clientIndex].submit(operation, callback);
        }

        @Override
        public void close() {
            threads.close();
        }
    }

    private record ReplicaSession(CinnabarClient client, int replicaId) implements Session {
        @Override
        public <R> void submit(Operation<R> operation, ResultCallback<R> callback) {
            client.submitTo(replicaId, operation).whenComplete((result, failure) -> {
                if (failure == null) {
                    callback.onResult(result);
                } else {
                    callback.onFailure((CinnabarException) failure);
                }
            });
        }

        @Override
        public void close() {
            client.close();
        }
    }
}
