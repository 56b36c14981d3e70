package io.cinnabar.client;

import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.ReaderList;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous client of a cluster. It is thread-safe and never blocks. Requests that are in flight together may
 * execute in any order. A future fails only with {@link CinnabarException}, and completes on the client's I/O thread,
 * so dependent actions must not block.
 *
 * <p>A client has one I/O thread and one connection to each replica. For more than about a million requests a second,
 * use several clients.
 */
public final class CinnabarClient implements AutoCloseable {
    /** Leaves a margin for an error in the estimate of log time. */
    public static final Duration MAX_RETENTION =
            Duration.ofMillis(ResultCode.MAX_DEADLINE_MILLIS).minusMinutes(1);

    /**
     * Bounds the deadline of every call with a caller's id. It cannot be a setting: a result must outlive the deadline of a
     * repeat from any client, whatever its retention and request timeout.
     */
    private static final long MAX_REPEAT_DEADLINE_MILLIS = Duration.ofMinutes(1).toMillis();

    private final ClientDriver driver;
    private final RequestQueue queue;
    private final Duration requestTimeout;
    private final @Nullable ClientThreads ownedThreads;

    private CinnabarClient(ClientSettings settings, ClientThreads threads, @Nullable ClientThreads ownedThreads) {
        this.driver = new ClientDriver(settings, threads);
        this.queue = driver.getQueue();
        this.requestTimeout = settings.requestTimeout();
        this.ownedThreads = ownedThreads;
        driver.start();
    }

    /** Returns a client with an I/O thread of its own. It connects in the background; requests wait for that. */
    public static CinnabarClient connect(ClientSettings settings) {
        ClientThreads threads = ClientThreads.create(1);
        try {
            return new CinnabarClient(settings, threads, threads);
        } catch (RuntimeException failure) {
            threads.close();
            throw failure;
        }
    }

    /** Returns a client that runs on one of {@code threads}. */
    public static CinnabarClient connect(ClientSettings settings, ClientThreads threads) {
        return new CinnabarClient(settings, threads, null);
    }

    /** Executes a command at most once, or a linearizable read, on whichever replica answers. */
    public <R> CompletableFuture<R> submit(Operation<R> operation) {
        FutureCallback<R> future = new FutureCallback<>();
        submit(operation, future);
        return future;
    }

    /** As {@link #submit(Operation)}, but allocates nothing for the request. */
    public <R> void submit(Operation<R> operation, ResultCallback<R> callback) {
        queue.add(operation, null, requestTimeout.toMillis(), Batch.ANY_REPLICA, callback);
    }

    /**
     * Calls {@link #submit(Operation, UUID, Duration)} with a retention of one minute more than the request timeout, so a
     * call that timed out can be repeated.
     */
    public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
        Duration retention = requestTimeout.plusMinutes(1);
        return submit(operation, requestId, retention.compareTo(MAX_RETENTION) < 0 ? retention : MAX_RETENTION);
    }

    /**
     * Executes a command under the caller's id. For {@code retention} after this call, making the same call, from any
     * client, returns the first result or fails. Later it executes again only if it was rejected. The command must be equal, so a repeat of a
     * sale needs the same booking id; its retention may differ. It takes effect within the request timeout,
     * {@code retention} or one minute, whichever is shortest, or never.
     */
    public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId, Duration retention) {
        ClientSettings.requireInRange("retentionMillis", retention.toMillis(), MAX_RETENTION.toMillis());
        FutureCallback<R> future = new FutureCallback<>();
        long retentionMillis = retention.toMillis();
        // A repeat starts within the retention. The deadline of one from commit 8a3e90a is its whole retention.
        long relativeDeadline = Deadlines.pack(
                Math.min(Math.min(requestTimeout.toMillis(), retentionMillis), MAX_REPEAT_DEADLINE_MILLIS),
                retentionMillis + Math.max(retentionMillis, MAX_REPEAT_DEADLINE_MILLIS));
        queue.add(operation, requestId, relativeDeadline, Batch.ANY_REPLICA, future);
        return future;
    }

    /**
     * Executes 1 to 256 reads at one log position. They must fit in one frame. If their results exceed 4 MiB, the call may
     * time out.
     */
    public <R> CompletableFuture<List<R>> submitTogether(List<? extends Operation<R>> reads) {
        ListCallback<R> callback = new ListCallback<>(reads.size());
        queue.addIndivisibleReads(reads, callback);
        return callback.future;
    }

    /** Makes a single attempt on one replica, reconnecting to it at once if necessary. */
    public <R> CompletableFuture<R> submitTo(int replicaId, Operation<R> operation) {
        requireReplicaId(replicaId);
        FutureCallback<R> future = new FutureCallback<>();
        queue.add(operation, null, requestTimeout.toMillis(), replicaId, future);
        return future;
    }

    /** Executes {@code read} on any voter, and returns the id of the one that answered it. */
    public <R> CompletableFuture<Integer> findAnsweringReplica(Operation<R> read) {
        FutureCallback<R> callback = new VoterCallback<>();
        // Added before the submission, so that it runs on the I/O thread, while the result is delivered.
        CompletableFuture<Integer> replicaId = callback.thenApply(result -> driver.getAnsweringReplicaId());
        submit(read, callback);
        return replicaId;
    }

    /** Sends an admin request to one replica, which answers even while it does not serve. */
    public CompletableFuture<ReplicaStatus> administer(int replicaId, AdminRequest request) {
        requireReplicaId(replicaId);
        FutureCallback<ReplicaStatus> future = new FutureCallback<>();
        queue.addAdminRequest(request, replicaId, future);
        return future;
    }

    /** Returns the HOST:PORT of every replica, once any replica has answered, in the order of their ids. */
    public CompletableFuture<List<String>> getMembers() {
        return getMembersById().thenApply(members -> List.copyOf(members.values()));
    }

    /** Is {@link #getMembers} by replica id. After a change of membership the ids need not be consecutive. */
    public CompletableFuture<SortedMap<Integer, String>> getMembersById() {
        FutureCallback<SortedMap<Integer, String>> future = new FutureCallback<>();
        queue.addMembersRequest(future);
        return future;
    }

    /** Returns the readers, once any replica has answered. Their ids work in {@link #submitTo} and {@link #administer}. */
    public CompletableFuture<ReaderList> getReaders() {
        FutureCallback<ReaderList> future = new FutureCallback<>();
        queue.addReadersRequest(future);
        return future;
    }

    /** Closes the connections, and fails the requests in flight with {@link CinnabarException.Reason#CLOSED}. */
    @Override
    public void close() {
        driver.close();
        if (ownedThreads != null) {
            ownedThreads.close();
        }
    }

    private static void requireReplicaId(int replicaId) {
        if (!ReaderIds.isReader(replicaId)) {
            ClientSettings.requireInRange("replicaId", replicaId, ReaderIds.MAX_VOTER_ID);
        }
    }
}
