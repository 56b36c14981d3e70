package io.cinnabar.transport;

import io.cinnabar.client.transport.FramedConnection;
import io.cinnabar.client.transport.Transport;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.ReaderHello;
import io.cinnabar.protocol.wire.ReaderIds;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One TCP connection of a {@link ReaderLink}. Confined to the channel's event loop, except where stated. */
final class ReaderConnection extends FramedConnection {
    private static final long TICK_MILLIS = 500;

    /** Counts ticks and not time, so that a process that was paused does not take its own pause for silence. */
    private static final int MAX_SILENT_TICK_COUNT = 6;

    /** Two readers need their connections only while one is a publisher or a source of the other. */
    private static final int MAX_IDLE_TICK_COUNT = 60;

    /** Above a publisher's window and a source's responses, so only a reader that has stopped reading loses messages. */
    private static final int MAX_QUEUED_BYTES = 16 << 20;

    /** The frame id of a bulk message, which any lane may carry. */
    private static final int BULK_FRAME_ID = 1;

    private final NettyReaderTransport transport;
    private final boolean isDialled;

    /** The bytes of accepted messages that the event loop has not written yet. */
    private final AtomicLong queuedBytes = new AtomicLong();

    /** Is null on an accepted connection until its hello. */
    private @Nullable ReaderLink link;

    private volatile int laneIndex;
    private @Nullable Future<?> ticker;
    private boolean hasReceivedHello;
    private boolean isJoined;
    private int silentTickCount;
    private int idleTickCount;
    private int sentRevocationCount;

    private ReaderConnection(
            Channel channel, NettyReaderTransport transport, @Nullable ReaderLink dialler, int laneIndex) {
        super(channel);
        this.transport = transport;
        this.laneIndex = laneIndex;
        link = dialler;
        isDialled = dialler != null;
    }

    /** {@code dialler} is null for an accepted channel, whose hello then names the lane. */
    static void attach(Channel channel, NettyReaderTransport transport, @Nullable ReaderLink dialler, int laneIndex) {
        transport.getSecurity().securePeerChannel(channel, dialler != null);
        channel.pipeline().addLast(new ReaderConnection(channel, transport, dialler, laneIndex));
    }

    /** Takes over a channel that a voter has accepted, and on which it has received {@code hello}. */
    static void adopt(Channel channel, NettyReaderTransport transport, ReaderHello hello) {
        transport.checkHello(hello, channel, /* isDialled= */ false);
        ReaderConnection connection = new ReaderConnection(channel, transport, null, 0);
        channel.pipeline().addLast(connection);
        connection.accept(hello);
    }

    /** Thread-safe. */
    boolean isDialled() {
        return isDialled;
    }

    /** Thread-safe. */
    int getLaneIndex() {
        return laneIndex;
    }

    /** Thread-safe. Drops the message, which consists of {@code parts}, if the queue is full. */
    void sendMessage(boolean isBulk, byte[]... parts) {
        int length = Bytes.sumLengths(parts);
        Runnable write = () -> {
            idleTickCount = 0;
            writeFrame(FrameType.PEER_MESSAGE, isBulk ? BULK_FRAME_ID : 0, parts);
            queuedBytes.addAndGet(-length);
        };
        if (queuedBytes.addAndGet(length) + getUnsentBytes() > MAX_QUEUED_BYTES
                || !Transport.tryExecute(channel.eventLoop(), write)) {
            queuedBytes.addAndGet(-length);
        }
    }

    /** Thread-safe. */
    void closeLater() {
        Transport.tryExecute(channel.eventLoop(), () -> abort(new IOException("the control connection has closed")));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        startTicker();
        if (link != null) {
            sendHello(link);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        stopTicker();
        if (link != null && isJoined) {
            link.removeConnection(this);
        } else if (link != null && isDialled) {
            link.handleDialFailure(laneIndex, getCloseCause());
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        silentTickCount = isJoined ? 0 : silentTickCount;
        super.channelRead(context, message);
    }

    @Override
    protected void handleFrame(FrameType type, int frameId, byte[] payload) {
        if (link != null && isJoined && type == FrameType.PEER_MESSAGE) {
            idleTickCount = 0;
            if (frameId == BULK_FRAME_ID) {
                transport.getListener().onBulkMessage(link.peerId, payload);
            } else {
                transport.getListener().onControlMessage(link.peerId, payload);
            }
        } else if (!hasReceivedHello && type == FrameType.READER_HELLO) {
            handleHello(ReaderHello.decode(payload));
        } else if (link == null || !isJoined || type != FrameType.PING) {
            throw createUnexpectedFrameError(type);
        } else if (!ReaderIds.isReader(link.peerId)) {
            // A reader's key is less protected than a voter's, so it cannot revoke a token.
            transport.getSecurity().getRevokedTokens().receiveHashes(payload);
        }
    }

    private void handleHello(ReaderHello hello) {
        transport.checkHello(hello, channel, isDialled);
        if (link == null && transport.getHandshakes().completeHandshake(channel)) {
            accept(hello);
        } else if (link != null && hello.senderId() == link.peerId && hello.laneIndex() == laneIndex) {
            hasReceivedHello = true;
            joinLink(link);
        } else {
            abort(new IOException("cannot complete the handshake of " + hello));
        }
    }

    /** The dialler sends nothing more until it has the answer, so the channel is idle while it changes threads. */
    private void accept(ReaderHello hello) {
        hasReceivedHello = true;
        laneIndex = hello.laneIndex();
        ReaderLink target = transport.getLink(hello.senderId());
        link = target;
        stopTicker();
        channel.deregister()
                .addListener(_ -> transport
                        .getEventLoop(laneIndex)
                        .register(channel)
                        .addListener(registration -> {
                            if (registration.isSuccess() && channel.isActive()) {
                                sendHello(target);
                                startTicker();
                                joinLink(target);
                            }
                        }));
    }

    private void sendHello(ReaderLink target) {
        writeFrame(
                FrameType.READER_HELLO,
                0,
                transport.createHello(target.peerId, laneIndex).encode());
    }

    private void joinLink(ReaderLink target) {
        isJoined = true;
        silentTickCount = 0;
        setFrameLimits(PeerTransport.MAX_MESSAGE_BYTES, PeerTransport.MAX_MESSAGE_BYTES);
        sendRevocations();
        target.addConnection(this);
    }

    private void sendRevocations() {
        if (laneIndex == ReaderLink.CONTROL_INDEX) {
            sentRevocationCount = transport
                    .getSecurity()
                    .getRevokedTokens()
                    .sendHashes(sentRevocationCount, hashes -> writeFrame(FrameType.PING, 0, hashes));
        }
    }

    private void startTicker() {
        ticker =
                channel.eventLoop().scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void stopTicker() {
        if (ticker != null) {
            ticker.cancel(false);
        }
    }

    private void tick() {
        boolean isControl = laneIndex == ReaderLink.CONTROL_INDEX;
        if (++silentTickCount > MAX_SILENT_TICK_COUNT || (isControl && ++idleTickCount > MAX_IDLE_TICK_COUNT)) {
            abort(new IOException("the connection is silent or idle"));
        } else if (link != null && isJoined) {
            sendRevocations();
            if (getUnsentBytes() == 0) {
                writeFrame(FrameType.PING, 0, NO_PAYLOAD);
            }
            if (isControl && isDialled) {
                link.dialBulkLanes();
            }
        }
    }
}
