package io.cinnabar.cluster;

import io.cinnabar.protocol.Bytes;

/**
 * Sends messages to other replicas. Thread-safe and non-blocking; a message is dropped if the peer is unknown or disconnected or
 * its queue is full. The caller does not modify a message after sending it.
 */
public interface PeerTransport {
    int MAX_MESSAGE_BYTES = 8 * 1024 * 1024;

    /** Sends on the control connection, which bulk traffic never delays. */
    void sendControl(int peerId, byte[] message);

    /** Is {@link #sendControl} for the concatenation of {@code parts}, which a transport need not build on the heap. */
    default void sendControlParts(int peerId, byte[]... parts) {
        sendControl(peerId, Bytes.concatenate(parts));
    }

    /** Is {@link #sendControlParts} on a connection of its own, so that no control message waits behind a payload. */
    default void sendPayloadParts(int peerId, byte[]... parts) {
        sendControlParts(peerId, parts);
    }

    /** Is {@link #sendControl} to every other member. */
    default void broadcastControl(CurrentMembership membership, byte[] message) {
        membership.streamPeerIds().forEach(peerId -> sendControl(peerId, message));
    }

    /** Refuses every peer whose history conflicts with {@code lineage}. It precedes the first connection. */
    default void setLineage(CurrentLineage lineage) {}

    /** Announces a claim ahead of every later message. {@link PeerListener#onSuperseded} reports its loss. */
    default void claimReplicaId(ClaimKind kind) {}

    /** Blocks until the claims that preceded the received messages are durable. Call it on a thread that may block. */
    default void storeClaims() {}

    /** Refuses every machine of these ids for ever, and tells the peers to do so. If one is this replica's, it stops. */
    default void removeReplicas(ReplicaSet replicaIds) {}

    /** Sends on a bulk connection; {@code streamIndex} is taken modulo their number. */
    void sendBulk(int peerId, int streamIndex, byte[] message);
}
