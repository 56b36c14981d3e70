package io.cinnabar.storage.file;

/** Disk space that is allocated without content, so that it can be freed at any time. Not thread-safe. */
interface SpaceReserve {
    enum Outcome {
        ALLOCATED,
        /** The disk or a quota has no space. A part may have been allocated, which only {@link #release} frees. */
        REFUSED,
        UNSUPPORTED
    }

    /** Grows the reserve to {@code byteCount}. */
    Outcome allocate(long byteCount);

    void release();
}
