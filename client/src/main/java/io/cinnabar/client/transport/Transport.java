package io.cinnabar.client.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates event loops and TCP sockets: with epoll where its native library is available, otherwise with NIO. */
public final class Transport {
    private static final boolean HAS_EPOLL = Epoll.isAvailable();
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;
    private static final int ACCEPT_BACKLOG = 16 * 1024;
    private static final RecvByteBufAllocator RECEIVE_BUFFERS = new AdaptiveRecvByteBufAllocator(512, 4096, 256 * 1024);

    /** Name lookups block, so they stay off the event loops. Each caller has at most one lookup per address. */
    private static final Executor RESOLVER = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    private Transport() {}

    /** Runs the slow initialization that the first socket of a process would otherwise wait for. */
    public static void preload() {
        Channel channel = HAS_EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
        channel.pipeline().addLast(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel unregistered) {}
        });
        channel.alloc().directBuffer(1).release();
        channel.unsafe().closeForcibly();
    }

    /** Creates daemon threads, each of which starts on its first task. */
    public static EventLoopGroup createEventLoops(String name, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(name, true), createIoHandlerFactory());
    }

    /** Is {@link #createEventLoops} for {@link ModeratedEventLoop}s. */
    public static EventLoopGroup createModeratedEventLoops(String name, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(name, true), createIoHandlerFactory()) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
                return new ModeratedEventLoop(this, executor, handlerFactory);
            }
        };
    }

    /** Creates one loop that polls its channels every millisecond, even if its queue of tasks is never empty. */
    public static EventLoop createSharedEventLoop(String name) {
        return new SingleThreadIoEventLoop(
                null,
                new DefaultThreadFactory(name, true),
                createIoHandlerFactory(),
                /* maxPendingTasks= */ Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                /* maxTaskProcessingQuantumMs= */ 1);
    }

    /** Closes the channels of {@code eventLoops} and waits for its threads, unless called on one of them. */
    public static void shutDown(EventLoopGroup eventLoops) {
        var termination = eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS);
        for (var eventLoop : eventLoops) {
            if (eventLoop.inEventLoop()) {
                return;
            }
        }
        termination.awaitUninterruptibly();
    }

    /** Submits {@code task}, and returns false if {@code eventLoop} has shut down. */
    public static boolean tryExecute(Executor eventLoop, Runnable task) {
        try {
            eventLoop.execute(task);
            return true;
        } catch (RejectedExecutionException shutDown) {
            return false;
        }
    }

    /**
     * Looks up the host of {@code address}, and passes all its addresses to a task on the loop, in an order that does not
     * depend on the resolver. After a failure the list has one unresolved address.
     */
    public static void resolve(
            InetSocketAddress address, EventLoop eventLoop, Consumer<List<InetSocketAddress>> callback) {
        String host = address.getHostString();
        boolean isLiteral = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        Executor executor = isLiteral ? Runnable::run : RESOLVER;
        executor.execute(() -> {
            List<InetSocketAddress> resolved = lookUpHost(host, address.getPort());
            tryExecute(eventLoop, () -> callback.accept(resolved));
        });
    }

    private static List<InetSocketAddress> lookUpHost(String host, int port) {
        try {
            return Arrays.stream(InetAddress.getAllByName(host))
                    .distinct()
                    .sorted(Comparator.comparing((InetAddress found) -> found instanceof Inet6Address)
                            .thenComparing(InetAddress::getAddress, Arrays::compareUnsigned))
                    .map(found -> new InetSocketAddress(found, port))
                    .toList();
        } catch (UnknownHostException e) {
            return List.of(InetSocketAddress.createUnresolved(host, port));
        }
    }

    /** Connects to a result of {@link #resolve}. On failure the channel is closed. */
    public static ChannelFuture connect(InetSocketAddress address, EventLoop eventLoop, ChannelHandler handler) {
        return new Bootstrap()
                .group(eventLoop)
                .channelFactory(HAS_EPOLL ? EpollSocketChannel::new : NioSocketChannel::new)
                .disableResolver()
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.RECVBUF_ALLOCATOR, RECEIVE_BUFFERS)
                .handler(handler)
                .connect(address);
    }

    /** Listens on {@code address} until the returned channel or {@code eventLoops} is closed. */
    public static Channel listen(InetSocketAddress address, EventLoopGroup eventLoops, ChannelHandler initializer)
            throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channelFactory(HAS_EPOLL ? EpollServerSocketChannel::new : NioServerSocketChannel::new)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, RECEIVE_BUFFERS)
                .childHandler(initializer)
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on address=%s: %s".formatted(address, binding.cause()), binding.cause());
        }
        return binding.channel();
    }

    /** Precedes {@link #shutDown}, so that no connection is accepted for an event loop that has stopped. */
    public static void stopListening(@Nullable Channel serverChannel) {
        if (serverChannel != null && serverChannel.isOpen()) {
            serverChannel.close().awaitUninterruptibly();
        }
    }

    private static IoHandlerFactory createIoHandlerFactory() {
        return HAS_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }
}
