package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.api.http.Response;
import io.cinnabar.api.http.Route;
import io.cinnabar.api.metrics.ReplicaMonitor;
import io.cinnabar.api.metrics.ReplicaReport;
import io.cinnabar.api.metrics.SharedCall;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.engine.HotSegment;
import io.cinnabar.protocol.admin.ClusterHealth;
import io.cinnabar.protocol.admin.MembershipStatus;
import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureLookup;
import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.replica.status.LatencyHistogram;
import io.cinnabar.replica.status.ReaderState;
import io.cinnabar.replica.status.ReaderView;
import io.cinnabar.replica.status.ReplicaDiagnostics;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The whole cluster as one replica sees it: the dashboard's data. Counts are totals, from which it derives rates. */
final class ClusterEndpoint {
    private static final int MAX_CACHED_NAME_COUNT = 4096;
    private static final List<Double> LATENCY_BOUNDS = IntStream.range(0, LatencyHistogram.BOUND_COUNT)
            .mapToObj(LatencyHistogram::getUpperBoundSeconds)
            .toList();

    /** {@link ClusterHealth} defines the components from {@code sales} to {@code failureTolerance}. */
    record ClusterBody(
            UUID clusterId,
            int replicaId,
            SalesState sales,
            String summary,
            List<String> warnings,
            int votingCount,
            int completeCount,
            int failureTolerance,
            MembershipBody membership,
            List<Member> replicas,
            List<Reader> readers,
            List<HotTrain> hotTrains,
            List<Double> latencyBoundsSeconds) {}

    /** The nullable components are absent if the replica did not answer. */
    record Member(
            int replicaId,
            String address,
            @Nullable StatusBody status,
            @Nullable Long countsMillis,
            @Nullable List<Long> commandCounts,
            @Nullable List<Long> readCounts,
            byte @Nullable [] segmentMap) {}

    /** The nullable components after {@code site} are absent while the reader is silent. */
    record Reader(
            String name,
            String address,
            @Nullable String site,
            boolean serving,
            @Nullable Boolean complete,
            @Nullable Long appliedIndex,
            @Nullable String publisher,
            @Nullable Long readCount) {
        static Reader from(ReaderView view) {
            ReaderList.Reader reader = view.reader();
            String name = ReaderIds.formatName(reader.id());
            String site = reader.site().isEmpty() ? null : reader.site();
            ReaderState state = view.state();
            return state == null
                    ? new Reader(name, reader.address(), site, false, null, null, null, null)
                    : new Reader(
                            name,
                            reader.address(),
                            site,
                            state.isServing(),
                            state.isComplete(),
                            state.appliedIndex(),
                            state.publisherId() == 0 ? null : ReaderIds.formatName(state.publisherId()),
                            state.readCount());
        }
    }

    record MembershipBody(MembershipStatus.Phase phase, List<Integer> voters, List<Integer> targetVoters) {
        static MembershipBody from(MembershipStatus status) {
            return new MembershipBody(status.phase(), status.voterIds(), status.listTargetIds());
        }
    }

    record HotTrain(String train, LocalDate date, double share) {}

    private record Report(Response response, Queue<Long> unnamedKeys, long position) {}

    private final ClusterConfiguration cluster;
    private final int replicaId;
    private final Supplier<MemberList> members;
    private final ReplicaMonitor monitor;
    private final OperationSubmitter submitter;
    private final Map<Long, DepartureId> departuresBySegmentKey = new ConcurrentHashMap<>();

    /** A segment that had no departure is read again only after a command, so the page adds no reads to an idle cluster. */
    private final Map<Long, Long> positionsByEmptySegmentKey = new ConcurrentHashMap<>();

    ClusterEndpoint(
            ClusterConfiguration cluster,
            int replicaId,
            Supplier<MemberList> members,
            ReplicaMonitor monitor,
            OperationSubmitter submitter) {
        this.cluster = cluster;
        this.replicaId = replicaId;
        this.members = members;
        this.monitor = monitor;
        this.submitter = submitter;
    }

