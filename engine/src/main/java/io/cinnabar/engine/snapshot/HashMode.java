package io.cinnabar.engine.snapshot;

/** How much of a segment's hash is computed from the bytes in memory. Intact state has the same hash in every mode. */
public enum HashMode {
    /** Reuses the hash of a segment that no command has written since it was computed. */
    CACHED,
    /** Hashes the head anew, and trusts the details hashes that are maintained on append. */
    HEAD,
    /** Hashes the head and all resident details anew. */
    FULL
}
