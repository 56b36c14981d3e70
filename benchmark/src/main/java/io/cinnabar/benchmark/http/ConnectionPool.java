package io.cinnabar.benchmark.http;

import io.cinnabar.client.transport.Transport;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The keep-alive connections to one replica, each with at most one request. As a load balancer does, it gives a replica
 * that has failed no request until {@code /readyz} succeeds. Confined to its event loop.
 */
final class ConnectionPool {
    /** In place of a status: the connection was lost, or its request timed out. */
    static final int NO_RESPONSE = 0;

    private static final int MAX_RESPONSE_BYTES = 1 << 20;
    private static final int MAX_OPENING_COUNT = 8;
    private static final long ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Less than the time after which a replica closes an idle connection. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    interface ResponseCallback {
        void onResponse(int status, byte[] body);
    }

    private final InetSocketAddress address;
    private final AsciiString host;
    private final @Nullable SslContext tlsContext;
    private final EventLoop eventLoop;
    private final int maxConnectionCount;
    private final Runnable capacityListener;
    private final Set<Connection> connections = new HashSet<>();
    private final ArrayDeque<Connection> idleConnections = new ArrayDeque<>();
    private int probeCount;
    private boolean isReady;

    /** {@code capacityListener} runs when {@link #getCapacity} may have risen. */
    ConnectionPool(
            InetSocketAddress address,
            @Nullable SslContext tlsContext,
            EventLoop eventLoop,
            int maxConnectionCount,
            Runnable capacityListener) {
        this.address = address;
        this.host = AsciiString.of(address.getHostString());
        this.tlsContext = tlsContext;
        this.eventLoop = eventLoop;
        this.maxConnectionCount = maxConnectionCount;
        this.capacityListener = capacityListener;
    }

    /** Returns the number of requests that it can send now. */
    int getCapacity() {
        return isReady ? idleConnections.size() : 0;
    }

    /** Requires a positive {@link #getCapacity}. Calls {@code callback} once, and never before it returns. */
    void sendRequest(FullHttpRequest request, ResponseCallback callback) {
        idleConnections.removeLast().sendRequest(request, callback);
    }

    /** Ends the attempts that have timed out, checks the health of a failed replica, and opens missing connections. */
    void runTimers() {
        long nowNanos = System.nanoTime();
        for (Connection connection : List.copyOf(connections)) {
            if (connection.callback != null && nowNanos - connection.sendNanos > ATTEMPT_TIMEOUT_NANOS) {
                connection.channel.close();
            }
        }
        Connection oldest = idleConnections.peekFirst();
        if (oldest != null && ((!isReady && probeCount == 0) || nowNanos - oldest.sendNanos > IDLE_TIMEOUT_NANOS)) {
            idleConnections.removeFirst().sendProbe();
        }
        openConnections();
    }

    /** Each new connection starts with a probe, so that no request waits for a handshake. */
    private void openConnections() {
        int maxProbeCount = isReady ? MAX_OPENING_COUNT : 1;
        for (int count = Math.min(maxProbeCount - probeCount, maxConnectionCount - connections.size());
                count > 0 && !eventLoop.isShuttingDown();
                count--) {
            new Connection().open();
        }
    }

    private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
        @SuppressWarnings("NullAway.Init") // Set by open.
        Channel channel;

        @Nullable
        ResponseCallback callback;

        long sendNanos;

        void open() {
            connections.add(this);
            expectProbeResponse();
            var connecting = Transport.connect(address, eventLoop, new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel created) {
                    if (tlsContext != null) {
                        created.pipeline().addLast(tlsContext.newHandler(created.alloc()));
                    }
                    created.pipeline()
                            .addLast(
                                    new HttpClientCodec(),
                                    new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                                    Connection.this);
                }
            });
            channel = connecting.channel();
            channel.closeFuture().addListener(_ -> handleClose());
            connecting.addListener(connected -> {
                if (connected.isSuccess()) {
                    writeRequest(createProbe());
                }
            });
        }

        void sendProbe() {
            expectProbeResponse();
            writeRequest(createProbe());
        }

        void sendRequest(FullHttpRequest request, ResponseCallback responseCallback) {
            callback = responseCallback;
            sendNanos = System.nanoTime();
            writeRequest(request);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            int status = response.status().code();
            isReady &= status != HttpResponseStatus.SERVICE_UNAVAILABLE.code();
            boolean isKeptAlive = HttpUtil.isKeepAlive(response);
            ResponseCallback finished = callback;
            callback = null;
            if (isKeptAlive) {
                idleConnections.addLast(this);
            } else {
                context.close();
            }
            if (finished != null) {
                finished.onResponse(status, ByteBufUtil.getBytes(response.content()));
            }
            capacityListener.run();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        private void expectProbeResponse() {
            probeCount++;
            sendNanos = System.nanoTime();
            callback = (status, _) -> {
                probeCount--;
                isReady = status == HttpResponseStatus.OK.code();
                if (isReady) {
                    openConnections();
                }
            };
        }

        private FullHttpRequest createProbe() {
            return new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/readyz");
        }

        private void writeRequest(FullHttpRequest request) {
            request.headers().set(HttpHeaderNames.HOST, host);
            channel.writeAndFlush(request, channel.voidPromise());
        }

        private void handleClose() {
            connections.remove(this);
            idleConnections.remove(this);
            isReady = false;
            ResponseCallback lost = callback;
            callback = null;
            if (lost != null) {
                // A task of its own, since a write may close the channel before sendRequest returns.
                Transport.tryExecute(eventLoop, () -> lost.onResponse(NO_RESPONSE, new byte[0]));
            }
        }
    }
}
