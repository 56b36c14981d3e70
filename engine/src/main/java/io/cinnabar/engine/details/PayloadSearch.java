package io.cinnabar.engine.details;

import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.log.PayloadLocation;
import java.util.Arrays;

/**
 * Finds the details of one entry, in their order, in its payload as the log stores it. A match compares every byte, so it
 * is right whatever the payload's encoding is, and even if another leader has replaced the entry.
 */
final class PayloadSearch {
    static final int NOT_FOUND = -1;

    private final byte[] payload;
    private final PayloadLocation location;
    private int nextOffset;

    /** The bytes that false matches may still compare, which keeps repetitive details from taking quadratic time. */
    private int budgetBytes;

    PayloadSearch(byte[] payload, PayloadLocation location) {
        this.payload = payload;
        this.location = location;
        budgetBytes = payload.length;
    }

    PayloadLocation getLocation() {
        return location;
    }

    /** Returns the offset in the payload, or {@link #NOT_FOUND}. After a failed search, all later ones fail at once. */
    int findDetails(byte[] array, int offset, int length) {
        if (length < Long.BYTES) {
            return NOT_FOUND;
        }
        long prefix = Bytes.getLong(array, offset);
        for (int start = nextOffset; start <= payload.length - length && budgetBytes > 0; start++) {
            if (Bytes.getLong(payload, start) == prefix) {
                int equalBytes = Arrays.mismatch(payload, start, start + length, array, offset, offset + length);
                if (equalBytes < 0) {
                    nextOffset = start + length;
                    return start;
                }
                budgetBytes -= equalBytes;
            }
        }
        budgetBytes = 0;
        return NOT_FOUND;
    }
}
