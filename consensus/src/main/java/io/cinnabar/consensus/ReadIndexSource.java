package io.cinnabar.consensus;

/** Supplies the index up to which a read must see the log to be linearizable. */
public interface ReadIndexSource {
    /**
     * Requests a read index. Exactly one of {@link RaftOutput#onReadIndex} and {@link RaftOutput#onReadIndexFailed}
     * follows. {@code id} is opaque and never leaves this replica.
     */
    void requestReadIndex(long id);
}
