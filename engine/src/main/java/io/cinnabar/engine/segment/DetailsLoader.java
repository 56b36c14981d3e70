package io.cinnabar.engine.segment;

/** Supplies the prefix of details that an installation left non-resident. Called on workers and background tasks. */
@FunctionalInterface
public interface DetailsLoader {
    /** For a state whose details are all resident. */
    DetailsLoader NONE = (key, prefix, sink) -> {
        throw new IllegalStateException("key=%x has non-resident %s, but there is no loader".formatted(key, prefix));
    };

    /** Writes bytes 0 to {@code prefix.length()} of the details to {@code sink}. May block on the local disk. */
    void loadPrefix(long key, DetailsDescriptor prefix, Sink sink);

    /** Receives the prefix in chunks of any size and order. Valid only during {@link #loadPrefix}. */
    @FunctionalInterface
    interface Sink {
        void write(int detailsOffset, byte[] source, int sourceOffset, int length);
    }
}
