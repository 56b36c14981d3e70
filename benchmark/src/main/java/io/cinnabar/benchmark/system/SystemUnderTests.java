package io.cinnabar.benchmark.system;

import io.cinnabar.localcluster.PeerNetwork;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A cluster that runs the inventory state machine. Replica ids start at 1. Thread-safe. */
public interface SystemUnderTests extends AutoCloseable {
    int getReplicaCount();

    /** Opens a session with about {@code connectionCount} connections, or as few as it needs, that retries requests. */
    Session openSession(int connectionCount);

    /** Opens a session whose requests go to one replica, once, and are answered from that replica's own state. */
    Session openReplicaSession(int replicaId);

    /** Opens a session that batches and retries as usual, but reaches only one replica. */
    default Session openRestrictedSession(int replicaId) {
        throw new UnsupportedOperationException("this system's clients cannot be restricted to replicaId=" + replicaId);
    }

    /** Returns false if only the leader answers, so that {@link #openReplicaSession} is unsupported. */
    boolean canFollowersAnswer();

    /** Returns true if a replica replays its whole backlog unless its disk is empty, from a checkpoint on request. */
    default boolean needsCheckpointBeforeKill() {
        return false;
    }

    /** Blocks until the background work that the preload caused is done, so that it does not count as the load's. */
    default void finishPreload() {}

    /** Blocks while the running replicas do what shortens the recovery of a replica that is about to be restarted. */
    default void prepareRestart(boolean isDiskEmpty) {}

    /**
     * Starts an action on one replica and returns its status, or fails promptly if the replica is down. The commit and
     * applied indexes may be in any unit that is the same on every replica.
     */
    CompletableFuture<ReplicaStatus> administer(int replicaId, AdminRequest request);

    /** Returns the process of each replica, or an empty list if the cluster was already running. */
    List<ReplicaProcess> getProcesses();

    /** Returns the proxies between the replicas, if this object started the cluster with them. */
    default Optional<PeerNetwork> getPeerNetwork() {
        return Optional.empty();
    }

    /** Stops the cluster if this object started it. */
    @Override
    void close();
}
