package io.cinnabar.api.http;

import io.cinnabar.api.connection.DescriptorGuard;
import io.cinnabar.client.transport.Transport;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.transport.security.ServerSecurity;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Serves routes on a replica's HTTP port. */
public final class HttpServer implements AutoCloseable {
    /** Connections beyond the limit stay long enough to be told why, but only this many. */
    private static final int MAX_EXCESS_CONNECTION_COUNT = 1024;

    /** A paused connection keeps the bytes of its last read, so reads are small. */
    private static final RecvByteBufAllocator RECEIVE_BUFFERS = new AdaptiveRecvByteBufAllocator(512, 2048, 16 * 1024);

    /** Called on the event loops. */
    public interface ResponseListener {
        /** {@code route} is null if the request matched none. */
        void onResponse(@Nullable Route route, int status);
    }

    /** What all connections share. */
    record Context(
            Router router,
            AccessPolicy accessPolicy,
            MemoryBudget requestBudget,
            MemoryBudget responseBudget,
            MemoryBudget workingBudget,
            ReadThreads readThreads,
            HttpSettings settings,
            ResponseListener listener,
            AtomicInteger unsentResponseCount,
            AtomicBoolean isClosing) {}

    private final ReplicaAddress address;
    private final ServerSecurity security;
    private final HttpSettings settings;
    private final EventLoopGroup eventLoops;
    private final ReadThreads readThreads;
    private final EventLoopGroup definitionLoops;
    private final MemoryBudget requestBudget;

    /** Separate, so that clients that read slowly cannot keep a sale with large details out. */
    private final MemoryBudget responseBudget;

    private final AtomicInteger connectionCount = new AtomicInteger();
    private final AtomicInteger unsentResponseCount = new AtomicInteger();
    private final AtomicBoolean isClosing = new AtomicBoolean();
    private volatile @Nullable Channel serverChannel;

    public HttpServer(ReplicaAddress address, ServerSecurity security, HttpSettings settings) {
        this.address = address;
        this.security = security;
        this.settings = settings;
        this.eventLoops = Transport.createModeratedEventLoops("http-io", settings.threadCount());
        this.readThreads = new ReadThreads(settings);
        this.definitionLoops = Transport.createEventLoops("http-definition", settings.threadCount());
        this.requestBudget = new MemoryBudget(settings.maxBufferedBytes());
        this.responseBudget = new MemoryBudget(settings.maxBufferedBytes());
    }

    public void listen(List<Route> routes, ResponseListener listener) throws IOException {
        Context context = new Context(
                new Router(routes),
                new AccessPolicy(security, address.host()),
                requestBudget,
                responseBudget,
                new MemoryBudget(settings.maxWorkingBytes()),
                readThreads,
                settings,
                listener,
                unsentResponseCount,
                isClosing);
        serverChannel = Transport.listen(address.resolveHttpAddress(), eventLoops, new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                addConnection(channel, context);
            }
        });
        DescriptorGuard.guardListener(serverChannel);
    }

    /** Returns the event loop that runs the calling handler. */
    public Executor getCurrentEventLoop() {
        for (EventLoopGroup group : listEventLoopGroups()) {
            for (EventExecutor eventLoop : group) {
                if (eventLoop.inEventLoop()) {
                    return eventLoop;
                }
            }
        }
        throw new IllegalStateException("thread=%s is not an HTTP event loop".formatted(Thread.currentThread()));
    }

    /** Returns the event loops that decode the definitions for commands, which would delay the connections' own. */
    public Executor getDefinitionLoops() {
        return definitionLoops;
    }

    /** Repeats a short task on an event loop, until the server is closed. */
    public void runPeriodically(Runnable task, Duration interval) {
        eventLoops.scheduleWithFixedDelay(task, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    public int getConnectionCount() {
        return connectionCount.get();
    }

    public long getBufferedBytes() {
        return requestBudget.getReservedBytes() + responseBudget.getReservedBytes();
    }

    /** Waits until the responses in progress are sent, and closes each connection after its next response. */
    public void drain(Duration timeout) {
        isClosing.set(true);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (unsentResponseCount.get() > 0 && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    @Override
    public void close() {
        Transport.stopListening(serverChannel);
        listEventLoopGroups().forEach(Transport::shutDown);
    }

    private List<EventLoopGroup> listEventLoopGroups() {
        List<EventLoopGroup> groups = new ArrayList<>(List.of(eventLoops));
        groups.addAll(readThreads.getEventLoopGroups());
        groups.add(definitionLoops);
        return groups;
    }

    private void addConnection(Channel channel, Context context) {
        int excessCount = connectionCount.incrementAndGet() - settings.maxConnectionCount();
        channel.closeFuture().addListener(closed -> connectionCount.decrementAndGet());
        if (excessCount > MAX_EXCESS_CONNECTION_COUNT) {
            channel.close();
            return;
        }
        channel.config().setRecvByteBufAllocator(RECEIVE_BUFFERS);
        security.secureHttpChannel(channel);
        PausableRequestDecoder decoder = new PausableRequestDecoder();
        channel.pipeline()
                .addLast(decoder, new HttpResponseEncoder(), new HttpConnection(context, decoder, excessCount > 0));
    }
}
