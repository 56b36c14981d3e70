package io.cinnabar.peers.replica;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;

/**
 * A client's request, which becomes one log entry. Its response is the batch id, followed by the results in order,
 * each after its i32 length.
 *
 * <pre>
 *  0  i64  batch id, unique in its session
 *  8  i64  the leader's wall-clock time, unless the library has a time of its own
 * 16  i32  request count
 * 20  u8   kind
 * 21  envelopes
 * </pre>
 */
public final class BatchFormat {
    public static final int HEADER_BYTES = 21;

    private static final int TIME_OFFSET = 8;
    private static final int COUNT_OFFSET = 16;
    private static final int KIND_OFFSET = 20;
    private static final Kind[] KINDS = Kind.values();

    public enum Kind {
        COMMANDS,
        /** Ordered by the log. Only the leader executes them. */
        READS,
        /** Every replica computes its digest. */
        DIGEST,
        /** Every replica takes a snapshot. */
        CHECKPOINT,
        /** Only the leader takes a snapshot, which SOFAJRaft allows. */
        LEADER_CHECKPOINT
    }

    private BatchFormat() {}

    /** Empties {@code writer} and writes a header with a request count of 0. */
    public static void begin(ByteWriter writer, long batchId, Kind kind) {
        writer.truncate(0);
        writer.writeLong(batchId).writeLong(0).writeInt(0).writeEnum(kind);
    }

    /** Returns the id of a batch or of a response. */
    public static long getBatchId(byte[] message) {
        return Bytes.getLong(message, 0);
    }

    public static long getTime(byte[] batch) {
        return Bytes.getLong(batch, TIME_OFFSET);
    }

    public static void setTime(byte[] batch, long epochMillis) {
        Bytes.putLong(batch, TIME_OFFSET, epochMillis);
    }

    public static int getCount(byte[] batch) {
        return Bytes.getInt(batch, COUNT_OFFSET);
    }

    public static void setCount(byte[] batch, int requestCount) {
        Bytes.putInt(batch, COUNT_OFFSET, requestCount);
    }

    public static Kind getKind(byte[] batch) {
        return KINDS[batch[KIND_OFFSET]];
    }

    /** Reserves the length of the next result, and returns the offset for {@link #endResult}. */
    static int beginResult(ByteWriter response) {
        return response.reserve(Integer.BYTES);
    }

    static void endResult(ByteWriter response, int offset) {
        Bytes.putInt(response.getArray(), offset, response.getLength() - offset - Integer.BYTES);
    }

    /** Consumes the next result of {@code response}, and returns a reader that ends with it. */
    public static ByteReader readResult(ByteReader response) {
        int length = response.readInt();
        return new ByteReader(response.getArray(), response.skip(length), length);
    }
}
