package io.cinnabar.engine.snapshot;

import io.cinnabar.engine.segment.SegmentHead;
import java.util.function.LongConsumer;

/** Digests a ready snapshot in a chain of short background tasks. Stops silently if the snapshot is closed. */
final class DigestTask implements Runnable {
    private static final int KEYS_PER_TASK = 256;

    private final Snapshot snapshot;
    private final SnapshotRegistry registry;
    private final HashMode mode;
    private final boolean isLastUse;
    private final LongConsumer callback;
    private int nextKeyIndex;
    private long digest;

    DigestTask(Snapshot snapshot, SnapshotRegistry registry, HashMode mode, boolean isLastUse, LongConsumer callback) {
        this.snapshot = snapshot;
        this.registry = registry;
        this.mode = mode;
        this.isLastUse = isLastUse;
        this.callback = callback;
    }

    @Override
    public void run() {
        long[] keys = snapshot.getKeys();
        try {
            addKeys(keys, Math.min(keys.length, nextKeyIndex + KEYS_PER_TASK));
        } catch (SnapshotReleasedException e) {
            if (snapshot.isClosed()) {
                return;
            }
            throw e;
        }
        if (nextKeyIndex < keys.length) {
            registry.getBackground().execute(this);
        } else {
            registry.getCore().execute(this::finish);
        }
    }

    private void addKeys(long[] keys, int endIndex) {
        for (; nextKeyIndex < endIndex; nextKeyIndex++) {
            long key = keys[nextKeyIndex];
            digest = SegmentHead.addToDigest(digest, key, snapshot.getHash(key, mode));
            if (isLastUse) {
                snapshot.release(key);
            }
        }
    }

    private void finish() {
        if (snapshot.isClosed()) {
            return;
        }
        if (isLastUse) {
            snapshot.close();
        }
        callback.accept(digest);
    }
}
