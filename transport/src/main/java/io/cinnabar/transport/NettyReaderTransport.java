package io.cinnabar.transport;

import io.cinnabar.client.transport.Transport;
import io.cinnabar.cluster.PeerListener;
import io.cinnabar.cluster.ReaderTransport;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.wire.ConnectionError.Code;
import io.cinnabar.protocol.wire.ConnectionException;
import io.cinnabar.protocol.wire.ReaderHello;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.transport.security.ServerSecurity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Connects readers to voters and to each other, on the peer ports. On a voter it has threads of its own, so that no
 * commit waits while a reader's bytes are encrypted or sent.
 */
public final class NettyReaderTransport implements ReaderTransport, AutoCloseable {
    private static final int BULK_THREAD_COUNT = 2;

    private final UUID clusterId;
    private final int memberId;
    private final ServerSecurity security;
    private final EventLoop controlLoop;
    private final EventLoopGroup bulkLoops = Transport.createEventLoops("reader-bulk", BULK_THREAD_COUNT);
    private final HandshakeLimiter handshakes = new HandshakeLimiter();
    private final Map<Integer, ReaderLink> linksByMemberId = new ConcurrentHashMap<>();
    private volatile Map<Integer, ReplicaAddress> addressesByMemberId = Map.of();
    private volatile @Nullable PeerListener listener;
    private volatile @Nullable Channel serverChannel;

    /** Creates a transport that drops every message until it is started. */
    public NettyReaderTransport(UUID clusterId, int memberId, ServerSecurity security) {
        this.clusterId = clusterId;
        this.memberId = memberId;
        this.security = security;
        controlLoop = Transport.createSharedEventLoop(ReaderIds.isReader(memberId) ? "core" : "reader-io");
    }

    /** Accepts the readers that connect to the peer port of a voter's {@code peerTransport}. */
    public void start(PeerListener newListener, NettyPeerTransport peerTransport) {
        listener = newListener;
        peerTransport.setReaderAcceptor(
                (channel, hello) -> ReaderConnection.adopt(channel, this, ReaderHello.decode(hello)));
    }

    /** Listens on the peer port of a reader's {@code listenAddress}. */
    public void start(PeerListener newListener, ReplicaAddress listenAddress) throws IOException {
        listener = newListener;
        Channel listening = Transport.listen(listenAddress.resolvePeerAddress(), bulkLoops, new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                ReaderConnection.attach(channel, NettyReaderTransport.this, null, 0);
            }
        });
        listening.pipeline().addFirst(handshakes);
        serverChannel = listening;
    }

    /** See {@link NettyPeerTransport#getControlExecutor}. */
    public Executor getControlExecutor() {
        return task -> Transport.tryExecute(controlLoop, task);
    }

    @Override
    public void setAddresses(Map<Integer, ReplicaAddress> addresses) {
        addressesByMemberId = Map.copyOf(addresses);
    }

    @Override
    public void sendControl(int peerId, byte[] message) {
        sendControlParts(peerId, message);
    }

    @Override
    public void sendControlParts(int peerId, byte[]... parts) {
        getLink(peerId).sendControl(parts);
    }

    @Override
    public void sendBulk(int peerId, int streamIndex, byte[] message) {
        getLink(peerId).sendBulk(streamIndex, message);
    }

    @Override
    public void close() {
        Transport.stopListening(serverChannel);
        Transport.shutDown(bulkLoops);
        Transport.shutDown(controlLoop);
    }

    ReaderLink getLink(int peerId) {
        return linksByMemberId.computeIfAbsent(peerId, _ -> new ReaderLink(this, peerId));
    }

    PeerListener getListener() {
        return Objects.requireNonNull(listener, "the transport is not started");
    }

    ServerSecurity getSecurity() {
        return security;
    }

    HandshakeLimiter getHandshakes() {
        return handshakes;
    }

    EventLoop getEventLoop(int laneIndex) {
        return laneIndex == ReaderLink.CONTROL_INDEX ? controlLoop : bulkLoops.next();
    }

    /** Returns null if this member must not dial the peer. */
    @Nullable
    ReplicaAddress findAddress(int peerId) {
        return listener == null ? null : addressesByMemberId.get(peerId);
    }

    ReaderHello createHello(int peerId, int laneIndex) {
        return new ReaderHello(clusterId, memberId, peerId, laneIndex);
    }

    /** Checks that {@code hello} comes from its sender and is meant for this member. */
    void checkHello(ReaderHello hello, Channel channel, boolean isDialled) {
        if (!hello.clusterId().equals(clusterId)) {
            throw new ConnectionException(
                    Code.WRONG_CLUSTER,
                    "a member of clusterId=%s reached one of clusterId=%s".formatted(hello.clusterId(), clusterId));
        }
        if (hello.receiverId() != memberId
                || hello.senderId() == memberId
                || hello.laneIndex() >= ReaderLink.LANE_COUNT
                || (!isDialled && !ReaderIds.isReader(hello.senderId()))) {
            throw new ConnectionException(
                    Code.MALFORMED, "%s cannot accept %s".formatted(ReaderIds.formatName(memberId), hello));
        }
        // A machine that was replaced follows no leader, so its generation need not be checked.
        if (!security.isReplica(channel, hello.senderId(), 0)) {
            throw new ConnectionException(
                    Code.UNAUTHENTICATED, "the certificate is not that of " + ReaderIds.formatName(hello.senderId()));
        }
    }
}
