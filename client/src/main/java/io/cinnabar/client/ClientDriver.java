package io.cinnabar.client;

import io.cinnabar.client.CinnabarException.Reason;
import io.cinnabar.client.Endpoint.Failure;
import io.cinnabar.client.transport.FramedConnection;
import io.cinnabar.client.transport.Transport;
import io.cinnabar.protocol.wire.Addresses;
import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.ConnectionError;
import io.cinnabar.protocol.wire.ConnectionException;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.TokenProof;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Router} on a Netty event loop, with sockets, a clock and a single timer. */
final class ClientDriver implements Network {
    /** A client that sends less often than this many shared intervals gains nothing by waiting for the next. */
    private static final int MAX_EMPTY_DRAIN_COUNT = 2;

    private final EventLoop eventLoop;
    private final @Nullable SslContext tlsContext;
    private final RequestQueue queue;
    private final Router router;
    private final long originNanos = System.nanoTime();
    private final Runnable drainTask = this::drain;
    private final ClientThreads threads;

    // Confined to the event loop.
    private final Map<Endpoint, Connection> connections = new HashMap<>();
    private @Nullable Future<?> timer;
    private long timerDueNanos = Endpoint.NEVER;
    private int emptyDrainCount;
    private boolean isClosed;

    ClientDriver(ClientSettings settings, ClientThreads threads) {
        Path certificateAuthority = settings.certificateAuthority();
        this.threads = threads;
        this.tlsContext = certificateAuthority == null ? null : threads.getTlsContext(certificateAuthority);
        this.eventLoop = threads.assignEventLoop();
        this.queue = new RequestQueue(settings, () -> Transport.tryExecute(eventLoop, drainTask));
        this.router = new Router(settings, this, queue, threads.assignAffinitySeed(), new SplittableRandom());
    }

    RequestQueue getQueue() {
        return queue;
    }

    /** Returns the replica whose results are being delivered. Is called by a result's callback. */
    int getAnsweringReplicaId() {
        return router.getAnsweringReplicaId();
    }

    void start() {
        threads.register(this);
        eventLoop.execute(drainTask);
    }

    /** Thread-safe and idempotent. */
    void close() {
        queue.close();
        Transport.tryExecute(eventLoop, () -> {
            drain();
            isClosed = true;
            router.close();
            cancelTimer();
            List.copyOf(connections.values()).forEach(connection -> connection.abort(new IOException("client closed")));
        });
        threads.unregister(this);
    }

    @Override
    public void connect(Endpoint endpoint, ClientHello hello) {
        Transport.resolve(
                Addresses.parseAddress(endpoint.address), eventLoop, addresses -> open(endpoint, addresses, hello));
    }

    @Override
    public void send(Endpoint endpoint, FrameType type, int frameId, byte[] payload) {
        Connection connection = connections.get(endpoint);
        if (connection != null) {
            connection.writeFrame(type, frameId, payload);
        }
    }

    @Override
    public void disconnect(Endpoint endpoint, String reason) {
        Connection connection = connections.get(endpoint);
        if (connection != null) {
            connection.abort(new IOException(reason));
        }
    }

