package io.cinnabar.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;

/**
 * Leaves pipelined requests undecoded while paused, and stops reading once one has arrived, so that TCP slows down the
 * client. A client that waits for each response never causes a change of the socket's registration.
 */
final class PausableRequestDecoder extends HttpRequestDecoder {
    private static final int MAX_LINE_BYTES = 4096;
    private static final int MAX_HEADER_BYTES = 8192;

    /** A parsed field takes about 140 bytes besides its text. Trailers count too. */
    private static final int MAX_FIELD_COUNT = 100;

    private boolean isPaused;
    private int fieldCount;

    PausableRequestDecoder() {
        super(new HttpDecoderConfig().setMaxInitialLineLength(MAX_LINE_BYTES).setMaxHeaderSize(MAX_HEADER_BYTES));
    }

    void pause() {
        isPaused = true;
    }

    void resume(ChannelHandlerContext context) {
        isPaused = false;
        if (actualReadableBytes() == 0) {
            context.channel().config().setAutoRead(true);
            return;
        }
        // A task of its own, because the caller may be running inside decode().
        context.executor().execute(() -> {
            ChannelHandlerContext decoderContext = context.pipeline().context(this);
            if (decoderContext != null && !isPaused) {
                decodeBufferedBytes(decoderContext);
            }
        });
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        if (isPaused) {
            context.channel().config().setAutoRead(false);
        } else {
            super.decode(context, input, output);
        }
    }

    @Override
    protected HttpMessage createMessage(String[] initialLine) throws Exception {
        fieldCount = 0;
        return super.createMessage(initialLine);
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
        if (++fieldCount > MAX_FIELD_COUNT) {
            throw new TooLongHttpHeaderException("a request exceeds maxFieldCount=" + MAX_FIELD_COUNT);
        }
        return super.splitHeaderName(line, start, length);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (isPaused) {
            // The superclass would request more input, because this read produced no message.
            context.fireChannelReadComplete();
        } else {
            super.channelReadComplete(context);
        }
    }

    private void decodeBufferedBytes(ChannelHandlerContext context) {
        try {
            channelRead(context, Unpooled.EMPTY_BUFFER);
        } catch (Exception failure) {
            context.fireExceptionCaught(failure);
        }
        context.fireChannelReadComplete();
        if (!isPaused) {
            context.channel().config().setAutoRead(true);
        }
    }
}
