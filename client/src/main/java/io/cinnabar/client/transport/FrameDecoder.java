package io.cinnabar.client.transport;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into frames, copying each payload straight into an array of its own. Not thread-safe. */
final class FrameDecoder {
    private static final FrameType[] FRAME_TYPES = FrameType.values();
    private static final byte[] EMPTY = {};

    private final byte[] header = new byte[Frame.HEADER_BYTES];
    private int headerLength;
    private byte[] payload = EMPTY;
    private int payloadLength;
    private FrameType type = FrameType.ERROR;
    private int maxPayloadBytes = Frame.MAX_HANDSHAKE_BYTES;
    private int maxEagerBytes = Frame.MAX_HANDSHAKE_BYTES;

    void setLimits(int newMaxPayloadBytes, int newMaxEagerBytes) {
        maxPayloadBytes = newMaxPayloadBytes;
        maxEagerBytes = newMaxEagerBytes;
    }

    /** Consumes {@code input} up to the end of a frame and returns its payload, or null if it is still incomplete. */
    byte @Nullable [] decodeNext(ByteBuf input) {
        if (headerLength < header.length) {
            int byteCount = Math.min(header.length - headerLength, input.readableBytes());
            input.readBytes(header, headerLength, byteCount);
            headerLength += byteCount;
            if (headerLength < header.length) {
                return null;
            }
            validateHeader();
        }
        int expectedLength = Bytes.getInt(header, 0);
        int byteCount = Math.min(expectedLength - payloadLength, input.readableBytes());
        if (payloadLength + byteCount > payload.length) {
            int capacity = Math.max(maxEagerBytes, 2 * (payloadLength + byteCount));
            payload = Arrays.copyOf(payload, Math.min(expectedLength, capacity));
        }
        input.readBytes(payload, payloadLength, byteCount);
        payloadLength += byteCount;
        if (payloadLength < expectedLength) {
            return null;
        }
        byte[] completed = payload;
        payload = EMPTY;
        payloadLength = 0;
        headerLength = 0;
        return completed;
    }

    /** Returns the type of the frame that {@link #decodeNext} last completed. */
    FrameType getType() {
        return type;
    }

    int getFrameId() {
        return Bytes.getInt(header, Frame.ID_OFFSET);
    }

    /** Returns the memory that an incomplete frame occupies. */
    int getBufferedBytes() {
        return payload.length;
    }

    /** Frees the buffer of an incomplete frame. No further input may follow. */
    void discardFrame() {
        payload = EMPTY;
    }

    private void validateHeader() {
        int length = Bytes.getInt(header, 0);
        if (length < 0 || length > maxPayloadBytes) {
            throw new MalformedMessageException("frame length=%d is outside 0..%d".formatted(length, maxPayloadBytes));
        }
        type = new ByteReader(header, Frame.TYPE_OFFSET, 1).readEnum(FRAME_TYPES);
    }
}
