package io.cinnabar.server.network;

import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The lanes to one other replica, and what they have in common. Thread-safe. */
final class Peer {
    final int id;
    final InetSocketAddress dialAddress;
    private final List<Lane> lanes = new ArrayList<>();
    private final AtomicLong processId = new AtomicLong();

    Peer(
            NettyPeerTransport transport,
            int id,
            InetSocketAddress dialAddress,
            EventLoopGroup controlLoops,
            EventLoopGroup bulkLoops) {
        this.id = id;
        this.dialAddress = dialAddress;
        for (int index = 0; index <= NettyPeerTransport.BULK_LANE_COUNT; index++) {
            lanes.add(
                    new Lane(transport, this, index, (index == Lane.CONTROL_INDEX ? controlLoops : bulkLoops).next()));
        }
    }

    void start() {
        lanes.forEach(Lane::start);
    }

    Lane getLane(int index) {
        return lanes.get(index);
    }

    boolean hasConnectedLane() {
        return lanes.stream().anyMatch(Lane::isConnected);
    }

    long getProcessId() {
        return processId.get();
    }

    /** After a power loss the old process closed nothing, so its connections are dropped when the new one appears. */
    void recordProcessId(long newProcessId) {
        if (processId.getAndSet(newProcessId) != newProcessId) {
            lanes.forEach(Lane::handlePeerRestart);
        }
    }
}
