package io.cinnabar.benchmark.http;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.workload.WorkloadSettings;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.CinnabarException.Reason;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.ClientThreads;
import io.cinnabar.client.ResultCallback;
import io.cinnabar.client.named.TripQuery;
import io.cinnabar.client.transport.ModeratedEventLoop;
import io.cinnabar.client.transport.Transport;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request to the replica with the most idle connections, each command with an {@code Idempotency-Key}. After a 503 or a lost connection,
 * it repeats a request with that key until the client's request timeout. The preload uses another session.
 */
public final class HttpSession implements Session {
    private static final long TIMER_INTERVAL_MILLIS = 50;
    private static final AsciiString KEY_HEADER = AsciiString.cached("Idempotency-Key");
    private static final DefaultHttpHeadersFactory HEADERS_FACTORY =
            DefaultHttpHeadersFactory.headersFactory().withValidation(false);

    private final ApiCodec codec;
    private final WorkloadSettings workload;
    private final Session preloadSession;
    private final @Nullable AsciiString authorization;
    private final long requestTimeoutNanos;
    private final EventLoopGroup eventLoops = Transport.createModeratedEventLoops("http-client", 1);
    private final ModeratedEventLoop eventLoop = (ModeratedEventLoop) eventLoops.next();
    private final List<ConnectionPool> pools;

    // Confined to the submitting thread.
    private final String keyPrefix = UUID.randomUUID() + "-";
    private long keyCount;

    // Confined to the event loop.
    private final ArrayDeque<Exchange> waitingExchanges = new ArrayDeque<>();
    private int poolIndex;

