package io.cinnabar.client.transport;

import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.wire.ConnectionError;
import io.cinnabar.protocol.wire.ConnectionException;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A connection that exchanges frames. All the frames written in one iteration of the event loop leave in one system
 * call. Confined to the channel's event loop, except where stated.
 */
public abstract class FramedConnection extends ChannelInboundHandlerAdapter {
    protected static final byte[] NO_PAYLOAD = {};

    private static final int MIN_OUTPUT_BUFFER_BYTES = 1024;
    private static final int MAX_OUTPUT_BUFFER_BYTES = 64 * 1024;
    private static final long ERROR_LINGER_MILLIS = 250;

    protected final Channel channel;
    private final FrameDecoder decoder = new FrameDecoder();
    private final Runnable flushTask = this::flush;
    private @Nullable ByteBuf output;
    private boolean isFlushScheduled;
    private boolean isClosing;
    private @Nullable Throwable closeCause;
    private volatile long unsentBytes;

    protected FramedConnection(Channel channel) {
        this.channel = channel;
    }

    /**
     * Handles a frame and takes ownership of its payload. Throwing {@link ConnectionException} or
     * {@link MalformedMessageException} sends the error to the other side and closes the connection.
     */
    protected abstract void handleFrame(FrameType type, int frameId, byte[] payload);

    /** Called after the socket has accepted written bytes. */
    protected void handleBytesSent() {}

    /** Appends a frame with the first {@code length} bytes of {@code payload}, and returns {@code target}. */
    public static ByteBuf encodeFrame(ByteBuf target, FrameType type, int frameId, byte[] payload, int length) {
        return encodeHeader(target, type, frameId, length).writeBytes(payload, 0, length);
    }

    /** Returns the error that closed the connection, or null if there was none. */
    public final @Nullable Throwable getCloseCause() {
        return closeCause;
    }

    /** Runs {@code action} after the connection has closed, in a task of its own so that no caller is re-entered. */
    public final void whenClosed(Runnable action) {
        channel.closeFuture().addListener(closed -> Transport.tryExecute(channel.eventLoop(), action));
    }

    /** Returns the written bytes that the socket has not accepted yet. Thread-safe. */
    public final long getUnsentBytes() {
        return unsentBytes;
    }

    /** Returns the memory held for an incomplete incoming frame and for unsent frames. */
    public final long getBufferedBytes() {
        return decoder.getBufferedBytes() + unsentBytes;
    }

    /** Writes a frame whose payload is the concatenation of {@code parts}. */
    public final void writeFrame(FrameType type, int frameId, byte[]... parts) {
        ByteBuf target = beginFrame(type, frameId, Bytes.sumLengths(parts));
        if (target != null) {
            for (byte[] part : parts) {
                target.writeBytes(part);
            }
            scheduleFlush();
        }
    }

    /** Copies the first {@code length} bytes of {@code payload} to the output. Does nothing on a closed connection. */
    public final void writeFrame(FrameType type, int frameId, byte[] payload, int length) {
        ByteBuf target = beginFrame(type, frameId, length);
        if (target != null) {
            target.writeBytes(payload, 0, length);
            scheduleFlush();
        }
    }

    /** Closes the connection at once, discarding unsent frames. */
    public final void abort(Throwable cause) {
        beginClosing(cause);
        // Closing through the whole pipeline would let TLS wait for the other side to accept its closing alert.
        ChannelHandlerContext firstContext = channel.pipeline().firstContext();
        if (firstContext != null) {
            firstContext.close();
        }
    }

    /** Tells the other side why, and closes the connection. */
    protected final void refuse(ConnectionException cause) {
        writeFrame(FrameType.ERROR, 0, cause.getError().encode());
        beginClosing(cause);
        // Closing a socket with unread input resets it, which can discard the error before the other side reads it.
        channel.eventLoop().schedule(() -> abort(cause), ERROR_LINGER_MILLIS, TimeUnit.MILLISECONDS);
    }

