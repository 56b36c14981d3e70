package io.cinnabar.engine.image;

/** The behavior of an {@link Image} that depends on an entry's format version. */
public interface ImageRules {
    /** Returns whether a full image keeps a reserve, and counts only the free blocks that fit an allocation. */
    boolean hasImageReserve();

    /** Returns whether an exhausted image merges and reuses its free blocks, and admits retirements. */
    boolean restoresImageReserve();
}
