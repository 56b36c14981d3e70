package io.cinnabar.engine.image;

/** A thread read an {@link ImageVersion} that another thread had closed, alone or with its engine. */
public final class VersionClosedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public VersionClosedException(long index) {
        super("the version at index=%d is closed".formatted(index));
    }
}
