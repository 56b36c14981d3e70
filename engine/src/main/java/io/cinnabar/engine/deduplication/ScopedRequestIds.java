package io.cinnabar.engine.deduplication;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.Envelope;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The request id under which a command's result and records are stored. Each retailer has ids of its own, so it can neither read
 * nor occupy another caller's. The high half is never changed, because it holds the expiry of a timed id.
 */
public final class ScopedRequestIds {
    private ScopedRequestIds() {}

    /** Uses a cryptographic hash, so that a retailer cannot choose an id that maps to another caller's. */
    public static long computeIdLow(byte[] array, int offset, ExecutionContext context) {
        long idLow = Envelope.getRequestIdLow(array, offset);
        byte[] caller = context.getCallerName();
        if (!CallerNames.isRetailer(caller)) {
            return idLow;
        }
        int nameOffset = CallerNames.getNameOffset(caller);
        ByteBuffer content = ByteBuffer.allocate(2 * Long.BYTES + caller.length - nameOffset)
                .putLong(Envelope.getRequestIdHigh(array, offset))
                .putLong(idLow)
                .put(caller, nameOffset, caller.length - nameOffset);
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(content.array()))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
