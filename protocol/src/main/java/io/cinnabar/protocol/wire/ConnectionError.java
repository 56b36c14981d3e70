package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/** Why one side ends a connection. */
public record ConnectionError(Code code, String message) {
    /** Ordinals are sent, so constants may only be appended. */
    public enum Code {
        MALFORMED,
        UNSUPPORTED_VERSION,
        WRONG_CLUSTER,
        UNAUTHENTICATED,
        TOO_MANY_CONNECTIONS,
        /** Only between replicas: one of the two has a successor. */
        REPLACED
    }

    public static ConnectionError decode(byte[] payload) {
        ByteReader reader = new ByteReader(payload);
        return new ConnectionError(reader.readEnum(Code.values()), reader.readString());
    }

    public byte[] encode() {
        return new ByteWriter().writeEnum(code).writeString(message).finish();
    }
}
