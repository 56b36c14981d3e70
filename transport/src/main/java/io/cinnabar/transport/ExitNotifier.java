package io.cinnabar.transport;

import io.cinnabar.client.transport.FramedConnection;
import io.cinnabar.client.transport.Transport;
import io.cinnabar.protocol.wire.FrameType;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells one peer at once when this process dies, by an idle connection that only a {@link PrivateDescriptor} keeps open.
 * The lanes close 50 ms or more later, and the election would wait for that. Without this connection a failover is only
 * slower, so each address is dialled once. Confined to {@link #eventLoop}, except where stated.
 */
final class ExitNotifier {
    /** Lets the lanes' handshakes, and a rejoin's first steps, go first. */
    private static final long DIAL_DELAY_MILLIS = 1000;

    private final NettyPeerTransport transport;
    private final Peer peer;
    private final EventLoop eventLoop;
    private volatile boolean isClosed;
    private @Nullable Channel dialledChannel;
    private volatile @Nullable PrivateDescriptor descriptor;

    /** Dials after a delay. Thread-safe. */
    ExitNotifier(NettyPeerTransport transport, Peer peer, EventLoop eventLoop) {
        this.transport = transport;
        this.peer = peer;
        this.eventLoop = eventLoop;
        Runnable dialTask = () -> {
            InetSocketAddress address = peer.findDialAddress();
            if (address != null) {
                Transport.resolve(address, eventLoop, this::dial);
            }
        };
        Transport.tryExecute(eventLoop, () -> eventLoop.schedule(dialTask, DIAL_DELAY_MILLIS, TimeUnit.MILLISECONDS));
    }

    /** Makes the peer drop the control connections that it had at the handshake. Thread-safe. */
    void close() {
        isClosed = true;
        closeDescriptor();
        Transport.tryExecute(eventLoop, () -> {
            if (dialledChannel != null) {
                dialledChannel.close();
            }
        });
    }

    private void closeDescriptor() {
        PrivateDescriptor held = descriptor;
        if (held != null) {
            held.close();
        }
    }

    private void dial(List<InetSocketAddress> addresses) {
        if (addresses.isEmpty() || isClosed || transport.isClosed()) {
            return;
        }
        ChannelInitializer<Channel> initializer = new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                transport.getSecurity().securePeerChannel(channel, true);
                channel.pipeline().addLast(new Handshake(channel));
            }
        };
        ChannelFuture connecting = Transport.connect(addresses.getFirst(), eventLoop, initializer);
        dialledChannel = connecting.channel();
        connecting.addListener(_ -> {
            if (!connecting.isSuccess()) {
                Transport.tryExecute(eventLoop, () -> dial(addresses.subList(1, addresses.size())));
            }
        });
    }

    private final class Handshake extends FramedConnection {
        Handshake(Channel channel) {
            super(channel);
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            writeFrame(
                    FrameType.PEER_HELLO,
                    0,
                    transport.createHello(peer.id, Lane.EXIT_INDEX).encode());
        }

        /** Without a private descriptor the channel stays open, because its closing would be a false alarm. */
        @Override
        protected void handleFrame(FrameType type, int frameId, byte[] payload) {
            if (type == FrameType.PEER_HELLO && channel.isOpen() && channel instanceof UnixChannel socket) {
                descriptor = PrivateDescriptor.tryCopy(socket.fd().intValue());
                if (descriptor != null) {
                    abort(new IOException("a private descriptor holds the socket"));
                }
                if (isClosed) {
                    closeDescriptor();
                }
            }
        }
    }
}