    private void open(Endpoint endpoint, List<InetSocketAddress> addresses, ClientHello hello) {
        if (isClosed || endpoint.state == Endpoint.State.CLOSING) {
            handleClosed(endpoint, new IOException("the host name lookup timed out"));
            return;
        }
        InetSocketAddress address = addresses.get(router.assignAddress(endpoint, addresses.size()));
        ChannelFuture connecting = Transport.connect(address, eventLoop, new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                if (tlsContext != null) {
                    channel.pipeline().addLast(tlsContext.newHandler(channel.alloc()));
                }
                Connection connection = new Connection(channel, endpoint);
                channel.pipeline().addLast(connection);
                connections.put(endpoint, connection);
            }
        });
        connecting.addListener(ignored -> {
            Connection connection = connecting.isSuccess() ? connections.get(endpoint) : null;
            if (connection == null) {
                Transport.tryExecute(eventLoop, () -> handleClosed(endpoint, connecting.cause()));
                return;
            }
            connection.sendHello(hello);
            connection.whenClosed(() -> handleClosed(endpoint, connection.getCloseCause()));
        });
        advance(); // Connects the endpoints of the name's other addresses.
    }

    private void handleClosed(Endpoint endpoint, @Nullable Throwable cause) {
        connections.remove(endpoint);
        if (!isClosed) {
            String message = cause == null ? "the replica closed the connection" : cause.getMessage();
            Failure failure = new Failure(classifyFailure(cause), endpoint.address + ": " + message);
            router.handleClosed(endpoint, failure, getNowNanos());
            advance();
        }
    }

    private static Reason classifyFailure(@Nullable Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateException || cause instanceof NotSslRecordException) {
                return Reason.UNAUTHENTICATED;
            } else if (cause instanceof ConnectionException refusal) {
                return switch (refusal.getError().code()) {
                    case MALFORMED, UNSUPPORTED_VERSION -> Reason.PROTOCOL_ERROR;
                    case WRONG_CLUSTER -> Reason.WRONG_CLUSTER;
                    case UNAUTHENTICATED -> Reason.UNAUTHENTICATED;
                    case TOO_MANY_CONNECTIONS, REPLACED -> Reason.UNAVAILABLE;
                };
            }
        }
        return Reason.UNAVAILABLE;
    }

    /** While requests overlap, a timer drains the queue, so frames are few and callers need not wake this thread. */
    private void drain() {
        if (isClosed) {
            return;
        }
        long nowNanos = getNowNanos();
        long lingerNanos = router.getLingerNanos(originNanos + nowNanos);
        boolean repeatsIfEmpty = router.isPacingShared() && emptyDrainCount < MAX_EMPTY_DRAIN_COUNT;
        List<Batch> batches = queue.drain(lingerNanos > 0, repeatsIfEmpty);
        emptyDrainCount = batches.isEmpty() ? emptyDrainCount + 1 : 0;
        if (batches.isEmpty() ? repeatsIfEmpty : lingerNanos > 0) {
            eventLoop.schedule(drainTask, lingerNanos, TimeUnit.NANOSECONDS);
        }
        batches.forEach(batch -> router.submit(batch, nowNanos));
        advance();
    }

    /** Keeps a timer that fires too early rather than replace it, so that steady traffic schedules few. */
    private void advance() {
        long nowNanos = getNowNanos();
        long dueNanos = router.advance(nowNanos);
        if (dueNanos < timerDueNanos) {
            cancelTimer();
            timerDueNanos = dueNanos;
            timer = eventLoop.schedule(this::handleTimer, dueNanos - nowNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void handleTimer() {
        timer = null;
        timerDueNanos = Endpoint.NEVER;
        advance();
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }

    private long getNowNanos() {
        return System.nanoTime() - originNanos;
    }

    private final class Connection extends FramedConnection {
        private static final int MAX_EAGER_BYTES = 1024 * 1024;

        private final Endpoint endpoint;
        private boolean hasCompletedFrame;

        Connection(Channel channel, Endpoint endpoint) {
            super(channel);
            this.endpoint = endpoint;
        }

        /** A former member still has a valid certificate, so a token that has a key is never sent. */
        void sendHello(ClientHello hello) {
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            if (tls == null || !TokenProof.hasKey(hello.token())) {
                writeHello(hello);
                return;
            }
            tls.handshakeFuture().addListener(handshake -> {
                if (!handshake.isSuccess()) {
                    abort(handshake.cause());
                    return;
                }
                try {
                    TokenProof proof = TokenProof.create(
                            hello.token(), tls.engine().getSession().getPeerCertificates()[0]);
                    writeHello(new ClientHello(hello.clusterId(), proof.format()));
                } catch (GeneralSecurityException | IOException | RuntimeException failure) {
                    abort(new ConnectionException(
                            ConnectionError.Code.UNAUTHENTICATED, "cannot prove the token: " + failure));
                }
            });
        }

        private void writeHello(ClientHello hello) {
            writeFrame(
                    FrameType.HELLO,
                    ClientHello.ACCEPTS_LOAD | ClientHello.ACCEPTS_READERS | ClientHello.ACCEPTS_SPLITS,
                    hello.encode());
        }

        @Override
        protected void handleFrame(FrameType type, int frameId, byte[] payload) {
            hasCompletedFrame = true;
            router.handleFrame(endpoint, type, frameId, payload, getNowNanos());
            if (type == FrameType.WELCOME) {
                setFrameLimits(Frame.MAX_RESPONSE_BYTES, MAX_EAGER_BYTES);
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            if (!isClosed) {
                if (!hasCompletedFrame) {
                    router.handlePartialFrame(endpoint, getNowNanos());
                }
                advance();
            }
            hasCompletedFrame = false;
        }
    }
}
