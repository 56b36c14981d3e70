package io.cinnabar.cluster;

/** Receives what a {@link PeerTransport} delivers. Called on any thread, and never blocks. */
public interface PeerListener {
    /** The control connection to the peer is established. */
    void onConnected(int peerId);

    /** The control connection to the peer is closed. */
    void onDisconnected(int peerId);

    /** Another process has a higher claim to this replica id. It precedes every message from a peer that knows that. */
    default void onSuperseded() {}

    void onControlMessage(int peerId, byte[] message);

    void onBulkMessage(int peerId, byte[] message);
}
