package io.cinnabar.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the accepted peer connections that have not identified themselves, which use the descriptors that {@link
 * DescriptorGuard} reserves. It runs in the listening channel's pipeline. Thread-safe.
 */
final class HandshakeLimiter extends ChannelInboundHandlerAdapter {
    /** Above the 42 connections that the peers of a cluster of seven open together. */
    static final int MAX_HANDSHAKE_COUNT = 64;

    /** Oldest first. */
    private final Map<Channel, InetAddress> addressesByChannel = new LinkedHashMap<>();

    /** Each keeps its descriptor until its own event loop has closed it. */
    private final Set<Channel> evictedChannels = new HashSet<>();

    @Override
    public synchronized void channelRead(ChannelHandlerContext context, Object message) {
        Channel connection = (Channel) message;
        if (evictedChannels.size() >= MAX_HANDSHAKE_COUNT
                || !(connection.remoteAddress() instanceof InetSocketAddress address)) {
            connection.unsafe().closeForcibly();
            return;
        }
        if (addressesByChannel.size() >= MAX_HANDSHAKE_COUNT) {
            evictChannel();
        }
        addressesByChannel.put(connection, address.getAddress());
        connection.closeFuture().addListener(_ -> removeChannel(connection));
        context.fireChannelRead(connection);
    }

    /** Exempts an accepted channel from the limit. Returns false if it is being closed. */
    synchronized boolean completeHandshake(Channel channel) {
        addressesByChannel.remove(channel);
        return !evictedChannels.contains(channel);
    }

    private synchronized void removeChannel(Channel channel) {
        addressesByChannel.remove(channel);
        evictedChannels.remove(channel);
    }

    /** Closes the oldest channel of the address that has the most, so that a flood from one host spares the peers. */
    private void evictChannel() {
        Map<InetAddress, Integer> counts = new HashMap<>();
        addressesByChannel.values().forEach(address -> counts.merge(address, 1, Integer::sum));
        Channel oldest = Collections.max(
                addressesByChannel.keySet(),
                Comparator.comparingInt(channel -> counts.getOrDefault(addressesByChannel.get(channel), 0)));
        addressesByChannel.remove(oldest);
        evictedChannels.add(oldest);
        oldest.close();
    }
}
