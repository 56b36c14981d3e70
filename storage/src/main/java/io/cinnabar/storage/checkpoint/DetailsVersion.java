package io.cinnabar.storage.checkpoint;

/** Identifies the content of one part's details. Of two versions with the same generation, one is a prefix. */
public record DetailsVersion(int part, long generation, int length, long hash) {
    public DetailsVersion {
        if (part < 0 || part >= Long.SIZE || length <= 0) {
            throw new IllegalArgumentException(
                    "expected part=%d in 0..63 and a positive length=%d".formatted(part, length));
        }
    }

    /** Returns whether the bytes of this version are also the first bytes of {@code other}. */
    public boolean isPrefixOf(DetailsVersion other) {
        return generation == other.generation && (length == other.length ? hash == other.hash : length < other.length);
    }
}
