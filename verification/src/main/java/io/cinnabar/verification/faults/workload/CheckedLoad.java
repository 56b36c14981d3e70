package io.cinnabar.verification.faults.workload;

import io.cinnabar.client.ClientSettings;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.verification.faults.history.Findings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Load on a cluster whose every reply is checked. It runs from construction until {@link #stopAndAudit}. */
public final class CheckedLoad implements AutoCloseable {
    private static final int MAX_REQUESTS_PER_SECOND_PER_CLIENT = 20_000;
    private static final int LIFECYCLES_PER_CLIENT = 16;
    private static final Executor NEW_THREAD =
            task -> Thread.ofPlatform().daemon().name("checked-load").start(task);

    private final ClusterMonitor monitor;
    private final List<Session> sessions = new ArrayList<>();
    private final List<LoadDriver> drivers = new ArrayList<>();
    private final List<CompletableFuture<Void>> runs = new ArrayList<>();
    private final int requestsPerSecond;
    private final BulkSales bulkSales;
    private final FeedConsumer feedConsumer;
    private volatile boolean isStopped;

    public CheckedLoad(
            ClientSettings settings, ClusterMonitor monitor, int requestsPerSecond, long seed, Findings findings) {
        this.monitor = monitor;
        this.requestsPerSecond = requestsPerSecond;
        SplittableRandom random = new SplittableRandom(seed);
        int clientCount = Math.ceilDiv(requestsPerSecond, MAX_REQUESTS_PER_SECOND_PER_CLIENT);
        for (int index = 0; index < clientCount; index++) {
            sessions.add(new Session(settings, monitor::listReplicaIds, random.split(), findings));
        }
        try {
            sessions.forEach(session -> drivers.add(new LoadDriver(session, requestsPerSecond / clientCount)));
            feedConsumer = new FeedConsumer(settings, findings);
        } catch (RuntimeException e) {
            sessions.forEach(Session::close);
            throw e;
        }
        runs.add(CompletableFuture.runAsync(() -> feedConsumer.followFeed(() -> isStopped), NEW_THREAD));
        bulkSales = new BulkSales(sessions.getFirst());
        for (Session session : sessions) {
            for (int index = 0; index < LIFECYCLES_PER_CLIENT; index++) {
                BookingLifecycle lifecycle = new BookingLifecycle(session);
                runs.add(CompletableFuture.runAsync(() -> lifecycle.runCycles(() -> isStopped), NEW_THREAD));
            }
        }
        drivers.forEach(driver -> runs.add(CompletableFuture.runAsync(() -> runDriver(driver), NEW_THREAD)));
    }

    public BulkSales getBulkSales() {
        return bulkSales;
    }

    public int getRequestsPerSecond() {
        return requestsPerSecond;
    }

    /** Returns whether a command that was first sent after {@code startNanos} has a result. */
    public boolean hasAcknowledgementSince(long startNanos) {
        return sessions.stream().anyMatch(session -> session.hasAcknowledgementSince(startNanos));
    }

    public void waitForAcknowledgement() {
        long startNanos = System.nanoTime();
        Polling.waitUntil("a new command is acknowledged", () -> hasAcknowledgementSince(startNanos));
    }

    /** Stops the load, and checks the final state of every replica. No fault may be in force. */
    public void stopAndAudit() {
        monitor.waitUntilAllServeAndVote();
        waitForAcknowledgement();
        isStopped = true;
        joinAll(runs);
        // A sale with an unknown outcome may be applied until its deadline.
        ReplicaStatus leader = monitor.waitForLeader();
        long deadline = leader.logTime() + 2 * Session.REQUEST_TIMEOUT.toMillis();
        monitor.waitForStatus(leader.replicaId(), "passes log time " + deadline, status -> status.logTime() > deadline);
        for (int replicaId : Stream.concat(monitor.listReplicaIds().stream(), sessions.getFirst().readerIds.stream())
                .toList()) {
            for (LoadDriver driver : drivers) {
                joinAll(driver.streamAudits(replicaId)
                        .map(audit -> CompletableFuture.runAsync(audit, Thread::startVirtualThread))
                        .toList());
            }
        }
        feedConsumer.auditFeed();
        monitor.compareDigests();
    }

    /** Abandons the requests in flight. */
    @Override
    public void close() {
        isStopped = true;
        feedConsumer.close();
        sessions.forEach(Session::close);
    }

    private void runDriver(LoadDriver driver) {
        try {
            driver.runLoad(() -> isStopped);
        } catch (InterruptedException e) {
            throw new IllegalStateException("interrupted while sending load", e);
        }
    }

    private static void joinAll(List<CompletableFuture<Void>> tasks) {
        try {
            tasks.forEach(CompletableFuture::join);
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
