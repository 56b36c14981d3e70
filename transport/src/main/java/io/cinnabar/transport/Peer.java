package io.cinnabar.transport;

import io.cinnabar.cluster.ReplicaAddress;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The lanes to one other replica, and what they have in common. Thread-safe. */
final class Peer {
    final int id;
    private final @Nullable InetSocketAddress proxyAddress;
    private final List<Lane> lanes = new ArrayList<>();
    private final AtomicLong processId = new AtomicLong();
    private final NettyPeerTransport transport;
    private final EventLoop notifierLoop;
    private @Nullable ExitNotifier exitNotifier;

    Peer(NettyPeerTransport transport, int id, EventLoop controlLoop, EventLoop payloadLoop, EventLoopGroup bulkLoops) {
        this.id = id;
        this.transport = transport;
        notifierLoop = bulkLoops.next();
        proxyAddress = transport.getSettings().dialAddresses().get(id);
        for (int index = 0; index <= Lane.PAYLOAD_INDEX; index++) {
            EventLoop eventLoop = switch (index) {
                case Lane.CONTROL_INDEX -> controlLoop;
                case Lane.PAYLOAD_INDEX -> payloadLoop;
                default -> bulkLoops.next();
            };
            lanes.add(new Lane(transport, this, index, eventLoop));
        }
    }

    /** Returns null if the peer is removed, or its address is unknown. */
    @Nullable
    InetSocketAddress findDialAddress() {
        ReplicaAddress address = transport.getMemberTable().findAddress(id);
        if (address == null) {
            return null;
        }
        return proxyAddress != null ? proxyAddress : address.getPeerAddress();
    }

    void handleMemberChange() {
        lanes.forEach(Lane::handleMemberChange);
    }

    /** A notifier lasts as long as the control lane stays connected. */
    synchronized void updateExitNotifier(boolean isConnected) {
        if (isConnected && exitNotifier == null) {
            exitNotifier = new ExitNotifier(transport, this, notifierLoop);
        } else if (!isConnected && exitNotifier != null) {
            exitNotifier.close();
            exitNotifier = null;
        }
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
