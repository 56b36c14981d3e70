package io.cinnabar.transport;

import io.cinnabar.client.transport.FramedConnection;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.wire.ConnectionException;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.PeerHello;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One TCP connection of a {@link Lane}: its handshake and heartbeats. Confined to the channel's event loop. */
final class PeerConnection extends FramedConnection {
    static final String FENCED_REASON = "the machine or process at one end of the connection was replaced";

    private static final int TICKS_PER_SILENCE_TIMEOUT = 6;

    private final NettyPeerTransport transport;

    /** The lane that dialled; null for an accepted connection. */
    private final @Nullable Lane dialler;

    /** Null until the handshake is complete. */
    private @Nullable Lane lane;

    private @Nullable Future<?> ticker;
    private boolean hasReceivedHello;

    /** The last one that was accepted. */
    private @Nullable PeerHello peerHello;

    private @Nullable PeerHello sentHello;

    /** Counts ticks and not time, so that a process that was paused does not take its own pause for silence. */
    private int silentTickCount;

    private int sentRevocationCount;

    private PeerConnection(Channel channel, NettyPeerTransport transport, @Nullable Lane dialler) {
        super(channel);
        this.transport = transport;
        this.dialler = dialler;
        setFrameLimits(PeerHello.MAX_BYTES, Frame.MAX_HANDSHAKE_BYTES);
    }

    static void attach(Channel channel, NettyPeerTransport transport, @Nullable Lane dialler) {
        transport.getSecurity().securePeerChannel(channel, dialler != null);
        channel.pipeline().addLast(new PeerConnection(channel, transport, dialler));
    }

    boolean isDialled() {
        return dialler != null;
    }

    long getPeerProcessId() {
        return peerHello == null ? 0 : peerHello.processId();
    }

    /** Returns whether the machine or the process at either end has a successor. */
    boolean isFenced() {
        return peerHello != null && transport.getMemberTable().isFenced(peerHello);
    }

    /** Repeats the hello if a member or the version has changed since the last one. */
    void announceChanges() {
        if (lane != null && (sentHello == null || !transport.getMemberTable().isCurrent(sentHello))) {
            sendHello(lane);
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        startTicker();
        if (dialler != null) {
            sendHello(dialler);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        stopTicker();
        if (lane != null) {
            lane.removeConnection(this);
        } else if (dialler != null) {
            dialler.handleDialFailure(getCloseCause());
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (lane != null) {
            silentTickCount = 0;
        }
        super.channelRead(context, message);
    }

    @Override
    protected void handleFrame(FrameType type, int frameId, byte[] payload) {
        if (isFenced()) {
            abort(new IOException(FENCED_REASON));
        } else if (lane != null && type == FrameType.PEER_MESSAGE) {
            lane.deliver(payload);
        } else if (lane != null && type == FrameType.PEER_HELLO) {
            handleRepeatedHello(lane, PeerHello.decode(payload));
        } else if (!hasReceivedHello && type == FrameType.PEER_HELLO) {
            hasReceivedHello = true;
            handleHello(PeerHello.decode(payload));
        } else if (!hasReceivedHello && dialler == null && type == FrameType.READER_HELLO) {
            hasReceivedHello = true;
            // The reader sends nothing more until it has an answer.
            transport.handOverReader(channel, payload);
            stopTicker();
            channel.pipeline().remove(this);
        } else if (lane != null && type == FrameType.PING) {
            transport.getSecurity().getRevokedTokens().receiveHashes(payload);
        } else {
            throw createUnexpectedFrameError(type);
        }
    }

    private void handleHello(PeerHello hello) {
        Lane target = transport.checkHello(hello, channel);
        if (target.peer.getLane(Lane.CONTROL_INDEX).isConnected()) {
            transport.getMemberTable().refuseIfDuplicate(hello, target.peer.getProcessId());
        }
        try {
            transport.getMemberTable().acceptHello(hello);
        } catch (ConnectionException refusal) {
            // From this hello a replaced machine learns of its successor, and a forked replica of the other history.
            sendHello(target);
            throw refusal;
        }
        peerHello = hello;
        if (dialler == null && !transport.getHandshakes().completeHandshake(channel)) {
            abort(new IOException("too many connections are in their handshake"));
        } else if (dialler == null) {
            moveToEventLoopOf(target, hello.laneIndex() == Lane.EXIT_INDEX);
        } else if (dialler == target) {
            joinLane(target);
        } else {
            throw new MalformedMessageException("expected replicaId=%d, laneIndex=%d, but replicaId=%d, laneIndex=%d"
                    .formatted(dialler.peer.id, dialler.index, hello.senderId(), hello.laneIndex()));
        }
    }

    private void handleRepeatedHello(Lane target, PeerHello hello) {
        if (transport.checkHello(hello, channel) != target) {
            throw createUnexpectedFrameError(FrameType.PEER_HELLO);
        }
        transport.getMemberTable().acceptHello(hello);
        peerHello = hello;
    }

    private void sendHello(Lane target) {
        PeerHello hello = transport.createHello(target.peer.id, target.index);
        sentHello = hello;
        writeFrame(FrameType.PEER_HELLO, 0, hello.encode());
    }

    /** The dialler sends nothing more until it has our answer, so the channel is idle while it changes threads. */
    private void moveToEventLoopOf(Lane target, boolean isExitNotifier) {
        stopTicker();
        channel.deregister()
                .addListener(deregistration -> target.eventLoop
                        .register(channel)
                        .addListener(registration -> {
                            if (registration.isSuccess() && channel.isActive() && getCloseCause() == null) {
                                sendHello(target);
                                if (isExitNotifier) {
                                    target.watchExit(this);
                                } else {
                                    startTicker();
                                    joinLane(target);
                                }
                            } else if (registration.isSuccess()) {
                                abort(new IOException("the connection failed during its handshake"));
                            }
                        }));
    }

    private void joinLane(Lane target) {
        if (isFenced()) {
            abort(new IOException(FENCED_REASON));
            return;
        }
        lane = target;
        silentTickCount = 0;
        setFrameLimits(PeerTransport.MAX_MESSAGE_BYTES, PeerTransport.MAX_MESSAGE_BYTES);
        sendRevocations(target);
        target.addConnection(this);
        announceChanges();
    }

    private void sendRevocations(Lane target) {
        if (target.index == Lane.CONTROL_INDEX) {
            sentRevocationCount = transport
                    .getSecurity()
                    .getRevokedTokens()
                    .sendHashes(sentRevocationCount, hashes -> writeFrame(FrameType.PING, 0, hashes));
        }
    }

    private void startTicker() {
        long intervalNanos = transport.getSettings().silenceTimeout().toNanos() / TICKS_PER_SILENCE_TIMEOUT;
        ticker = channel.eventLoop()
                .scheduleWithFixedDelay(this::tick, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
    }

    private void stopTicker() {
        if (ticker != null) {
            ticker.cancel(false);
        }
    }

    private void tick() {
        if (++silentTickCount > TICKS_PER_SILENCE_TIMEOUT) {
            abort(new IOException("nothing received for silenceTimeout="
                    + transport.getSettings().silenceTimeout()));
        } else if (lane != null) {
            sendRevocations(lane);
            if (getUnsentBytes() == 0) {
                writeFrame(FrameType.PING, 0, NO_PAYLOAD);
            }
        }
    }
}
