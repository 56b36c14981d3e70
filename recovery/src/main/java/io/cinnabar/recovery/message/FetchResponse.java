package io.cinnabar.recovery.message;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.MalformedMessageException;

/**
 * A view of the one bulk message: {@code i64 requestId, i64 term, i64 commitIndex} of the source, and the body that
 * its {@link Query} defines. The fields are unverified until {@link #openBody} has returned.
 */
public final class FetchResponse {
    private static final int FIELD_BYTES = 3 * Long.BYTES;

    /** The size of a response without a body. */
    static final int MIN_BYTES = Frame.HEADER_BYTES + FIELD_BYTES + Frame.CHECKSUM_BYTES;

    private final byte[] frame;

    public FetchResponse(byte[] frame) {
        if (frame.length < MIN_BYTES) {
            throw new MalformedMessageException("a response of length=%d is truncated".formatted(frame.length));
        }
        this.frame = frame;
    }

    public static boolean isFetchResponse(byte[] frame) {
        return Frame.getType(frame) == Frame.Type.FETCH_RESPONSE;
    }

    /** Starts a response in an empty writer. Append the body, then call {@link #end}. */
    public static void begin(ByteWriter writer, long requestId, long term, long commitIndex) {
        Frame.begin(writer, Frame.Type.FETCH_RESPONSE)
                .writeLong(requestId)
                .writeLong(term)
                .writeLong(commitIndex);
    }

    /** Returns the message, which shares no memory with {@code writer}. */
    public static byte[] end(ByteWriter writer) {
        return Frame.end(writer);
    }

    public long getRequestId() {
        return Bytes.getLong(frame, Frame.HEADER_BYTES);
    }

    public long getTerm() {
        return Bytes.getLong(frame, Frame.HEADER_BYTES + Long.BYTES);
    }

    public long getCommitIndex() {
        return Bytes.getLong(frame, Frame.HEADER_BYTES + 2 * Long.BYTES);
    }

    public int getLength() {
        return frame.length;
    }

    /** Verifies the checksum of the whole message, so it is not for the core thread. */
    public ByteReader openBody() {
        ByteReader reader = Frame.open(frame);
        reader.skip(FIELD_BYTES);
        return reader;
    }
}
