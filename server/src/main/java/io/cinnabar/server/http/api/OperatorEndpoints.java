package io.cinnabar.server.http.api;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.server.http.ProblemException;
import io.cinnabar.server.http.ProblemType;
import io.cinnabar.server.http.Request;
import io.cinnabar.server.http.Response;
import io.cinnabar.server.http.Route;
import io.cinnabar.server.metrics.ReplicaMetrics;
import io.cinnabar.server.metrics.ReplicaMonitor;
import io.cinnabar.server.replica.ReplicaDiagnostics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Health, metrics, status and the actions on a replica. None needs a quorum. */
final class OperatorEndpoints {
    private static final long CORE_TIMEOUT_SECONDS = 5;

    record HealthBody(String status, @Nullable SalesState sales) {}

    private record Readiness(ReplicaStatus status, SalesState clusterSales) {}

    record EmptyBody() {}

    record TransferBody(@Nullable Integer replicaId) {}

    private final ReplicaMonitor monitor;
    private final ReplicaMetrics metrics;
    private final int replicaCount;

    OperatorEndpoints(ReplicaMonitor monitor, ReplicaMetrics metrics, int replicaCount) {
        this.monitor = monitor;
        this.metrics = metrics;
        this.replicaCount = replicaCount;
    }

    List<Route> listRoutes() {
        return List.of(
                new Route("GET", "/livez", null, this::checkLiveness),
                new Route("GET", "/readyz", null, this::probeReadiness),
                new Route(
                        "GET",
                        "/readyz/sales",
                        null,
                        request -> awaitCore(
                                request, submitAction(AdminRequest.GET_STATUS), OperatorEndpoints::checkSales)),
                new Route(
                        "GET",
                        "/metrics",
                        Role.READ,
                        request -> awaitCore(request, monitor.readDiagnostics(), this::formatMetrics)),
                new Route("GET", "/v1/status", Role.READ, request -> administer(request, AdminRequest.GET_STATUS, 200)),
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

    private CompletableFuture<Response> checkLiveness(Request request) {
        return awaitCore(
                request,
                submitAction(AdminRequest.GET_STATUS),
                status -> Response.createJson(new HealthBody("ok", null)));
    }

    private CompletableFuture<Response> probeReadiness(Request request) {
        CompletableFuture<Readiness> readiness = submitAction(AdminRequest.GET_STATUS)
                .thenCompose(status -> status.health().sales() == SalesState.DISK_FULL
                        ? monitor.collectReports()
                                .thenApply(reports -> new Readiness(
                                        status, monitor.evaluateCluster(reports).sales()))
                        : CompletableFuture.completedFuture(
                                new Readiness(status, status.health().sales())));
        return awaitCore(request, readiness, answer -> checkReadiness(answer.status(), answer.clusterSales()));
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
        return administer(request, action, 202);
    }

    private CompletableFuture<Response> transferLeadership(Request request) {
        int targetId =
                Objects.requireNonNullElse(request.parseBody(TransferBody.class).replicaId(), 0);
        if (targetId < 0 || targetId > replicaCount) {
            throw new IllegalArgumentException("replica_id=%d is outside 0..%d".formatted(targetId, replicaCount));
        }
        return administer(request, new AdminRequest(AdminRequest.Action.TRANSFER_LEADERSHIP, targetId), 202);
    }

    private CompletableFuture<Response> administer(Request request, AdminRequest action, int httpStatus) {
        return awaitCore(
                request, submitAction(action), status -> Response.createJson(httpStatus, StatusBody.from(status)));
    }

    private CompletableFuture<ReplicaStatus> submitAction(AdminRequest action) {
        CompletableFuture<ReplicaStatus> status = new CompletableFuture<>();
        monitor.getHandler().administer(action, status::complete);
        return status;
    }

    /** Formats the core thread's answer on the request's event loop, which keeps that work off the core thread. */
    private static <T> CompletableFuture<Response> awaitCore(
            Request request, CompletableFuture<T> answer, Function<T, Response> formatter) {
        return answer.orTimeout(CORE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .handleAsync(
                        (value, timeout) -> {
                            if (timeout != null) {
                                throw new ProblemException(ProblemType.UNRESPONSIVE);
                            }
                            return formatter.apply(value);
                        },
                        request.eventLoop());
    }
}
