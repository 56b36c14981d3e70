package io.cinnabar.api.metrics;

import io.cinnabar.cluster.CurrentMembership;
import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.admin.ClusterHealth;
import io.cinnabar.replica.MonitoredReplica;
import io.cinnabar.replica.status.LatencyHistogram;
import io.cinnabar.replica.status.ReaderView;
import io.cinnabar.replica.status.ReplicaDiagnostics;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Measures one replica, and exchanges pings and reports with its peers over the control connections. It loads no
 * library, so it exists from the start, and a peer's dashboard shows a recovery before this HTTP port opens. Thread-safe.
 */
public final class ReplicaMonitor {

    /** Follows {@link PeerMessageType#MONITORING}, before the requester's time. Constants may only be appended. */
    private enum MessageType {
        PING,
        PONG,
        REPORT_REQUEST,
        REPORT
    }

    private final MonitoredReplica replica;
    private final PeerTransport transport;
    private final int replicaId;
    private final CurrentMembership membership;
    private final MeteredRequestHandler handler;
    private final Map<Integer, LatencyHistogram> roundTripsByPeerId = new ConcurrentHashMap<>();
    private final ReportCollector collector;
    private final SharedCall<ReplicaDiagnostics> diagnosticsCall;
    private final SharedCall<Map<Integer, ReplicaReport>> reportsCall;

    /** Its one thread ends when idle. Only {@link SharedCall}s use it, and each queues at most one task. */
    private final Executor reportExecutor = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("reports").daemon().factory());

    public ReplicaMonitor(MonitoredReplica replica, PeerTransport transport, CurrentMembership membership) {
        this.replica = replica;
        this.transport = transport;
        this.replicaId = membership.getReplicaId();
        this.membership = membership;
        this.handler = new MeteredRequestHandler(replica, reportExecutor);
        this.diagnosticsCall = shareCall(() -> {
            CompletableFuture<ReplicaDiagnostics> diagnostics = new CompletableFuture<>();
            replica.readDiagnostics(diagnostics::complete);
            return diagnostics;
        });
        this.collector = new ReportCollector(() -> membership.getMembers().size(), this::requestReports);
        this.reportsCall = shareCall(() -> collector.collectReports(System.nanoTime()));
    }

    /** Returns the handler that front ends must use for their requests to be measured. */
    public MeteredRequestHandler getHandler() {
        return handler;
    }

    public List<ReaderView> listReaderViews() {
        return replica.listReaderViews();
    }

    /** Concurrent callers share one task of the core thread. */
    public CompletableFuture<ReplicaDiagnostics> readDiagnostics() {
        return diagnosticsCall.requestResult();
    }

    /**
     * Returns a shared call that starts on the report thread, which carries no commands. The futures of this class and
     * the handler's admin requests complete on that thread too.
     */
    public <T> SharedCall<T> shareCall(Supplier<CompletableFuture<T>> call) {
        return new SharedCall<>(call, reportExecutor);
    }

    /** Returns, by replica id, the reports of the replicas that answer. */
    public CompletableFuture<Map<Integer, ReplicaReport>> collectReports() {
        return reportsCall.requestResult();
    }

    /** Returns the verdict that follows from the result of {@link #collectReports}. */
    public ClusterHealth evaluateCluster(Map<Integer, ReplicaReport> reports) {
        return ClusterHealth.evaluate(
                reports.values().stream().map(ReplicaReport::status).toList(),
                membership.getMembers().size(),
                Instant.now());
    }

    public Membership getMembership() {
        return membership.get();
    }

    /** Takes one sample of the round-trip time to each peer. */
    public void pingPeers() {
        roundTripsByPeerId.keySet().removeIf(peerId -> !membership.getMembers().contains(peerId));
        broadcast(MessageType.PING, System.nanoTime());
    }

    public void receiveMessage(int peerId, ByteReader message) {
        MessageType type = message.readEnum(MessageType.values());
        long startNanos = message.readLong();
        switch (type) {
            case PING ->
                transport.sendControl(
                        peerId, beginMessage(MessageType.PONG, startNanos).finish());
            case PONG ->
                roundTripsByPeerId
                        .computeIfAbsent(peerId, unused -> new LatencyHistogram())
                        .recordDuration(System.nanoTime() - startNanos, 1);
            case REPORT_REQUEST ->
                replica.readDiagnostics(diagnostics -> transport.sendControl(
                        peerId,
                        createReport(diagnostics)
                                .encode(beginMessage(MessageType.REPORT, startNanos))
                                .finish()));
            case REPORT -> collector.addReport(peerId, startNanos, ReplicaReport.decode(message));
        }
    }

    Map<Integer, LatencyHistogram> getRoundTripsByPeerId() {
        return roundTripsByPeerId;
    }

    private void requestReports(long startNanos) {
        replica.readDiagnostics(diagnostics -> collector.addReport(replicaId, startNanos, createReport(diagnostics)));
        broadcast(MessageType.REPORT_REQUEST, startNanos);
    }

    private ReplicaReport createReport(ReplicaDiagnostics diagnostics) {
        return new ReplicaReport(
                diagnostics.status(),
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
                listCounts(handler.getCommandMeters().durations()),
                listCounts(handler.getReadMeters().durations()),
                diagnostics.segmentMap());
    }

    private void broadcast(MessageType type, long startNanos) {
        transport.broadcastControl(membership, beginMessage(type, startNanos).finish());
    }

    private static ByteWriter beginMessage(MessageType type, long startNanos) {
        return new ByteWriter()
                .writeEnum(PeerMessageType.MONITORING)
                .writeEnum(type)
                .writeLong(startNanos);
    }

    private static List<Long> listCounts(LatencyHistogram histogram) {
        return IntStream.rangeClosed(0, LatencyHistogram.BOUND_COUNT)
                .mapToObj(histogram::getCount)
                .toList();
    }
}
