package io.cinnabar.engine.checkpoint;

import java.util.BitSet;

/** Which details ids of one range a pass of the {@link Scrubber} has read. Its runs supply them in ascending order. */
final class StoredIdWindow {
    /** Bounds the bitmap at 16 MiB. The next pass continues after the window. */
    private static final int MAX_LENGTH = 1 << 27;

    private final long minId;
    private final BitSet storedOffsets = new BitSet();
    private long firstId = -1;
    private boolean hasOverflowed;

    /** The window begins at the first stored id from {@code minId} on. */
    StoredIdWindow(long minId) {
        this.minId = minId;
    }

    void addId(long id) {
        if (id < Math.max(minId, firstId)) {
            return;
        }
        firstId = firstId < 0 ? id : firstId;
        if (id - firstId < MAX_LENGTH) {
            storedOffsets.set((int) (id - firstId));
        } else {
            hasOverflowed = true;
        }
    }

    /** Returns whether {@code id} was absent, although later ids were read. */
    boolean wasAbsent(long id) {
        long endId = firstId + (hasOverflowed ? MAX_LENGTH : storedOffsets.length());
        return id >= minId && id < endId && (id < firstId || !storedOffsets.get((int) (id - firstId)));
    }

    StoredIdWindow createSuccessor() {
        return new StoredIdWindow(hasOverflowed ? firstId + MAX_LENGTH : 0);
    }
}
