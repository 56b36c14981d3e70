package io.cinnabar.replica.request;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Refusal;

/**
 * Validated envelopes from one client, all commands or all reads, that are answered together.
 *
 * @param envelopes exactly {@code count} envelopes, never modified afterwards
 * @param tokenName of the token that sent the commands, or empty
 */
public record RequestBatch(boolean isCommand, byte[] envelopes, int count, String tokenName, Callback callback) {
    public static final int MAX_BYTES = 1024 * 1024;
    public static final int MAX_COUNT = 4096;

    /** What the objects of one batch cost beside its envelopes. */
    public static final int OVERHEAD_BYTES = 128;

    /** The bytes of a request that count in full toward its cost. */
    private static final int FULL_COST_BYTES = 128;

    private static final int MAX_DISCOUNT_FACTOR = 4;

    /** Creates a batch without a token. */
    public RequestBatch(boolean isCommand, byte[] envelopes, int count, Callback callback) {
        this(isCommand, envelopes, count, "", callback);
    }

    /**
     * Returns a batch's share of the admission limit, in bytes. The limit bounds the time that requests queue, and
     * details take little time for their size, so a large request counts as little as a quarter of its bytes.
     */
    public static int computeCost(int count, int byteCount) {
        return OVERHEAD_BYTES + Math.clamp((long) count * FULL_COST_BYTES, byteCount / MAX_DISCOUNT_FACTOR, byteCount);
    }

    /** Receives either the results or a refusal, once, on any thread. It must not block. */
    public interface Callback {
        /** {@code results} is valid only during the call. */
        void onResults(Results results);

        void onRefused(Refusal refusal);

        /** Returns the cost of the client's earlier unanswered batches of the same kind. */
        default long getClientOutstandingBytes() {
            return 0;
        }

        /** Returns how long the client's batches of the same kind have been refused for overload, without a result. */
        default long getClientWaitMillis() {
            return 0;
        }
    }

    /** The results of a batch. */
    public interface Results {
        /** Appends each result, in request order, as a 32-bit length and its bytes. */
        void copyTo(ByteWriter target);
    }
}