    Route createRoute() {
        if (ReaderIds.isReader(replicaId)) {
            return new Route(
                    "GET",
                    "/v1/cluster",
                    Role.READ,
                    _ -> CompletableFuture.failedFuture(new ProblemException(ProblemType.READ_ONLY)));
        }
        SharedCall<Report> sharedReport = monitor.shareCall(this::renderReport);
        return new Route(
                "GET",
                "/v1/cluster",
                Role.READ,
                request -> request.completeOnEventLoop(sharedReport.requestResult())
                        .thenApply(this::finishRequest));
    }

    /** Runs on the monitor's report thread. */
    private CompletableFuture<Report> renderReport() {
        CompletableFuture<ReplicaDiagnostics> diagnostics = monitor.readDiagnostics();
        return monitor.collectReports().thenApply(reports -> {
            List<HotSegment> hotSegments =
                    diagnostics.isDone() ? diagnostics.join().hotSegments() : List.of();
            Queue<Long> unnamedKeys = new ConcurrentLinkedQueue<>();
            List<HotTrain> hotTrains = listHotTrains(hotSegments, unnamedKeys);
            long position = reports.values().stream()
                    .mapToLong(report -> report.status().position())
                    .max()
                    .orElse(0);
            unnamedKeys.removeIf(key -> positionsByEmptySegmentKey.getOrDefault(key, -1L) == position);
            return new Report(Response.createJson(describeCluster(reports, hotTrains)), unnamedKeys, position);
        });
    }

    /** Runs on an event loop, as {@link #submitter} requires. The first request of a report reads the missing names. */
    private Response finishRequest(Report report) {
        while (monitor.getHandler().isServing()) {
            Long key = report.unnamedKeys().poll();
            if (key == null) {
                break;
            }
            submitter
                    .submit(new DepartureLookup(key), null)
                    .thenAccept(found -> found.ifPresentOrElse(
                            id -> departuresBySegmentKey.put(key, id),
                            () -> positionsByEmptySegmentKey.put(key, report.position())));
        }
        return report.response();
    }

    private ClusterBody describeCluster(Map<Integer, ReplicaReport> reports, List<HotTrain> hotTrains) {
        ClusterHealth health = monitor.evaluateCluster(reports);
        return new ClusterBody(
                cluster.clusterId(),
                replicaId,
                health.sales(),
                health.summary(),
                health.warnings(),
                health.votingCount(),
                health.completeCount(),
                health.failureTolerance(),
                MembershipBody.from(monitor.getMembership().toStatus()),
                members.get().addressesById().entrySet().stream()
                        .map(member -> describeMember(member.getKey(), member.getValue(), reports.get(member.getKey())))
                        .toList(),
                monitor.listReaderViews().stream().map(Reader::from).toList(),
                hotTrains,
                LATENCY_BOUNDS);
    }

    private static Member describeMember(int memberId, String address, @Nullable ReplicaReport report) {

        return report == null
                ? new Member(memberId, address, null, null, null, null, null)
                : new Member(
                        memberId,
                        address,
                        StatusBody.from(report.status()),
                        report.countsMillis(),
                        report.commandCounts(),
                        report.readCounts(),
                        report.segmentMap());
    }

    /** A segment is omitted until its name has been read, so that the response never waits for a quorum. */
    private List<HotTrain> listHotTrains(List<HotSegment> hotSegments, Queue<Long> unnamedKeys) {
        if (departuresBySegmentKey.size() + positionsByEmptySegmentKey.size() > MAX_CACHED_NAME_COUNT) {
            positionsByEmptySegmentKey.clear();
            departuresBySegmentKey.clear();
        }
        List<HotTrain> hotTrains = new ArrayList<>();
        for (HotSegment segment : hotSegments) {
            DepartureId departure = departuresBySegmentKey.get(segment.key());
            if (departure != null) {
                hotTrains.add(new HotTrain(departure.getTrain(), departure.getServiceDate(), segment.share()));
            } else {
                unnamedKeys.add(segment.key());
            }
        }
        return hotTrains;
    }
}
