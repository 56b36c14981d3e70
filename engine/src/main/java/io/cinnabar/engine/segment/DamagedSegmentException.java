package io.cinnabar.engine.segment;

/** The bytes of a head or of details are malformed, or do not match their hash. */
public final class DamagedSegmentException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DamagedSegmentException(String message) {
        super(message);
    }
}