    /**
     * Raises the payload limit after the handshake.
     *
     * @param maxEagerBytes how much memory a frame gets on the strength of its header; beyond that, its buffer grows
     *     with the bytes that arrive
     */
    protected final void setFrameLimits(int maxPayloadBytes, int maxEagerBytes) {
        decoder.setLimits(maxPayloadBytes, maxEagerBytes);
    }

    protected static MalformedMessageException createUnexpectedFrameError(FrameType type) {
        return new MalformedMessageException("unexpected frame type=" + type);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            while (input.isReadable() && !isClosing) {
                byte[] payload = decoder.decodeNext(input);
                if (payload == null) {
                    return;
                } else if (decoder.getType() == FrameType.ERROR) {
                    ConnectionError error = ConnectionError.decode(payload);
                    abort(new ConnectionException(error.code(), error.message()));
                } else {
                    handleFrame(decoder.getType(), decoder.getFrameId(), payload);
                }
            }
        } catch (ConnectionException error) {
            refuse(error);
        } catch (MalformedMessageException error) {
            refuse(new ConnectionException(ConnectionError.Code.MALFORMED, String.valueOf(error.getMessage())));
        } finally {
            input.release();
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Only a defect on this side is logged: the other side must not be able to fill the log.
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            System.getLogger(getClass().getName()).log(System.Logger.Level.ERROR, "closing channel=" + channel, cause);
        }
        abort(cause);
    }

    private void beginClosing(Throwable cause) {
        if (!isClosing) {
            isClosing = true;
            // The event loop refers to this connection until it has read all other ready sockets.
            decoder.discardFrame();
            closeCause = explainCertificateError(cause);
        }
    }

    /** TLS reports a refused certificate as the cause of a failed read or write, whose own message omits it. */
    private static Throwable explainCertificateError(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateException) {
                return new IOException(
                        "ca.pem does not validate its certificate, which may be of another cluster or expired: "
                                + cause.getMessage(),
                        failure);
            }
        }
        return failure;
    }

    private static ByteBuf encodeHeader(ByteBuf target, FrameType type, int frameId, int length) {
        return target.writeIntLE(length).writeByte(type.ordinal()).writeIntLE(frameId);
    }

    /** Returns the buffer that takes the frame's payload, or null if the connection is closed. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the event loop writes unsentBytes.
    private @Nullable ByteBuf beginFrame(FrameType type, int frameId, int length) {
        if (isClosing || !channel.isActive()) {
            return null;
        }
        unsentBytes += Frame.HEADER_BYTES + length;
        return encodeHeader(reserveOutput(Frame.HEADER_BYTES + length), type, frameId, length);
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            if (!Transport.tryExecute(channel.eventLoop(), flushTask)) {
                flush();
            }
        }
    }

    private ByteBuf reserveOutput(int frameBytes) {
        ByteBuf buffer = output;
        if (buffer != null && buffer.writableBytes() >= frameBytes) {
            return buffer;
        }
        int capacity =
                buffer == null ? MIN_OUTPUT_BUFFER_BYTES : Math.min(MAX_OUTPUT_BUFFER_BYTES, 4 * buffer.capacity());
        writeOutput();
        buffer = channel.alloc().directBuffer(Math.max(frameBytes, capacity));
        output = buffer;
        return buffer;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the event loop writes unsentBytes.
    private void writeOutput() {
        ByteBuf buffer = output;
        if (buffer == null) {
            return;
        }
        output = null;
        int byteCount = buffer.readableBytes();
        channel.write(buffer).addListener(write -> {
            unsentBytes -= byteCount;
            if (write.isSuccess()) {
                handleBytesSent();
            } else if (channel.isOpen()) {
                abort(new IOException("cannot write byteCount=" + byteCount, write.cause()));
            }
        });
    }

    private void flush() {
        isFlushScheduled = false;
        writeOutput();
        channel.flush();
    }
}
