package io.cinnabar.consensus;

/** The effects of {@link Raft}. Called on its thread; an implementation must not call back into it synchronously. */
public interface RaftOutput extends LogOutput {
    /** Sends a message, which may be lost, delayed, reordered or duplicated. */
    void send(int to, RaftMessage message);

    /** Atomically replaces the metadata, and later calls {@link Raft#onMetadataSynced}. One write is open at most. */
    void saveMetadata(long sequence, byte[] metadata);

    /** Reports that the read {@code id} is linearizable on the state at {@code index} or later. */
    void onReadIndex(long id, long index);

    /** Reports that no leader confirmed the read {@code id} in time, or that too many reads are pending. */
    void onReadIndexFailed(long id);
}
