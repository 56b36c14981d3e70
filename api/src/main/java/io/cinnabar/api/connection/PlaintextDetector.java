package io.cinnabar.api.connection;

import io.cinnabar.client.transport.FramedConnection;
import io.cinnabar.protocol.wire.ConnectionError;
import io.cinnabar.protocol.wire.FrameType;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Precedes TLS, and tells a client that does not use it why it is refused; TLS itself would just close. */
final class PlaintextDetector extends ChannelInboundHandlerAdapter {
    private static final byte TLS_HANDSHAKE_RECORD = 0x16;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (input.getByte(input.readerIndex()) == TLS_HANDSHAKE_RECORD) {
            context.pipeline().remove(this);
            context.fireChannelRead(input);
            return;
        }
        input.release();
        byte[] error = new ConnectionError(
                        ConnectionError.Code.UNAUTHENTICATED, "this cluster requires TLS; set certificate-authority")
                .encode();
        ByteBuf output =
                FramedConnection.encodeFrame(context.alloc().buffer(), FrameType.ERROR, 0, error, error.length);
        context.writeAndFlush(output).addListener(sent -> context.close());
    }
}
