package io.cinnabar.engine;

/**
 * Receives what a request will probably access in one of its segments, so that the engine can load that memory for many
 * requests at once. Hints never affect replies or state, and those for undeclared parts are ignored.
 */
public interface AccessHints {
    /** The first {@code byteCount} bytes of each part in {@code partMask}. */
    void addParts(long partMask, int byteCount);

    /** A lookup that finds the id in a part that holds a {@code RecordTable}. */
    void addLookup(int part, long idHigh, long idLow);

    /** A lookup that does not find the id in such a part, and its insertion. */
    void addInsertion(int part, long idHigh, long idLow);

    /** The length of the part's details, and an append of {@code byteCount} bytes, which may be 0. */
    void addDetails(int part, int byteCount);
}
