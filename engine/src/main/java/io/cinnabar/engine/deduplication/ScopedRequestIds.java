package io.cinnabar.engine.deduplication;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Hashes;
import java.nio.ByteBuffer;

/**
 * The request id under which a command's result and records are stored. Each retailer has ids of its own, so it can neither read
 * nor occupy another caller's. The high half is never changed, because it holds the expiry of a timed id.
 */
public final class ScopedRequestIds {
    private ScopedRequestIds() {}

    /** A derived id already depends on the token's name, so it stays the same if that name gets another role. */
    public static long computeIdLow(byte[] array, int offset, IdOrigin origin, ExecutionContext context) {
        byte[] caller = context.getCallerName();
        return origin != IdOrigin.DERIVED && CallerNames.isRetailer(caller)
                ? computeRetailerIdLow(array, offset, caller)
                : Envelope.getRequestIdLow(array, offset);
    }

    /** Returns whether format version 7 may have stored the request under {@link #computeRetailerIdLow} instead. */
    public static boolean hasFormerRetailerId(IdOrigin origin, ExecutionContext context) {
        return origin == IdOrigin.DERIVED && context.getCallerName().length > 0;
    }

    /** Uses a cryptographic hash, so that a retailer cannot choose an id that maps to another caller's. */
    public static long computeRetailerIdLow(byte[] array, int offset, byte[] caller) {
        int nameOffset = CallerNames.getNameOffset(caller);
        ByteBuffer content = ByteBuffer.allocate(2 * Long.BYTES + caller.length - nameOffset)
                .putLong(Envelope.getRequestIdHigh(array, offset))
                .putLong(Envelope.getRequestIdLow(array, offset))
                .put(caller, nameOffset, caller.length - nameOffset);
        return ByteBuffer.wrap(Hashes.computeSha256(content.array())).getLong();
    }
}
