package io.cinnabar.server.replica;

import io.cinnabar.engine.CommandBatch;

/** Identifies a command payload by its origin, which is one process of a replica, and by that origin's sequence. */
record PayloadId(long origin, long sequence) {
    PayloadId(byte[] payloadOrReference) {
        this(CommandBatch.getOrigin(payloadOrReference), CommandBatch.getSequence(payloadOrReference));
    }
}
