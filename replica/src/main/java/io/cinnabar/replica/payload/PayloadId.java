package io.cinnabar.replica.payload;

import io.cinnabar.engine.CommandBatch;

/** Identifies a command payload by its origin, which is one process of a replica, and by that origin's sequence. */
public record PayloadId(long origin, long sequence) {
    public PayloadId(byte[] payloadOrReference) {
        this(CommandBatch.getOrigin(payloadOrReference), CommandBatch.getSequence(payloadOrReference));
    }

    /** A record's own methods are linked at their first call, which stalled a restarted core thread for 70 ms. */
    @Override
    public int hashCode() {
        return Long.hashCode(31 * origin + sequence);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PayloadId id && id.origin == origin && id.sequence == sequence;
    }
}
