package io.cinnabar.api.connection;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes an accepted connection that would take a file descriptor reserved for files and peers: a replica that cannot
 * open a file stops. It runs in a listening channel's pipeline, so a burst of connections cannot overtake it.
 */
public final class DescriptorGuard extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(DescriptorGuard.class);

    /** Two for each data file of two checkpoints of 64 GiB. */
    private static final int MAX_RESERVED_COUNT = 4096;

    /** Shared by all listeners, because the limit is the process's. */
    private static final Semaphore PERMITS = new Semaphore(computeConnectionLimit());

    private DescriptorGuard() {}

    /** Guards the connections that {@code serverChannel} accepts from now on. */
    public static void guardListener(Channel serverChannel) {
        serverChannel.pipeline().addFirst(new DescriptorGuard());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Channel connection = (Channel) message;
        if (PERMITS.tryAcquire()) {
            connection.closeFuture().addListener(_ -> PERMITS.release());
            context.fireChannelRead(connection);
        } else {
            connection.unsafe().closeForcibly();
            LOGGER.warn("closed a new connection, because the limit on open files (ulimit -n) permits no more");
        }
    }

    private static int computeConnectionLimit() {
        long descriptorCount = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
        long reservedCount = Math.min(MAX_RESERVED_COUNT, descriptorCount / 2);
        return Math.clamp(descriptorCount - reservedCount, 1, Integer.MAX_VALUE);
    }
}
