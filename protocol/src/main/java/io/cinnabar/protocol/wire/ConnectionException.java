package io.cinnabar.protocol.wire;

/** Thrown while handling a frame in order to send a {@link ConnectionError} and close the connection. */
public final class ConnectionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ConnectionError.Code code;

    public ConnectionException(ConnectionError.Code code, String message) {
        super(message);
        this.code = code;
    }

    public ConnectionError getError() {
        return new ConnectionError(code, String.valueOf(getMessage()));
    }
}