    /** Opens about {@code connectionCount} connections, in equal shares to {@code settings.addresses()}. */
    public HttpSession(
            ClientSettings settings,
            int connectionCount,
            ApiCodec codec,
            WorkloadSettings workload,
            Session preloadSession) {
        this.codec = codec;
        this.workload = workload;
        this.preloadSession = preloadSession;
        authorization = settings.token() == null ? null : AsciiString.of("Bearer " + settings.token());
        requestTimeoutNanos = settings.requestTimeout().toNanos();
        Path certificateAuthority = settings.certificateAuthority();
        SslContext tlsContext =
                certificateAuthority == null ? null : ClientThreads.createTlsContext(certificateAuthority);
        int countPerReplica = Math.ceilDiv(connectionCount, settings.addresses().size());
        pools = settings.addresses().stream()
                .map(address -> new ConnectionPool(
                        ReplicaAddress.parse(address).resolveHttpAddress(),
                        tlsContext,
                        eventLoop,
                        countPerReplica,
                        this::sendWaitingRequests))
                .toList();
        var _ = eventLoop.scheduleWithFixedDelay(this::runTimers, 0, TIMER_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public <R> void submit(Operation<R> operation, ResultCallback<R> callback) {
        if (!ApiCodec.canEncode(operation)) {
            preloadSession.submit(operation, callback);
            return;
        }
        submitCall(codec.encodeOperation(operation), callback);
    }

    /** Passes the trains of the first page to {@code callback}. */
    public void searchTrips(TripQuery query, ResultCallback<Result<List<DepartureId>>> callback) {
        submitCall(ApiCodec.encodeSearch(query), callback);
    }

    @SuppressWarnings("unchecked") // ApiCodec decodes the value of each request that it encodes.
    private void submitCall(ApiCall call, ResultCallback<?> callback) {
        Exchange exchange =
                new Exchange(call, call.isCommand() ? createKey() : null, (ResultCallback<Result<Object>>) callback);
        eventLoop.execute(() -> {
            waitingExchanges.addLast(exchange);
            sendWaitingRequests();
        });
    }

    @Override
    public void close() {
        Transport.shutDown(eventLoops);
        preloadSession.close();
    }

    private String createKey() {
        long expirySeconds = workload.computeIdExpirySeconds(EpochClock.getNanos());
        keyCount++;
        return expirySeconds == 0
                ? keyPrefix + keyCount
                : "cinnabar-until-" + expirySeconds + "-" + keyPrefix + keyCount;
    }

    private void sendWaitingRequests() {
        while (!waitingExchanges.isEmpty()) {
            ConnectionPool pool = selectPool();
            if (pool.getCapacity() == 0) {
                return;
            }
            Exchange exchange = waitingExchanges.removeFirst();
            if (!exchange.failIfTimedOut()) {
                eventLoop.addRequestCount(exchange.countCommands());
                pool.sendRequest(exchange.createRequest(), exchange);
            }
        }
    }

    /** Returns the pool with the most idle connections. Equal ones take turns. */
    private ConnectionPool selectPool() {
        poolIndex = (poolIndex + 1) % pools.size();
        ConnectionPool best = pools.get(poolIndex);
        for (ConnectionPool pool : pools) {
            best = pool.getCapacity() > best.getCapacity() ? pool : best;
        }
        return best;
    }

    private void runTimers() {
        pools.forEach(ConnectionPool::runTimers);
        while (!waitingExchanges.isEmpty() && waitingExchanges.getFirst().failIfTimedOut()) {
            waitingExchanges.removeFirst();
        }
    }

    /** The attempts of one request. */
    private final class Exchange implements ConnectionPool.ResponseCallback {
        private final ApiCall call;
        private final @Nullable String key;
        private final ResultCallback<Result<Object>> callback;
        private final long startNanos = System.nanoTime();
        private boolean isOutcomeUnknown;

        Exchange(ApiCall call, @Nullable String key, ResultCallback<Result<Object>> callback) {
            this.call = call;
            this.key = key;
            this.callback = callback;
        }

        FullHttpRequest createRequest() {
            HttpHeaders headers = HEADERS_FACTORY.newHeaders();
            if (authorization != null) {
                headers.add(HttpHeaderNames.AUTHORIZATION, authorization);
            }
            if (key != null) {
                headers.add(KEY_HEADER, key)
                        .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                        .addInt(HttpHeaderNames.CONTENT_LENGTH, call.body().length);
            }
            return new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1,
                    call.method(),
                    call.path(),
                    Unpooled.wrappedBuffer(call.body()),
                    headers,
                    EmptyHttpHeaders.INSTANCE);
        }

        /** As in a replica, only commands make the event loop poll at intervals, which would add up to 4 ms to a read. */
        int countCommands() {
            return call.isCommand() ? 1 : 0;
        }

        boolean failIfTimedOut() {
            boolean isTimedOut = System.nanoTime() - startNanos > requestTimeoutNanos;
            if (isTimedOut) {
                fail(Reason.TIMEOUT, "no final response within the request timeout");
            }
            return isTimedOut;
        }

        @Override
        public void onResponse(int status, byte[] body) {
            eventLoop.addRequestCount(-countCommands());
            try {
                if (status == ConnectionPool.NO_RESPONSE) {
                    isOutcomeUnknown = true;
                    repeatRequest();
                } else if (HttpStatusClass.SUCCESS.contains(status)) {
                    callback.onResult(new Result.Accepted<>(call.valueDecoder().apply(body)));
                } else {
                    handleProblem(status, ApiCodec.decodeProblem(body));
                }
            } catch (RuntimeException malformed) {
                isOutcomeUnknown = true;
                fail(
                        Reason.PROTOCOL_ERROR,
                        "cannot decode the response with status=%d: %s".formatted(status, malformed));
            }
        }

        private void handleProblem(int status, ApiCodec.Problem problem) {
            isOutcomeUnknown |= problem.isOutcomeUnknown();
            Rejection rejection = problem.toRejection();
            if (rejection != null) {
                callback.onResult(new Result.Rejected<>(rejection));
            } else if (status == HttpResponseStatus.SERVICE_UNAVAILABLE.code()
                    || problem.hasType("request-in-progress")) {
                repeatRequest();
            } else {
                fail(Reason.MALFORMED, "status=%d: %s".formatted(status, problem.detail()));
            }
        }

        private void repeatRequest() {
            waitingExchanges.addFirst(this);
            sendWaitingRequests();
        }

        private void fail(Reason reason, String detail) {
            callback.onFailure(new CinnabarException(reason, call.isCommand() && isOutcomeUnknown, null, detail));
        }
    }
}
