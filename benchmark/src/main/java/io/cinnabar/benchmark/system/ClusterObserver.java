package io.cinnabar.benchmark.system;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Blocking queries of the replicas' status. Thread-safe. */
public final class ClusterObserver {
    public static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);

    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final SystemUnderTests system;
    private final Runnable failureCheck;

    public ClusterObserver(SystemUnderTests system) {
        this(system, () -> {});
    }

    /** {@code failureCheck} runs at each poll of a wait, and aborts the wait by throwing. */
    public ClusterObserver(SystemUnderTests system, Runnable failureCheck) {
        this.system = system;
        this.failureCheck = failureCheck;
    }

    /** Returns the replica's status, or nothing if it does not answer within a second. */
    public Optional<ReplicaStatus> fetchStatus(int replicaId) {
        return send(replicaId, AdminRequest.GET_STATUS).join();
    }

    /** Returns the status of each replica that answers. */
    public List<ReplicaStatus> fetchStatuses() {
        List<CompletableFuture<Optional<ReplicaStatus>>> replies = IntStream.rangeClosed(1, system.getReplicaCount())
                .mapToObj(replicaId -> send(replicaId, AdminRequest.GET_STATUS))
                .toList();
        return replies.stream().flatMap(reply -> reply.join().stream()).toList();
    }

    public ReplicaStatus fetchLeaderStatus() {
        return waitForValue(
                "a leader is elected",
                LEADER_TIMEOUT,
                () -> fetchStatuses().stream()
                        .filter(status -> status.role() == ReplicaStatus.Role.LEADER)
                        .max(Comparator.comparingLong(ReplicaStatus::term)));
    }

    public void sendToLeader(AdminRequest request) {
        waitForValue(
                "the leader accepts " + request.action(),
                LEADER_TIMEOUT,
                () -> send(fetchLeaderStatus().replicaId(), request).join());
    }

    /** Waits until every replica has a checkpoint of the present or a later state, running {@code onPoll} meanwhile. */
    public void storeCheckpoint(Runnable onPoll) {
        long minIndex = fetchLeaderStatus().commitIndex();
        sendToLeader(AdminRequest.CHECKPOINT);
        waitUntil("every replica has stored a checkpoint", RECOVERY_TIMEOUT, () -> {
            onPoll.run();
            return fetchStatuses().stream()
                            .filter(status -> status.checkpointIndex() >= minIndex)
                            .count()
                    == system.getReplicaCount();
        });
    }

    /** A replica skips a checkpoint that is requested while another is running. */
    public void waitUntilCheckpointsEnd() {
        waitUntil(
                "no replica is storing a checkpoint",
                RECOVERY_TIMEOUT,
                () -> fetchStatuses().stream().noneMatch(ReplicaStatus::isCheckpointing));
    }

    public void waitUntilAllServe() {
        waitUntilAllServe(() -> {});
    }

    /** Runs {@code pollListener} before each poll. */
    public void waitUntilAllServe(Runnable pollListener) {
        waitUntil("every replica serves and votes", RECOVERY_TIMEOUT, () -> {
            pollListener.run();
            return fetchStatuses().stream()
                            .filter(status -> status.isFullMember())
                            .count()
                    == system.getReplicaCount();
        });
    }

    /** Polls {@code condition} slowly enough not to load the replicas, and fails at once if one of them crashes. */
    public void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        EpochClock.waitUntil(description, timeout, POLL_INTERVAL, () -> {
            requireNoCrash();
            failureCheck.run();
            return condition.getAsBoolean();
        });
    }

    /** Like {@link #waitUntil}, for a query that has a result. */
    public <T> T waitForValue(String description, Duration timeout, Supplier<Optional<T>> query) {
        List<T> values = new ArrayList<>();
        waitUntil(description, timeout, () -> query.get().map(values::add).isPresent());
        return values.getFirst();
    }

    /** Throws {@link IllegalStateException} if a replica process has ended by itself. */
    public void requireNoCrash() {
        for (ReplicaProcess process : system.getProcesses()) {
            process.getUnexpectedExitStatus().ifPresent(exitStatus -> {
                throw new IllegalStateException("a replica ended with exitStatus=%d; logFile=%s ends with:%n%s"
                        .formatted(exitStatus, process.getLogFile(), process.readLogTail()));
            });
        }
    }

    private CompletableFuture<Optional<ReplicaStatus>> send(int replicaId, AdminRequest request) {
        return system.administer(replicaId, request)
                .orTimeout(STATUS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .handle((status, _) -> Optional.ofNullable(status));
    }
}
