package io.cinnabar.engine.image;

/** Bytes of the state from a disk or a peer are malformed, or do not have their hash. */
public final class DamagedStateException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DamagedStateException(String message) {
        super(message);
    }
}
