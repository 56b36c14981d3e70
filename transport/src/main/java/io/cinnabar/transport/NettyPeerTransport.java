package io.cinnabar.transport;

import io.cinnabar.client.transport.Transport;
import io.cinnabar.cluster.ClaimKind;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.CurrentLineage;
import io.cinnabar.cluster.PeerListener;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.wire.ConnectionError.Code;
import io.cinnabar.protocol.wire.ConnectionException;
import io.cinnabar.protocol.wire.Member;
import io.cinnabar.protocol.wire.PeerHello;
import io.cinnabar.transport.security.ServerSecurity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects a replica to each peer by a control lane, a payload lane and {@link #BULK_LANE_COUNT} bulk lanes. The first
 * two have a thread each, so that neither the bytes nor the encryption of a state transfer delays a commit.
 */
public final class NettyPeerTransport implements PeerTransport, AutoCloseable {
    /** Part of the protocol: both sides must have the same lanes. */
    public static final int BULK_LANE_COUNT = 4;

    private final ClusterConfiguration configuration;
    private final int replicaId;
    private final ServerSecurity security;
    private final PeerSettings settings;
    private final EventLoop controlLoop;
    private final EventLoop payloadLoop;
    private final EventLoopGroup bulkLoops;
    private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
    private final HandshakeLimiter handshakes = new HandshakeLimiter();
    private volatile @Nullable PeerListener listener;
    private volatile @Nullable MemberTable memberTable;
    private volatile @Nullable Channel serverChannel;
    private volatile @Nullable BiConsumer<Channel, byte[]> readerAcceptor;
    private volatile boolean isClosed;

    /** The claim that was requested before {@link #start}. Guarded by this. */
    private @Nullable ClaimKind earlyClaim;

    /** Like {@link #earlyClaim}. */
    private ReplicaSet earlyRemovedIds = ReplicaSet.EMPTY;

    /** Like {@link #earlyClaim}. */
    private @Nullable CurrentLineage lineage;

    /** Creates a transport that drops every message until {@link #start}. */
    public NettyPeerTransport(
            ClusterConfiguration configuration, int replicaId, ServerSecurity security, PeerSettings settings) {
        for (InetSocketAddress address : settings.dialAddresses().values()) {
            if (!security.isTlsEnabled() && !ServerSecurity.isLoopback(address.getHostString())) {
                throw new IllegalArgumentException(
                        "dialAddress=%s is not on loopback, so it needs TLS".formatted(address));
            }
        }
        this.configuration = configuration;
        this.replicaId = replicaId;
        this.security = security;
        this.settings = settings;
        this.controlLoop = Transport.createSharedEventLoop("core");
        this.payloadLoop = Transport.createSharedEventLoop("peer-payload");
        this.bulkLoops = Transport.createEventLoops("peer-bulk", settings.bulkThreadCount());
        configuration.getReplicaIds().without(replicaId).stream().forEach(this::addPeerIfAbsent);
    }

    /** Listens on the peer port of {@code listenAddress}, and dials every peer. */
    public void start(PeerListener peerListener, MemberTable members, ReplicaAddress listenAddress) throws IOException {
        members.setListeners(() -> handleMemberChange(members), peerListener::onSuperseded);
        listener = peerListener;
        synchronized (this) {
            if (lineage != null) {
                members.setLineage(lineage);
            }
            memberTable = members;
            members.removeReplicas(earlyRemovedIds);
            if (earlyClaim != null) {
                members.claimReplicaId(earlyClaim);
            }
        }
        serverChannel = Transport.listen(listenAddress.resolvePeerAddress(), bulkLoops, new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                PeerConnection.attach(channel, NettyPeerTransport.this, null);
            }
        });
        serverChannel.pipeline().addFirst(handshakes);
        handleMemberChange(members);
    }

    /** Also dials each replica that has become known. */
    private void handleMemberChange(MemberTable members) {
        List<Member> known = members.getMembers();
        for (int peerId = 1; peerId <= known.size(); peerId++) {
            if (peerId != replicaId && known.get(peerId - 1).hasAddress()) {
                addPeerIfAbsent(peerId);
            }
        }
        peers.values().forEach(Peer::handleMemberChange);
    }

    private Peer addPeerIfAbsent(int peerId) {
        return peers.computeIfAbsent(peerId, _ -> new Peer(this, peerId, controlLoop, payloadLoop, bulkLoops));
    }

    /**
     * Returns the thread of the control lanes. Running the replica's core on it saves two wake-ups for each message.
     * Tasks that arrive after {@link #close} are dropped.
     */
    public Executor getControlExecutor() {
        return task -> Transport.tryExecute(controlLoop, task);
    }

    @Override
    public synchronized void setLineage(CurrentLineage newLineage) {
        lineage = newLineage;
    }

    @Override
    public synchronized void claimReplicaId(ClaimKind kind) {
        if (memberTable == null) {
            earlyClaim = kind;
        } else {
            memberTable.claimReplicaId(kind);
        }
    }

    @Override
    public void storeClaims() {
        MemberTable members = memberTable;
        if (members != null) {
            members.storeIfNotDurable();
        }
    }

    @Override
    public synchronized void removeReplicas(ReplicaSet replicaIds) {
        if (memberTable == null) {
            earlyRemovedIds = replicaIds;
        } else {
            memberTable.removeReplicas(replicaIds);
        }
    }

    @Override
    public void sendControl(int peerId, byte[] message) {
        sendControlParts(peerId, message);
    }

    @Override
    public void sendControlParts(int peerId, byte[]... parts) {
        send(peerId, Lane.CONTROL_INDEX, parts);
    }

    @Override
    public void sendPayloadParts(int peerId, byte[]... parts) {
        send(peerId, Lane.PAYLOAD_INDEX, parts);
    }

    @Override
    public void sendBulk(int peerId, int streamIndex, byte[] message) {
        send(peerId, 1 + Math.floorMod(streamIndex, BULK_LANE_COUNT), message);
    }

    @Override
    public void close() {
        isClosed = true;
        Transport.stopListening(serverChannel);
        Transport.shutDown(bulkLoops);
        Transport.shutDown(payloadLoop);
        Transport.shutDown(controlLoop);
        peers.values().forEach(peer -> peer.updateExitNotifier(false));
    }

    /** Passes each accepted connection that starts with {@code READER_HELLO}, and that payload, to {@code acceptor}. */
    public void setReaderAcceptor(BiConsumer<Channel, byte[]> acceptor) {
        readerAcceptor = acceptor;
    }

    void handOverReader(Channel channel, byte[] hello) {
        BiConsumer<Channel, byte[]> acceptor = readerAcceptor;
        if (acceptor == null || !handshakes.completeHandshake(channel)) {
            throw new ConnectionException(
                    Code.TOO_MANY_CONNECTIONS, "replicaId=%d accepts no reader now".formatted(replicaId));
        }
        acceptor.accept(channel, hello);
    }

    boolean isClosed() {
        return isClosed;
    }

    PeerListener getListener() {
        return Objects.requireNonNull(listener, "the transport is not started");
    }

    MemberTable getMemberTable() {
        return Objects.requireNonNull(memberTable, "the transport is not started");
    }

    HandshakeLimiter getHandshakes() {
        return handshakes;
    }

    PeerSettings getSettings() {
        return settings;
    }

    ServerSecurity getSecurity() {
        return security;
    }

    PeerHello createHello(int peerId, int laneIndex) {
        return getMemberTable().createHello(peerId, laneIndex);
    }

    /** Returns the lane that {@code hello} opens, after checking that it comes from that peer and is meant for us. */
    Lane checkHello(PeerHello hello, Channel channel) {
        if (!hello.clusterId().equals(configuration.clusterId())) {
            throw new ConnectionException(
                    Code.WRONG_CLUSTER,
                    "a replica of clusterId=%s reached one of clusterId=%s"
                            .formatted(hello.clusterId(), configuration.clusterId()));
        }
        int senderId = hello.senderId();
        if (senderId < 1
                || senderId > ReplicaSet.MAX_ID
                || senderId == replicaId
                || hello.receiverId() != replicaId
                || hello.laneIndex() > Lane.EXIT_INDEX) {
            throw new ConnectionException(
                    Code.MALFORMED,
                    "replicaId=%d cannot accept senderId=%d, receiverId=%d, laneIndex=%d"
                            .formatted(replicaId, hello.senderId(), hello.receiverId(), hello.laneIndex()));
        }
        long generation = hello.getSenderGeneration();
        if (!security.isReplica(channel, senderId, generation)) {
            throw new ConnectionException(
                    Code.UNAUTHENTICATED,
                    "the certificate is not that of replicaId=%d, generation=%d".formatted(senderId, generation));
        }
        return addPeerIfAbsent(senderId)
                .getLane(hello.laneIndex() == Lane.EXIT_INDEX ? Lane.CONTROL_INDEX : hello.laneIndex());
    }

    /** The membership can include a replica that has not started yet. */
    private void send(int peerId, int laneIndex, byte[]... parts) {
        Peer peer = peers.get(peerId);
        if (peer != null) {
            peer.getLane(laneIndex).send(parts);
        }
    }
}
