package io.cinnabar.api.http;

import io.cinnabar.client.transport.ModeratedEventLoop;
import io.cinnabar.client.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection, which has one request at a time: the next is decoded once the socket has accepted the whole
 * response. Confined to the channel's event loop.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

    /** The request in progress. */
    private static final class Exchange {
        final HttpRequest head;
        Router.@Nullable Match match;

        /** Set if the request was answered before its end; the rest is discarded, and the connection then closed. */
        boolean isRefused;

        /** The result of the authorization, until the read in which the header arrived ends. */
        @Nullable
        Caller recentCaller;

        /** Null until the request is admitted. */
        @Nullable
        Caller caller;

        boolean isReceived;
        boolean isKeptAlive;
        boolean isResponseSent;

        Exchange(HttpRequest head) {
            this.head = head;
        }

        boolean isTokenRevoked() {
            return caller != null && !caller.isAccepted().getAsBoolean();
        }
    }

    private final HttpServer.Context server;
    private final PausableRequestDecoder decoder;
    private final boolean exceedsConnectionLimit;
    private final RequestBody body;
    private final AccessPolicy.TokenCache tokenCache = new AccessPolicy.TokenCache();
    private @Nullable Exchange exchange;
    private long deadlineNanos;
    private boolean isExecuting;

    HttpConnection(HttpServer.Context server, PausableRequestDecoder decoder, boolean exceedsConnectionLimit) {
        this.server = server;
        this.decoder = decoder;
        this.exceedsConnectionLimit = exceedsConnectionLimit;
        this.body = new RequestBody(server.requestBudget());
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        setTimeout(
                exceedsConnectionLimit
                        ? server.settings().transferTimeout()
                        : server.settings().idleTimeout());
        long intervalNanos = server.settings().transferTimeout().toNanos() / 4;
        Future<?> timer = context.executor()
                .scheduleWithFixedDelay(
                        () -> closeIfTimedOut(context), intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
        context.channel().closeFuture().addListener(closed -> timer.cancel(false));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (!isExecuting) {
            body.release();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (exchange != null) {
            exchange.recentCaller = null;
        }
        context.fireChannelReadComplete();
    }

    /** A reset or a failed TLS handshake is the client's problem. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.debug(
                "closed the HTTP connection of address={}: {}",
                context.channel().remoteAddress(),
                cause.getClass());
        context.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (!context.channel().isActive()) {
            return;
        }
        if (message instanceof HttpRequest head) {
            exchange = new Exchange(head);
            setTimeout(server.settings().transferTimeout());
        }
        Exchange current = Objects.requireNonNull(exchange);
        // After a syntax error the decoder discards all input, so nothing more will arrive.
        current.isReceived =
                message instanceof LastHttpContent || message.decoderResult().isFailure();
        if (current.isRefused) {
            closeIfFinished(context, current);
            return;
        }
        try {
            checkSyntax(message);
            if (message instanceof HttpRequest) {
                admitRequest(context, current);
            }
            if (message instanceof HttpContent content) {
                body.append(content.content());
            }
        } catch (RuntimeException failure) {
            current.isRefused = true;
            respond(context, current, reserveMemory(current, describeFailure(current, failure)));
            return;
        }
        if (current.isReceived) {
            execute(context, current);
        }
    }

    private static void checkSyntax(HttpObject message) {
        if (message.decoderResult().isFailure()) {
            throw message.decoderResult().cause() instanceof TooLongFrameException
                    ? new ProblemException(ProblemType.HEADER_TOO_LARGE)
                    : new ProblemException(ProblemType.INVALID_REQUEST, "the request is not valid HTTP/1.1");
        }
    }

    private void admitRequest(ChannelHandlerContext context, Exchange current) {
        if (exceedsConnectionLimit) {
            throw new ProblemException(
                    ProblemType.OVERLOADED,
                    "reached maxConnectionCount=" + server.settings().maxConnectionCount());
        }
        HttpRequest head = current.head;
        RequestTargets.convertToOriginForm(head);
        Router.Match match = server.router().findRoute(head.method().name(), head.uri());
        current.match = match;
        current.recentCaller = server.accessPolicy().authorize(match.route(), head.headers(), tokenCache);
        current.caller = current.recentCaller;
        server.accessPolicy().admitRequest(current.recentCaller);
        match.route().checkPreconditionFields(head.headers());
        body.begin(HttpUtil.getContentLength(head, 0L), match.route().maxBodyBytes());
        if (HttpUtil.is100ContinueExpected(head)) {
            context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void execute(ChannelHandlerContext context, Exchange current) {
        decoder.pause();
        isExecuting = true;
        server.unsentResponseCount().incrementAndGet();
        byte[] bodyBytes = body.finish();
        Route route = Objects.requireNonNull(current.match).route();
        boolean usesReadThread = route.usesReadThread();
        // Only commands wait for a disk, beside which the loop's interval is short.
        int commandCount = usesReadThread || route.isReadOnly() ? 0 : 1;
        ModeratedEventLoop eventLoop = (ModeratedEventLoop) context.executor();
        eventLoop.addRequestCount(commandCount);
        CompletableFuture<Response> result = usesReadThread
                ? server.readThreads()
                        .submit(
                                route.path(),
                                ReadClassifier.hashTarget(current.match, bodyBytes.length),
                                thread -> runHandler(current, null, bodyBytes, thread),
                                context.channel()::isActive)
                : runHandler(current, current.recentCaller, bodyBytes, context.executor());
        result.whenComplete((value, failure) -> {
            // Reserved on the handler's thread, so that the budget also bounds the responses on their way from there.
            Response response = reserveMemory(
                    current, failure == null ? withholdIfRevoked(current, value) : describeFailure(current, failure));
            if (usesReadThread) {
                Transport.tryExecute(context.executor(), () -> respond(context, current, response));
            } else {
                eventLoop.addRequestCount(-commandCount);
                respond(context, current, response);
            }
        });
    }

    /** A request that has waited may have read what happened after the revocation of its token. */
    private static Response withholdIfRevoked(Exchange current, Response response) {
        if (!current.isTokenRevoked()) {
            return response;
        }
        response.abandonRest();
        ProblemException problem = Caller.createRevocationProblem();
        return describeFailure(
                current,
                Objects.requireNonNull(current.match).route().isReadOnly() ? problem : problem.withUnknownOutcome());
    }

    /** Runs on {@code eventLoop}, which may be a read thread, so it uses no mutable field of the connection. */
    private CompletableFuture<Response> runHandler(
            Exchange current, @Nullable Caller recentCaller, byte[] bodyBytes, Executor eventLoop) {
        Router.Match match = Objects.requireNonNull(current.match);
        WorkingMemory memory =
                new WorkingMemory(server.workingBudget(), !match.route().isReadOnly());
        CompletableFuture<Response> response;
        try {
            // The token may have been revoked while the body arrived, or while the request waited for a thread.
            Caller caller = recentCaller != null
                    ? recentCaller
                    : server.accessPolicy()
                            .authorize(match.route(), current.head.headers(), new AccessPolicy.TokenCache());
            Request request = new Request(
                    match.pathParameters(),
                    match.queryParameters(),
                    current.head.headers(),
                    caller,
                    bodyBytes,
                    memory,
                    eventLoop);
            response = match.route().handler().handle(request);
        } catch (RuntimeException failure) {
            response = CompletableFuture.failedFuture(failure);
        }
        return response.whenComplete((value, failure) -> memory.release());
    }

    /** {@code response} is a result of {@link #reserveMemory}. */
    private void respond(ChannelHandlerContext context, Exchange current, Response response) {
        isExecuting = false;
        body.release();
        server.listener().onResponse(current.match == null ? null : current.match.route(), response.status());
        current.isKeptAlive = !current.isRefused
                && !server.isClosing().get()
                && ResponseHeads.permitsKeepAlive(current.head, response);
        HttpResponseStatus status = HttpResponseStatus.valueOf(response.status());
        boolean isHead = current.head.method().equals(HttpMethod.HEAD);
        if (isHead || response.continuation() == null) {
            FullHttpResponse message = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1,
                    status,
                    isHead ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(response.body()));
            ResponseHeads.addFields(message.headers(), current.head, response, current.isKeptAlive);
            writePart(context, current, response, message);
        } else {
            HttpResponse message = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status);
            ResponseHeads.addFields(message.headers(), current.head, response, current.isKeptAlive);
            context.write(message);
            writePart(context, current, response, encodePart(response));
        }
        if (current.isRefused) {
            closeIfFinished(context, current);
        }
    }

    private static HttpContent encodePart(Response part) {
        ByteBuf content = Unpooled.wrappedBuffer(part.body());
        return part.continuation() == null ? new DefaultLastHttpContent(content) : new DefaultHttpContent(content);
    }

    /** The next part is produced only once the socket has accepted this one. */
    private void writePart(ChannelHandlerContext context, Exchange current, Response part, HttpContent message) {
        setTimeout(server.settings().transferTimeout());
        context.writeAndFlush(message).addListener(written -> {
            server.responseBudget().release(part.body().length);
            if (!written.isSuccess() || message instanceof LastHttpContent) {
                part.abandonRest();
                finishResponse(context, current, written.isSuccess());
                return;
            }
            isExecuting = true;
            Objects.requireNonNull(part.continuation())
                    .readPart()
                    .whenComplete((next, failure) -> Transport.tryExecute(context.executor(), () -> {
                        isExecuting = false;
                        if (failure == null
                                && !current.isTokenRevoked()
                                && server.responseBudget().tryReserve(next.body().length)) {
                            writePart(context, current, next, encodePart(next));
                        } else {
                            if (failure == null) {
                                next.abandonRest();
                            }
                            LOGGER.debug("ended an incomplete HTTP response", failure);
                            finishResponse(context, current, false);
                        }
                    }));
        });
    }

    private void finishResponse(ChannelHandlerContext context, Exchange current, boolean isComplete) {
        current.isResponseSent = true;
        if (!current.isRefused) {
            server.unsentResponseCount().decrementAndGet();
        }
        if (current.isKeptAlive && isComplete) {
            exchange = null;
            setTimeout(server.settings().idleTimeout());
            decoder.resume(context);
        } else {
            closeIfFinished(context, current);
        }
    }

    /** Closing while the client still sends would reset the connection, and could destroy the response. */
    private void closeIfFinished(ChannelHandlerContext context, Exchange current) {
        if (current.isReceived) {
            decoder.pause();
            if (current.isResponseSent) {
                context.close();
            }
        }
    }

    /** The response to a command may exceed the budget, because its loss costs the client a retry. */
    private Response reserveMemory(Exchange current, Response result) {
        boolean isCommand = current.match != null && !current.match.route().isReadOnly();
        MemoryBudget budget = server.responseBudget();
        if (isCommand ? budget.tryReserveBeyondLimit(result.body().length) : budget.tryReserve(result.body().length)) {
            return result;
        }
        result.abandonRest();
        Response response = describeFailure(
                current,
                new ProblemException(
                        isCommand ? ProblemType.OUTCOME_UNKNOWN : ProblemType.OVERLOADED,
                        "the memory for large responses is in use"));
        budget.reserve(response.body().length);
        return response;
    }

    private static Response describeFailure(Exchange current, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        ProblemException problem = switch (cause) {
            case ProblemException expected -> expected;
            case RejectedExecutionException full ->
                new ProblemException(ProblemType.OVERLOADED, String.valueOf(full.getMessage()));
            case IllegalArgumentException invalid ->
                new ProblemException(ProblemType.INVALID_REQUEST, String.valueOf(invalid.getMessage()));
            case null, default -> {
                String path =
                        current.match == null ? "none" : current.match.route().path();
                LOGGER.error("an HTTP request failed: route={}", path, cause);
                yield new ProblemException(ProblemType.INTERNAL_ERROR);
            }
        };
        if (problem.precedesLookup() && current.head.headers().contains(Request.IDEMPOTENCY_KEY_HEADER)) {
            problem = problem.withUnknownOutcome();
        }
        return problem.toResponse(RequestTargets.encodePath(current.head.uri()));
    }

    private void setTimeout(Duration timeout) {
        deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    /** Execution is not timed here: the replica answers every request within its own timeout. */
    private void closeIfTimedOut(ChannelHandlerContext context) {
        if ((!isExecuting && System.nanoTime() - deadlineNanos > 0)
                || (exchange != null && exchange.isReceived && exchange.isTokenRevoked())) {
            context.close();
        }
    }
}
