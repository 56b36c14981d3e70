package io.cinnabar.transport;

import io.cinnabar.client.transport.Backoff;
import io.cinnabar.client.transport.Transport;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.wire.FrameType;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One stream of messages to and from a peer. Whichever side has no connection dials, so a restarted replica never waits
 * for a peer's backoff. If both dial at once, both connections stay: each side sends on its newer one and receives on
 * either, which needs no agreement. Confined to {@link #eventLoop}, except where stated.
 */
final class Lane {
    static final int CONTROL_INDEX = 0;
    static final int PAYLOAD_INDEX = NettyPeerTransport.BULK_LANE_COUNT + 1;

    /** Marks the hello of an {@link ExitNotifier}, whose connection belongs to the control lane but carries nothing. */
    static final int EXIT_INDEX = PAYLOAD_INDEX + 1;

    private static final Backoff DIAL_BACKOFF =
            new Backoff(TimeUnit.MILLISECONDS.toNanos(5), TimeUnit.MILLISECONDS.toNanos(250));

    final Peer peer;
    final int index;
    final EventLoop eventLoop;
    private final NettyPeerTransport transport;
    private final UnreachablePeerLogger unreachableLogger;

    /** At most one dialled and one accepted connection; the newer one is last. */
    private final List<PeerConnection> connections = new ArrayList<>();

    /**
     * Lanes connect moments apart. Messages for this one wait here while another is up, until a dial fails. They also
     * wait until the {@link MemberTable} is durable.
     */
    private final List<byte[][]> awaitingConnection = new ArrayList<>();

    /** The bytes of accepted messages that no connection has taken yet. */
    private final AtomicLong queuedBytes = new AtomicLong();

    private volatile @Nullable PeerConnection sender;
    private @Nullable PeerConnection exitConnection;
    private boolean isDialPending;
    private int dialFailureCount;

    /** Selects among the addresses of the peer's host name. It advances with each failed dial. */
    private int addressIndex;

    Lane(NettyPeerTransport transport, Peer peer, int index, EventLoop eventLoop) {
        this.transport = transport;
        this.peer = peer;
        this.index = index;
        this.eventLoop = eventLoop;
        unreachableLogger = new UnreachablePeerLogger(
                peer.id, message -> LoggerFactory.getLogger(Lane.class).warn("{}", message));
    }

    static boolean isBulk(int laneIndex) {
        return laneIndex != CONTROL_INDEX && laneIndex != PAYLOAD_INDEX;
    }

    /** Thread-safe. */
    boolean isConnected() {
        return sender != null;
    }

    /** Thread-safe. Drops the message, which consists of {@code parts}, if the peer is disconnected or the queue is full. */
    void send(byte[]... parts) {
        int length = Bytes.sumLengths(parts);
        if (length > PeerTransport.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "message length=%d exceeds %d".formatted(length, PeerTransport.MAX_MESSAGE_BYTES));
        }
        PeerConnection connection = sender;
        if (connection == null && !peer.hasConnectedLane()) {
            return;
        }
        long unsentBytes = connection == null ? 0 : connection.getUnsentBytes();
        if (queuedBytes.addAndGet(length) + unsentBytes
                        > transport.getSettings().maxQueuedBytes()
                || !Transport.tryExecute(eventLoop, () -> write(parts))) {
            queuedBytes.addAndGet(-length);
        }
    }

    /** Thread-safe. */
    void handlePeerRestart() {
        Transport.tryExecute(eventLoop, this::closeConnectionsToOldProcess);
    }

    /** Also starts to dial, once the peer has an address. Thread-safe. */
    void handleMemberChange() {
        Transport.tryExecute(eventLoop, () -> {
            for (PeerConnection connection : List.copyOf(connections)) {
                if (connection.isFenced()) {
                    closeConnection(connection, PeerConnection.FENCED_REASON);
                } else {
                    connection.announceChanges();
                }
            }
            writeAwaitingMessages();
            scheduleDial();
        });
    }

    /** Adopts a connection whose handshake is complete. */
    void addConnection(PeerConnection connection) {
        peer.recordProcessId(connection.getPeerProcessId());
        closeConnectionsToOldProcess();
        if (connection.isDialled()) {
            isDialPending = false;
        }
        dialFailureCount = 0;
        unreachableLogger.recordConnection();
        List<PeerConnection> older = List.copyOf(connections);
        connections.add(connection);
        updateSender();
        for (PeerConnection other : older) {
            if (other.isDialled() == connection.isDialled()) {
                closeConnection(other, "a newer connection replaced this one");
            }
        }
    }

    /** Closes the present connections to that process as soon as the connection of its {@link ExitNotifier} closes. */
    void watchExit(PeerConnection connection) {
        List<PeerConnection> watched = connections.stream()
                .filter(other -> other.getPeerProcessId() == connection.getPeerProcessId())
                .toList();
        replaceExitConnection(connection);
        connection.whenClosed(() -> {
            if (exitConnection == connection) {
                watched.forEach(other -> closeConnection(other, "the peer's process has ended"));
            }
        });
    }

    void removeConnection(PeerConnection connection) {
        if (connections.remove(connection)) {
            updateSender();
            scheduleDial();
        }
    }

    void deliver(byte[] message) {
        if (!isBulk(index)) {
            transport.getListener().onControlMessage(peer.id, message);
        } else {
            transport.getListener().onBulkMessage(peer.id, message);
        }
    }

    void handleDialFailure(@Nullable Throwable cause) {
        isDialPending = false;
        dialFailureCount++;
        addressIndex++;
        awaitingConnection.forEach(parts -> queuedBytes.addAndGet(-Bytes.sumLengths(parts)));
        awaitingConnection.clear();
        InetSocketAddress address = peer.findDialAddress();
        if (index == CONTROL_INDEX && sender == null && address != null && !transport.isClosed()) {
            unreachableLogger.recordFailure(address, cause, System.nanoTime());
        }
        scheduleDial();
    }

    private void write(byte[][] parts) {
        awaitingConnection.add(parts);
        writeAwaitingMessages();
    }

    private void writeAwaitingMessages() {
        PeerConnection connection = sender;
        if (connection == null || !transport.getMemberTable().isDurable()) {
            return;
        }
        connection.announceChanges();
        for (byte[][] parts : awaitingConnection) {
            connection.writeFrame(FrameType.PEER_MESSAGE, 0, parts);
            queuedBytes.addAndGet(-Bytes.sumLengths(parts));
        }
        awaitingConnection.clear();
    }

    private void closeConnectionsToOldProcess() {
        for (PeerConnection connection : List.copyOf(connections)) {
            if (connection.getPeerProcessId() != peer.getProcessId()) {
                closeConnection(connection, "the peer restarted");
            }
        }
    }

    private void replaceExitConnection(@Nullable PeerConnection connection) {
        PeerConnection replaced = exitConnection;
        exitConnection = connection;
        if (replaced != null) {
            replaced.abort(new IOException("the watched connections were replaced"));
        }
    }

    private void closeConnection(PeerConnection connection, String reason) {
        connection.abort(new IOException(reason));
        removeConnection(connection);
    }

    private void updateSender() {
        PeerConnection newest = connections.isEmpty() ? null : connections.getLast();
        if (newest == sender) {
            return;
        }
        sender = newest;
        writeAwaitingMessages();
        if (index == CONTROL_INDEX && !transport.isClosed()) {
            if (newest != null) {
                transport.getListener().onConnected(peer.id);
            } else {
                transport.getListener().onDisconnected(peer.id);
                replaceExitConnection(null);
            }
            peer.updateExitNotifier(newest != null);
        }
    }

    private void scheduleDial() {
        if (sender == null
                && !isDialPending
                && !transport.isClosed()
                && !transport.getMemberTable().isReplaced()
                && peer.findDialAddress() != null) {
            isDialPending = true;
            eventLoop.schedule(
                    this::resolveAddress,
                    DIAL_BACKOFF.drawDelayNanos(dialFailureCount, ThreadLocalRandom.current()),
                    TimeUnit.NANOSECONDS);
        }
    }

    private void resolveAddress() {
        InetSocketAddress address = peer.findDialAddress();
        if (address == null) {
            isDialPending = false;
        } else {
            Transport.resolve(address, eventLoop, this::dial);
        }
    }

    private void dial(List<InetSocketAddress> addresses) {
        if (sender != null || transport.isClosed()) {
            isDialPending = false;
            return;
        }
        InetSocketAddress address = addresses.get(Math.floorMod(addressIndex, addresses.size()));
        ChannelFuture connecting = Transport.connect(address, eventLoop, new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                PeerConnection.attach(channel, transport, Lane.this);
            }
        });
        connecting.addListener(ignored -> {
            if (!connecting.isSuccess()) {
                Transport.tryExecute(eventLoop, () -> handleDialFailure(connecting.cause()));
            }
        });
    }
}
