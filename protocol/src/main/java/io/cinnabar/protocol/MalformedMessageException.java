package io.cinnabar.protocol;

/** Bytes from the network or from a file that do not follow their format. */
public final class MalformedMessageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedMessageException(String message) {
        super(message);
    }
}
