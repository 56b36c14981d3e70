package io.cinnabar.peers;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.system.SystemUnderTests;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.peers.client.BatchConnection;
import io.cinnabar.peers.client.BatchingSession;
import io.cinnabar.peers.client.BatchingSettings;
import io.cinnabar.peers.client.ControlBatches;
import io.cinnabar.peers.replica.BatchFormat;
import io.cinnabar.peers.replica.StatusEndpoint;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A peer as the benchmark sees it: only its leader answers, through one connection for each session. */
public abstract class PeerSystem implements SystemUnderTests {
    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final PeerCluster cluster;
    private final BatchingSettings batching;
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("peer-admin").daemon().factory());

    protected PeerSystem(PeerCluster cluster, BatchingSettings batching) {
        this.cluster = cluster;
        this.batching = batching;
    }

    /** Returns a connection without waiting for a leader. Thread-safe. */
    protected abstract BatchConnection openConnection();

    /** Releases what the connections shared, while the replicas still run. */
    protected abstract void closeClient();

    @Override
    public final int getReplicaCount() {
        return cluster.getPorts().replicaCount();
    }

    @Override
    public final Session openSession(int connectionCount) {
        if (connectionCount > getReplicaCount()) {
            throw new IllegalArgumentException("a peer's session cannot have connectionCount=" + connectionCount);
        }
        return new BatchingSession(batching, this::openConnection);
    }

    @Override
    public final Session openReplicaSession(int replicaId) {
        throw new UnsupportedOperationException(
                "only a peer's leader answers, so no session is for replicaId=" + replicaId);
    }

    @Override
    public final boolean canFollowersAnswer() {
        return false;
    }

    @Override
    public final CompletableFuture<ReplicaStatus> administer(int replicaId, AdminRequest request) {
        switch (request.action()) {
            case GET_STATUS -> {}
            case COMPUTE_DIGEST -> startAppending(BatchFormat.Kind.DIGEST);
            case CHECKPOINT -> startAppending(BatchFormat.Kind.CHECKPOINT);
            default -> throw new UnsupportedOperationException("a peer does not support action=" + request.action());
        }
        return CompletableFuture.supplyAsync(() -> StatusEndpoint.fetchStatus(cluster.getPorts(), replicaId), executor);
    }

    @Override
    public final List<ReplicaProcess> getProcesses() {
        return cluster.getReplicas();
    }

    @Override
    public final void close() {
        try (cluster) {
            executor.close();
            closeClient();
        }
    }

    /** Appends a batch of {@code kind}, and blocks until the leader has the snapshot that it requests. */
    protected final void takeSnapshot(BatchFormat.Kind kind) {
        long minIndex = StatusEndpoint.fetchStatuses(cluster.getPorts()).stream()
                .mapToLong(ReplicaStatus::commitIndex)
                .max()
                .orElseThrow();
        startAppending(kind);
        EpochClock.waitUntil(
                "the leader has a snapshot after minIndex=" + minIndex,
                SNAPSHOT_TIMEOUT,
                POLL_INTERVAL,
                () -> StatusEndpoint.fetchStatuses(cluster.getPorts()).stream()
                        .anyMatch(status ->
                                status.role() == ReplicaStatus.Role.LEADER && status.checkpointIndex() > minIndex));
    }

    private void startAppending(BatchFormat.Kind kind) {
        executor.execute(() -> {
            try (BatchConnection connection = openConnection()) {
                ControlBatches.appendEntry(connection, kind);
            }
        });
    }
}
