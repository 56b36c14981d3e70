package io.cinnabar.engine.snapshot;

/** A key was read after its release, or after its snapshot or engine was closed, possibly by another thread. */
public final class SnapshotReleasedException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    SnapshotReleasedException(long key, long index) {
        super("key=%x of the snapshot at index=%d is released".formatted(key, index));
    }
}
