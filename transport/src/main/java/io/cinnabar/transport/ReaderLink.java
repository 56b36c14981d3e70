package io.cinnabar.transport;

import io.cinnabar.client.transport.Transport;
import io.cinnabar.cluster.ReplicaAddress;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The connections between this member and one other, of which at least one is a reader. Two readers may both have dialled:
 * each then sends on the newest connection of a lane, and receives on all. Thread-safe.
 */
final class ReaderLink {
    static final int CONTROL_INDEX = 0;
    static final int LANE_COUNT = 3;

    private static final long REDIAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_AWAITING_COUNT = 64;

    final int peerId;
    private final NettyReaderTransport transport;
    private final UnreachablePeerLogger unreachableLogger;

    // Guarded by this.
    private final List<ReaderConnection> connections = new ArrayList<>();
    private final List<byte[][]> awaitingConnection = new ArrayList<>();
    private final boolean[] isDiallingByLane = new boolean[LANE_COUNT];
    private long nextDialNanos = System.nanoTime();

    /** Selects among the addresses of the peer's host name. It advances with each failed dial. */
    private int addressIndex;

    ReaderLink(NettyReaderTransport transport, int peerId) {
        this.transport = transport;
        this.peerId = peerId;
        unreachableLogger = new UnreachablePeerLogger(
                peerId, message -> LoggerFactory.getLogger(ReaderLink.class).warn("{}", message));
    }

    /** Without a connection a reader dials, and keeps a few messages until that ends. */
    synchronized void sendControl(byte[][] parts) {
        ReaderConnection connection = findConnection(CONTROL_INDEX);
        if (connection != null) {
            connection.sendMessage(false, parts);
            return;
        }
        if (System.nanoTime() - nextDialNanos >= 0) {
            dial(CONTROL_INDEX);
        }
        if (isDiallingByLane[CONTROL_INDEX] && awaitingConnection.size() < MAX_AWAITING_COUNT) {
            awaitingConnection.add(parts);
        }
    }

    /** The bulk lanes connect after the control lane, which takes their place until then. */
    synchronized void sendBulk(int streamIndex, byte[] message) {
        ReaderConnection connection = findConnection(1 + Math.floorMod(streamIndex, LANE_COUNT - 1));
        connection = connection == null ? findConnection(CONTROL_INDEX) : connection;
        if (connection != null) {
            connection.sendMessage(true, message);
        }
    }

    /** Adopts a connection whose handshake is complete. */
    synchronized void addConnection(ReaderConnection connection) {
        connections.add(connection);
        if (connection.isDialled()) {
            isDiallingByLane[connection.getLaneIndex()] = false;
        }
        if (connection.getLaneIndex() == CONTROL_INDEX) {
            unreachableLogger.recordConnection();
            awaitingConnection.forEach(parts -> connection.sendMessage(false, parts));
            awaitingConnection.clear();
            if (connection.isDialled()) {
                dialBulkLanes();
            }
        }
    }

    synchronized void removeConnection(ReaderConnection connection) {
        connections.remove(connection);
        if (connection.getLaneIndex() == CONTROL_INDEX && findConnection(CONTROL_INDEX) == null) {
            connections.forEach(ReaderConnection::closeLater);
            transport.getListener().onDisconnected(peerId);
        }
    }

    synchronized void dialBulkLanes() {
        for (int laneIndex = 1; laneIndex < LANE_COUNT; laneIndex++) {
            if (findConnection(laneIndex) == null) {
                dial(laneIndex);
            }
        }
    }

    synchronized void handleDialFailure(int laneIndex, @Nullable Throwable cause) {
        isDiallingByLane[laneIndex] = false;
        ReplicaAddress address = transport.findAddress(peerId);
        if (laneIndex == CONTROL_INDEX && findConnection(CONTROL_INDEX) == null) {
            addressIndex++;
            nextDialNanos = System.nanoTime() + REDIAL_DELAY_NANOS;
            awaitingConnection.clear();
            transport.getListener().onDisconnected(peerId);
            if (address != null) {
                unreachableLogger.recordFailure(address.getPeerAddress(), cause, System.nanoTime());
            }
        }
    }

    private @Nullable ReaderConnection findConnection(int laneIndex) {
        for (int index = connections.size() - 1; index >= 0; index--) {
            if (connections.get(index).getLaneIndex() == laneIndex) {
                return connections.get(index);
            }
        }
        return null;
    }

    private void dial(int laneIndex) {
        ReplicaAddress address = transport.findAddress(peerId);
        if (address == null || isDiallingByLane[laneIndex]) {
            return;
        }
        isDiallingByLane[laneIndex] = true;
        EventLoop eventLoop = transport.getEventLoop(laneIndex);
        int chosenIndex = addressIndex;
        Transport.resolve(address.getPeerAddress(), eventLoop, resolved -> {
            ChannelFuture connecting = Transport.connect(
                    resolved.get(Math.floorMod(chosenIndex, resolved.size())), eventLoop, new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            ReaderConnection.attach(channel, transport, ReaderLink.this, laneIndex);
                        }
                    });
            connecting.addListener(_ -> {
                if (!connecting.isSuccess()) {
                    handleDialFailure(laneIndex, connecting.cause());
                }
            });
        });
    }
}
