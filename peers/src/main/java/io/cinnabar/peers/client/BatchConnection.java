package io.cinnabar.peers.client;

import java.util.function.Consumer;

/** Carries batches to the leader, and finds a new one when needed. Confined to the thread of one session. */
public interface BatchConnection extends AutoCloseable {
    /** Returns false if the batch cannot be sent now. Must not modify {@code batch}. */
    boolean trySend(byte[] batch);

    /** Passes on the responses that have arrived, and returns how much work that was. */
    int pollResponses(Consumer<byte[]> handler);

    /** Returns a number that changes whenever batches that were sent may have been lost. */
    long getEpoch();

    @Override
    void close();
}
