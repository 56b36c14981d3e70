package io.cinnabar.api.endpoint;

import io.cinnabar.api.connection.RequestValidator;
import io.cinnabar.api.http.Caller;
import io.cinnabar.api.http.HttpServer;
import io.cinnabar.api.http.HttpSettings;
import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.api.http.Route;
import io.cinnabar.api.metrics.ReplicaMetrics;
import io.cinnabar.api.metrics.ReplicaMonitor;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.named.DefinitionReadScheduler;
import io.cinnabar.client.named.DepartureLister;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.feed.ChangeFeed;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.replica.request.RequestHandler;
import io.cinnabar.transport.security.ServerSecurity;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything on a replica's HTTP port: the inventory's API, health, metrics and the dashboard. */
public final class HttpApi implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpApi.class);
    private static final Duration PING_INTERVAL = Duration.ofSeconds(1);
    private static final Duration PUBLICATION_INTERVAL = Duration.ofMillis(250);

    private final HttpServer server;
    private final List<Route> routes = new ArrayList<>();

    /** Listens on the HTTP port. A reader has no {@code feed}. */
    public HttpApi(
            ClusterConfiguration cluster,
            int replicaId,
            ReplicaAddress listenAddress,
            Supplier<MemberList> members,
            ServerSecurity security,
            ReplicaMonitor monitor,
            LongSupplier droppedLogEventCount,
            @Nullable ChangeFeed feed,
            HttpSettings settings)
            throws IOException {
        server = new HttpServer(listenAddress, security, settings);
        try {
            Supplier<BatchingSubmitter> submitters = createLoopSubmitters(monitor.getHandler(), server);
            OperationSubmitter submitter = createSubmitter(submitters, "", () -> true);
            // Two caches, so that reads neither evict the definitions of commands nor use up their memory.
            long cacheBytes = Runtime.getRuntime().maxMemory() / 16;
            DefinitionReadScheduler scheduler = createScheduler();
            NamedInventory inventory =
                    new NamedInventory(submitter, cacheBytes, moveToDefinitionLoops(scheduler, server));
            NamedInventory readInventory = new NamedInventory(submitter, cacheBytes, scheduler);
            FormerTokens formerTokens = new FormerTokens(submitter, monitor.getHandler(), security);
            IdempotencyKeys keys =
                    new IdempotencyKeys(submitter, monitor.getHandler()::getClusterVersion, formerTokens::readFlag);
            ReplicaMetrics metrics = new ReplicaMetrics(monitor);
            metrics.registerCounter(
                    "log_events_dropped_total", "Log events that standard error did not take.", droppedLogEventCount);
            if (feed != null) {
                metrics.registerGauge(
                        "feed_bytes", "Size of the change feed's files.", () -> (double) feed.getDiskBytes());
                metrics.registerGauge(
                        "feed_oldest_time_seconds",
                        "Log time at which the oldest file of the change feed starts.",
                        () -> feed.getOldestLogTime() / 1000.0);
                metrics.registerCounter(
                        "feed_dropped_bytes_total",
                        "Events that retention or a lack of space has dropped.",
                        feed::getDroppedBytes);
            }
            metrics.registerGauge("http_connections", "Open HTTP connections.", server::getConnectionCount);
            metrics.registerGauge(
                    "http_buffered_bytes", "Memory of large HTTP bodies.", () -> (double) server.getBufferedBytes());
            routes.addAll(new DepartureEndpoints(inventory, readInventory, keys).listRoutes());
            routes.addAll(new DisruptionEndpoints(
                            inventory, caller -> createSubmitter(submitters, caller.tokenName(), caller.isAccepted()))
                    .listRoutes());
            routes.addAll(new TripEndpoints(submitter).listRoutes());
            routes.add(new DepartureListEndpoint(new DepartureLister(submitter)).createRoute());
            routes.addAll(new BookingEndpoints(inventory, readInventory, keys).listRoutes());
            routes.addAll(new FeedEndpoints(submitter, cacheBytes / 2).listRoutes());
            routes.addAll(new OperatorEndpoints(monitor, metrics, members).listRoutes());
            routes.add(new ClusterEndpoint(cluster, replicaId, members, monitor, submitter).createRoute());
            routes.addAll(StaticFiles.loadRoutes());
            server.listen(
                    routes,
                    (route, status) -> metrics.countHttpResponse(
                            route == null ? "none" : route.method(), route == null ? "none" : route.path(), status));
            LOGGER.info("serving HTTP on address={}", listenAddress.resolveHttpAddress());
            server.runPeriodically(monitor::pingPeers, PING_INTERVAL);
            if (feed != null && security.hasFormerTokens()) {
                server.runPeriodically(formerTokens::publishFlag, PUBLICATION_INTERVAL);
            }
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
    }

    public List<Route> getRoutes() {
        return List.copyOf(routes);
    }

    /** See {@link HttpServer#drain}. */
    public void drain(Duration timeout) {
        server.drain(timeout);
    }

    @Override
    public void close() {
        server.close();
    }

    /** Returns a scheduler for use on the event loops, each of which has its own queue. */
    private static DefinitionReadScheduler createScheduler() {
        @SuppressWarnings("ThreadLocalUsage") // The threads end with this object.
        ThreadLocal<DefinitionReadQueue> queues =
                ThreadLocal.withInitial(() -> new DefinitionReadQueue(System::nanoTime));
        return (definitionCount, reads) -> queues.get().scheduleReads(definitionCount, reads);
    }

    /** Returns a scheduler that reads on a definition loop, and completes on the event loop of its caller. */
    static DefinitionReadScheduler moveToDefinitionLoops(DefinitionReadScheduler scheduler, HttpServer server) {
        return (definitionCount, reads) -> CompletableFuture.completedFuture(reads)
                .thenComposeAsync(moved -> scheduler.scheduleReads(definitionCount, moved), server.getDefinitionLoops())
                .whenCompleteAsync((unused, failure) -> {}, server.getCurrentEventLoop());
    }

    /** Supplies the calling event loop's submitter, which has its own batches and validator. */
    private static Supplier<BatchingSubmitter> createLoopSubmitters(RequestHandler handler, HttpServer server) {
        @SuppressWarnings("ThreadLocalUsage") // The threads end with this object.
        ThreadLocal<BatchingSubmitter> submitters = ThreadLocal.withInitial(() -> new BatchingSubmitter(
                handler, new RequestValidator(InventoryStateMachine.create(), handler), server.getCurrentEventLoop()));
        return submitters::get;
    }

    private static OperationSubmitter createSubmitter(
            Supplier<BatchingSubmitter> submitters, String tokenName, BooleanSupplier isAccepted) {
        return new OperationSubmitter() {
            @Override
            public <R> CompletableFuture<R> submit(Operation<R> operation, @Nullable UUID requestId) {
                return isAccepted.getAsBoolean()
                        ? submitters.get().submit(operation, requestId, tokenName)
                        : CompletableFuture.failedFuture(
                                Caller.createRevocationProblem().withUnknownOutcome());
            }

            @Override
            public OperationSubmitter withTokenName(String name) {
                return createSubmitter(submitters, name, isAccepted);
            }

            @Override
            public <R> CompletableFuture<List<R>> submitTogether(List<? extends Operation<R>> reads) {
                return submitters.get().submitTogether(reads);
            }

            @Override
            public boolean isRequestIdReused(Throwable failure) {
                return ProblemException.hasType(failure, ProblemType.IDEMPOTENCY_KEY_REUSED);
            }

            @Override
            public Throwable markOutcomeUnknown(Throwable failure) {
                if (failure instanceof CinnabarException refusal
                        && refusal.getReason() == CinnabarException.Reason.MEMORY_FULL) {
                    return new ProblemException(ProblemType.MEMORY_FULL).withUnknownOutcome();
                }
                return failure instanceof ProblemException problem
                        ? problem.withUnknownOutcome()
                        : new ProblemException(ProblemType.OUTCOME_UNKNOWN, String.valueOf(failure.getMessage()));
            }
        };
    }
}
