package io.cinnabar.cluster;

/** How a process claims its replica id, which makes the peers refuse every process with a lower claim. */
public enum ClaimKind {
    /** Continues the claim that is stored on an intact disk. It fails if another process has claimed the id since. */
    RESUME,
    /** Exceeds every known claim. A peer sends no message until it has stored this one. */
    TAKE_OVER
}
