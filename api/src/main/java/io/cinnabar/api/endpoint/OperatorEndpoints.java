package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.api.http.Request;
import io.cinnabar.api.http.Response;
import io.cinnabar.api.http.Route;
import io.cinnabar.api.metrics.ReplicaMetrics;
import io.cinnabar.api.metrics.ReplicaMonitor;
import io.cinnabar.api.metrics.SharedCall;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.replica.status.ReplicaDiagnostics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Health, metrics, status and the actions on a replica. None needs a quorum. */
final class OperatorEndpoints {
    private static final long CORE_TIMEOUT_SECONDS = 5;

    record HealthBody(String status, @Nullable SalesState sales) {}

    record EmptyBody() {}

    record TransferBody(@Nullable Integer replicaId) {}

    private final ReplicaMonitor monitor;
    private final ReplicaMetrics metrics;
    private final Supplier<MemberList> members;

    OperatorEndpoints(ReplicaMonitor monitor, ReplicaMetrics metrics, Supplier<MemberList> members) {
        this.monitor = monitor;
        this.metrics = metrics;
        this.members = members;
    }

    List<Route> listRoutes() {
        return List.of(
                createReportRoute(
                        "/livez",
                        null,
                        () -> readStatus().thenApply(_ -> Response.createJson(new HealthBody("ok", null)))),
                createReportRoute("/readyz", null, this::probeReadiness),
                createReportRoute("/readyz/sales", null, () -> readStatus().thenApply(OperatorEndpoints::checkSales)),
                createReportRoute(
                        "/metrics", Role.READ, () -> monitor.readDiagnostics().thenApply(this::formatMetrics)),
                createReportRoute(
                        "/v1/status", Role.READ, () -> readStatus().thenApply(status -> formatStatus(200, status))),
                new Route(
                        "POST",
                        "/v1/admin/checkpoint",
                        Role.ADMIN,
                        request -> startAction(request, AdminRequest.CHECKPOINT)),
                new Route(
                        "POST",
                        "/v1/admin/digest",
                        Role.ADMIN,
                        request -> startAction(request, AdminRequest.COMPUTE_DIGEST)),
                new Route("POST", "/v1/admin/transfer-leadership", Role.ADMIN, this::transferLeadership));
    }

    /** Concurrent requests share one result of {@code report}, which is rendered on the monitor's report thread. */
    private Route createReportRoute(String path, @Nullable Role role, Supplier<CompletableFuture<Response>> report) {
        SharedCall<Response> sharedReport = monitor.shareCall(() -> limitDuration(report.get()));
        return new Route("GET", path, role, request -> awaitCore(request, sharedReport.requestResult()));
    }

    private CompletableFuture<Response> probeReadiness() {
        return readStatus()
                .thenCompose(status -> status.health().sales() == SalesState.DISK_FULL
                        ? monitor.collectReports()
                                .thenApply(reports -> checkReadiness(
                                        status, monitor.evaluateCluster(reports).sales()))
                        : CompletableFuture.completedFuture(
                                checkReadiness(status, status.health().sales())));
    }

    /**
     * A replica that refuses only sales stays ready unless another one does better. Otherwise a load balancer would
     * remove them all, and with them the reads and the commands that free memory.
     */
    static Response checkReadiness(ReplicaStatus status, SalesState clusterSales) {
        SalesState sales = status.health().sales();
        if (status.health().isDiskStalled()) {
            throw new ProblemException(ProblemType.DISK_STALLED);
        } else if (!sales.isOperational() || clusterSales.compareTo(sales) < 0) {
            throw new ProblemException(ProblemType.from(sales));
        } else if (!status.isReady()) {
            throw new ProblemException(status.leaderId() == 0 ? ProblemType.NO_LEADER : ProblemType.RECOVERING);
        }
        return Response.createJson(new HealthBody("ok", sales));
    }

    private static Response checkSales(ReplicaStatus status) {
        requireVoter(status);
        SalesState sales = status.health().sales();
        if (sales != SalesState.RUNNING) {
            throw new ProblemException(ProblemType.from(sales));
        }
        return Response.createJson(new HealthBody("ok", sales));
    }

    private Response formatMetrics(ReplicaDiagnostics diagnostics) {
        return new Response(200, ReplicaMetrics.CONTENT_TYPE, metrics.formatMetrics(diagnostics), Map.of());
    }

    private CompletableFuture<Response> startAction(Request request, AdminRequest action) {
        request.parseBody(EmptyBody.class);
        return administer(request, action);
    }

    private CompletableFuture<Response> transferLeadership(Request request) {
        int targetId =
                Objects.requireNonNullElse(request.parseBody(TransferBody.class).replicaId(), 0);
        Set<Integer> replicaIds = members.get().addressesById().keySet();
        if (targetId != 0 && !replicaIds.contains(targetId)) {
            throw new IllegalArgumentException(
                    "replica_id=%d is neither 0 nor among %s".formatted(targetId, replicaIds));
        }
        return administer(request, new AdminRequest(AdminRequest.Action.TRANSFER_LEADERSHIP, targetId));
    }

    private CompletableFuture<Response> administer(Request request, AdminRequest action) {
        return awaitCore(request, submitAction(action).thenApply(status -> formatStatus(202, requireVoter(status))));
    }

    private static ReplicaStatus requireVoter(ReplicaStatus status) {
        if (status.role() == ReplicaStatus.Role.READER) {
            throw new ProblemException(ProblemType.READ_ONLY);
        }
        return status;
    }

    private static Response formatStatus(int httpStatus, ReplicaStatus status) {
        return Response.createJson(httpStatus, StatusBody.from(status));
    }

    private CompletableFuture<ReplicaStatus> readStatus() {
        return submitAction(AdminRequest.GET_STATUS);
    }

    private CompletableFuture<ReplicaStatus> submitAction(AdminRequest action) {
        CompletableFuture<ReplicaStatus> status = new CompletableFuture<>();
        monitor.getHandler().administer(action, status::complete);
        return status;
    }

    /** Returns a future that completes on the request's event loop, also if the core thread does not answer. */
    private static CompletableFuture<Response> awaitCore(Request request, CompletableFuture<Response> response) {
        return request.completeOnEventLoop(limitDuration(response));
    }

    private static CompletableFuture<Response> limitDuration(CompletableFuture<Response> response) {
        return response.orTimeout(CORE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure instanceof TimeoutException
                                ? new ProblemException(ProblemType.UNRESPONSIVE)
                                : failure));
    }
}
