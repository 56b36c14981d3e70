package io.cinnabar.client;

import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.FrameType;

/** The I/O that {@link Router} asks for. No method calls back into the router before it returns. */
interface Network {
    /** Connects and sends {@code hello}. {@link Router#handleClosed} follows exactly once, also if connecting fails. */
    void connect(Endpoint endpoint, ClientHello hello);

    void send(Endpoint endpoint, FrameType type, int frameId, byte[] payload);

    void disconnect(Endpoint endpoint, String reason);
}
