package io.cinnabar.verification.faults.workload;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.history.StatusChecker;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Polls the status of every replica and requests digests, in the background, for a {@link StatusChecker}. Thread-safe. */
public final class ClusterMonitor implements AutoCloseable {
    private static final int POLL_INTERVAL_MILLIS = 100;
    private static final int POLLS_PER_DIGEST = 20;

    private final CinnabarClient client;
    private final StatusChecker checker;
    private volatile List<Integer> replicaIds;
    private volatile boolean isClosed;

    public ClusterMonitor(ClientSettings settings, List<Integer> replicaIds, Findings findings) {
        this.replicaIds = List.copyOf(replicaIds);
        client = CinnabarClient.connect(
                settings.toBuilder().requestTimeout(Duration.ofSeconds(1)).build());
        checker = new StatusChecker(findings);
        Thread.ofPlatform().daemon().name("cluster-monitor").start(this::pollStatuses);
    }

    /** Returns the status, unless the replica does not answer. */
    public Optional<ReplicaStatus> fetchStatus(int replicaId) {
        return sendRequest(replicaId, AdminRequest.GET_STATUS).join();
    }

    public ReplicaStatus waitForStatus(int replicaId, String expectedState, Predicate<ReplicaStatus> condition) {
        return Polling.waitForValue(
                "replica " + replicaId + " " + expectedState,
                () -> fetchStatus(replicaId).filter(condition));
    }

    public ReplicaStatus waitForLeader() {
        return Polling.waitForValue(
                "a replica leads",
                () -> listReplicaIds().stream()
                        .flatMap(replicaId -> fetchStatus(replicaId).stream())
                        .filter(status -> status.role() == ReplicaStatus.Role.LEADER)
                        .max(Comparator.comparingLong(ReplicaStatus::term)));
    }

    public void waitUntilAllServeAndVote() {
        listReplicaIds()
                .forEach(replicaId -> waitForStatus(replicaId, "serves and votes", status -> status.isFullMember()));
    }

    /** Returns once every replica has reported a digest for the same new index. */
    public void compareDigests() {
        long commitIndex = waitForLeader().commitIndex();
        Polling.waitUntil(
                "all replicas have a digest above index " + commitIndex,
                () -> checker.hasCommonDigest(commitIndex, replicaIds.size()));
    }

    /** Completes with the status, or empty if the request failed. */
    public CompletableFuture<Optional<ReplicaStatus>> sendRequest(int replicaId, AdminRequest request) {
        return client.administer(replicaId, request).handle((status, _) -> {
            if (status != null) {
                checker.checkStatus(status);
            }
            return Optional.ofNullable(status);
        });
    }

    public List<Integer> listReplicaIds() {
        return replicaIds;
    }

    /** Follows a change of membership. */
    public void setReplicaIds(List<Integer> newIds) {
        replicaIds = List.copyOf(newIds);
    }

    @Override
    public void close() {
        isClosed = true;
        client.close();
    }

    private void pollStatuses() {
        for (int pollCount = 0; !isClosed; pollCount++) {
            listReplicaIds().forEach(replicaId -> sendRequest(replicaId, AdminRequest.GET_STATUS));
            if (pollCount % POLLS_PER_DIGEST == 0) {
                List<Integer> polledIds = replicaIds;
                sendRequest(
                        polledIds.get(pollCount / POLLS_PER_DIGEST % polledIds.size()), AdminRequest.COMPUTE_DIGEST);
            }
            Polling.sleepMillis(POLL_INTERVAL_MILLIS);
        }
    }
}
